#include "common/transport/proxy_handshake.hpp"

#include <array>
#include <utility>

#include "common/core/bytes.hpp"
#include "common/rpc/peer_error.hpp"
#include "common/transport/base64.hpp"

namespace larkspur::transport {
namespace {

using namespace std::string_literals;

constexpr size_t kMaxHttpHeaderSize = 16 * kKiB;
constexpr size_t kMaxStatusLineSize = 100;
constexpr std::string_view kLoginAdvice =
    "needs another user name or password; write the URL as SCHEME://USER:PASSWORD@HOST:PORT";

constexpr char kSocksVersion = 5;
constexpr char kNoAuthentication = 0;
constexpr char kPasswordAuthentication = 2;
constexpr char kLoginVersion = 1;
constexpr char kConnectCommand = 1;
constexpr char kV4AddressType = 1;
constexpr char kNameAddressType = 3;
constexpr char kV6AddressType = 4;
// Indexed by the code of a reply, except that an undefined code counts as 1.
constexpr std::array kSocksReplies = {"success",
                                      "general failure",
                                      "not allowed by its rules",
                                      "network unreachable",
                                      "host unreachable",
                                      "connection refused",
                                      "TTL expired",
                                      "command not supported",
                                      "address type not supported"};

std::string prepend_length(const std::string& text) {
  return static_cast<char>(text.size()) + text;
}

// The size includes the empty line that ends the header.
std::optional<size_t> find_header_size(std::string_view input) {
  for (size_t size = 0; size <= input.size(); ++size) {
    const std::string_view header = input.substr(0, size);
    if (header.ends_with("\r\n\r\n") || header.ends_with("\n\n")) return size;
  }
  return std::nullopt;
}

}  // namespace

Result<std::string> ProxyHandshake::process_input(std::string_view bytes) {
  input_ += bytes;
  switch (state_) {
    case State::kStart:
      if (settings_.protocol == ProxyProtocol::kHttpConnect) {
        state_ = State::kAwaitingHttpResponse;
        return encode_http_request();
      }
      state_ = State::kAwaitingSocksMethod;
      return kSocksVersion +
             prepend_length(settings_.user.empty()
                                ? std::string{kNoAuthentication}
                                : std::string{kNoAuthentication, kPasswordAuthentication});
    case State::kAwaitingHttpResponse:
      return read_http_response();
    case State::kAwaitingSocksMethod:
    case State::kAwaitingSocksLogin:
      return read_socks_selection();
    case State::kAwaitingSocksReply:
      return read_socks_reply();
    case State::kFinished:
      return "";
  }
  std::unreachable();
}

std::string ProxyHandshake::encode_http_request() const {
  std::string request = fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n", target_.to_text());
  if (!settings_.user.empty()) {
    request += fmt::format("Proxy-Authorization: Basic {}\r\n",
                           encode_base64(settings_.user + ":" + settings_.password));
  }
  return request + "\r\n";
}

std::string ProxyHandshake::encode_socks_request() const {
  std::string host = kNameAddressType + prepend_length(target_.host);
  if (const auto address = IpAddress::from_text(target_.host)) {
    const std::string bytes = address->to_bytes();
    host = address->is_v4() ? kV4AddressType + bytes.substr(12) : kV6AddressType + bytes;
  }
  return std::string{kSocksVersion, kConnectCommand, 0} + host + encode_big_endian(target_.port);
}

Result<std::string> ProxyHandshake::read_http_response() {
  constexpr std::string_view kPrefix = "HTTP/1.";
  // Interim responses may precede the final one (RFC 9110, 15.2).
  while (input_.starts_with("HTTP/1.1 1")) {
    const std::optional<size_t> size = find_header_size(input_);
    if (!size) break;
    input_.erase(0, *size);
  }
  if (!kPrefix.starts_with(input_.substr(0, kPrefix.size()))) {
    return make_proxy_error("does not speak HTTP; check the scheme of its URL");
  }
  if (!find_header_size(input_)) {
    if (input_.size() <= kMaxHttpHeaderSize) return "";
    return make_proxy_error(fmt::format("sent over {} bytes of headers", kMaxHttpHeaderSize));
  }
  const std::string line = input_.substr(0, input_.find_first_of("\r\n"));
  const std::string status = line.substr(line.find(' ') + 1, kMaxStatusLineSize);
  if (status.starts_with("407") || status.starts_with("401")) return make_proxy_error(kLoginAdvice);
  if (!status.starts_with('2'))
    return make_proxy_error("answered '" + sanitize_peer_text(status) + "'");
  state_ = State::kFinished;
  return "";
}

// The answers to the greeting and to the login have one version byte and one result byte.
Result<std::string> ProxyHandshake::read_socks_selection() {
  if (input_.size() < 2) return "";
  const std::string answer = std::exchange(input_, {});
  if (state_ == State::kAwaitingSocksMethod) {
    if (answer[0] != kSocksVersion) {
      return make_proxy_error("does not speak SOCKS5; check the scheme of its URL");
    }
    if (answer[1] == kPasswordAuthentication) {
      state_ = State::kAwaitingSocksLogin;
      return kLoginVersion + prepend_length(settings_.user) + prepend_length(settings_.password);
    }
  }
  if (answer[1] != 0) return make_proxy_error(kLoginAdvice);
  state_ = State::kAwaitingSocksReply;
  return encode_socks_request();
}

// A reply has the version, a code, a zero, an address with its type, and a port.
Result<std::string> ProxyHandshake::read_socks_reply() {
  if (input_.size() < 2) return "";
  if (const auto code = static_cast<unsigned char>(input_[1]); code != 0) {
    return make_proxy_error("answered '"s +
                            kSocksReplies.at(code < kSocksReplies.size() ? code : 1) + "'");
  }
  if (input_.size() < 5) return "";
  size_t address_size = input_[3] == kV4AddressType ? 4 : 16;
  if (input_[3] == kNameAddressType) address_size = 1 + static_cast<unsigned char>(input_[4]);
  if (input_.size() >= 4 + address_size + 2) state_ = State::kFinished;
  return "";
}

std::unexpected<Error> ProxyHandshake::make_proxy_error(std::string_view text) const {
  return make_error(ErrorCode::kConnectionFailed, "the proxy {} {}", settings_.server.to_text(),
                    text);
}

}  // namespace larkspur::transport
