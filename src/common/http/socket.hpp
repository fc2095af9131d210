#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "common/core/endpoint.hpp"
#include "common/transport/asio_loop.hpp"

// TCP with the system's defaults. The options of the node protocol's sockets would reset a player
// that pauses, and drop a client that closes its sending side after the request.
namespace larkspur::http {

// An accepted connection. No operation has a timeout.
class Socket {
 public:
  virtual ~Socket() = default;

  // Returns at least one byte, or kConnectionFailed at the end of the input.
  virtual Task<Result<size_t>> receive_some(std::span<char> buffer) = 0;
  // Returns the number of bytes that were sent.
  virtual Task<Result<size_t>> send_some(std::string_view bytes) = 0;
  virtual void shut_down_sending() = 0;
  // Returns if the peer resets the connection. Some systems report that only to send_some.
  virtual Task<> wait_for_reset() = 0;
  // Returns whether the peer has ended its output. It may or may not still be reading.
  virtual bool has_peer_closed() = 0;
  // Returns the endpoints of the peer and of this side, or zeros.
  virtual std::pair<Endpoint, Endpoint> get_endpoints() const { return {}; }
};

class Listener {
 public:
  // The address :: accepts IPv4 too. The error names `endpoint`.
  static Result<std::unique_ptr<Listener>> open(AsioLoop& loop, const HostPort& endpoint);
  virtual ~Listener() = default;

  virtual HostPort get_endpoint() const = 0;
  virtual Task<Result<std::unique_ptr<Socket>>> accept_socket() = 0;
};

}  // namespace larkspur::http
