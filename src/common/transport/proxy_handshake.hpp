#pragma once

#include <string>

#include "common/transport/proxy.hpp"

namespace larkspur::transport {

// The client's side of HTTP CONNECT (RFC 9110) or of SOCKS5 (RFC 1928 and 1929), without I/O.
class ProxyHandshake {
 public:
  // `settings` must outlive this object.
  ProxyHandshake(const ProxySettings& settings, HostPort target)
      : settings_(settings), target_(std::move(target)) {}

  // Takes the bytes that have arrived, which are none at first, and returns those to send. Every
  // error is kConnectionFailed.
  Result<std::string> process_input(std::string_view bytes);
  // Once true, all further bytes pass between the two ends.
  bool is_finished() const { return state_ == State::kFinished; }

 private:
  enum class State {
    kStart,
    kAwaitingHttpResponse,
    kAwaitingSocksMethod,
    kAwaitingSocksLogin,
    kAwaitingSocksReply,
    kFinished,
  };

  std::string encode_http_request() const;
  std::string encode_socks_request() const;
  Result<std::string> read_http_response();
  Result<std::string> read_socks_selection();
  Result<std::string> read_socks_reply();
  std::unexpected<Error> make_proxy_error(std::string_view text) const;

  const ProxySettings& settings_;
  HostPort target_;
  State state_ = State::kStart;
  std::string input_;
};

}  // namespace larkspur::transport
