#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/endpoint.hpp"

// Non-blocking TCP sockets. The caller owns each returned descriptor.
namespace larkspur::transport {

Result<int> open_listening_socket(const Endpoint& endpoint);
Endpoint get_local_endpoint(int descriptor);

struct AcceptedSocket {
  int descriptor = -1;
  Endpoint peer_endpoint;
};

// Returns nothing if no connection is waiting. Skips connections whose dialler has already given
// up: a process that is behind would otherwise spend all its time on their handshakes.
Result<std::optional<AcceptedSocket>> accept_socket(int listening_descriptor);

// Starts to connect. The socket becomes writable when that has succeeded or failed.
Result<int> open_dialling_socket(const Endpoint& endpoint, std::optional<IpAddress> source_address);
// Returns whether the TCP handshake has finished and the peer has not closed its side. The kernel
// knows that even if neither process has run since the dial.
bool is_established(int descriptor);
// Returns how many bytes that the socket took are unsent or await the peer's acknowledgement.
size_t count_unacknowledged_bytes(int descriptor);
// Returns and clears the socket's pending error, such as that of a refused dial.
Result<> take_socket_error(int descriptor);
// Fails if `address` is not an address of this host.
Result<> validate_source_address(const IpAddress& address);

// Converts the errno of a connect, send or receive to one of the errors of Transport::call.
std::unexpected<Error> make_socket_error(int error_number);

// Keeps the unsent bytes in one socket's kernel buffer to about 20 ms of its current rate. That is
// enough to fill the link, and bounds how long a heartbeat waits behind a payload.
class SendWindow {
 public:
  // Returns how many bytes the socket should be given now. After zero, wait until it is writable.
  size_t measure_capacity(int descriptor);

 private:
  size_t unsent_limit_ = 0;
};

// Blocks. Returns the addresses in the order in which they should be tried.
Result<std::vector<Endpoint>> look_up_host(const HostPort& host_port);

// Ignores SIGPIPE, and raises the limit on open files to the hard limit.
void prepare_process();

}  // namespace larkspur::transport
