#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/platform/socket.hpp"

// The sockets of platform/socket.hpp, with Endpoint and Error. The caller owns each descriptor.
namespace larkspur::transport {

using platform::count_unacknowledged_bytes;
using platform::is_established;
using platform::SendWindow;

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
// As open_dialling_socket, with the system's error.
platform::SystemResult<int> start_dial(const Endpoint& endpoint,
                                       std::optional<IpAddress> source_address);
// As open_dialling_socket, but from the endpoint of another dialled connection.
Result<int> open_punching_socket(const Endpoint& endpoint, const Endpoint& source);
// Returns and clears the socket's pending error, such as that of a refused dial.
Result<> take_socket_error(int descriptor);
// Fails if `address` is not an address of this host.
Result<> validate_source_address(const IpAddress& address);

bool is_loopback(const IpAddress& address);
// Returns whether a dial failed for lack of a route or of a local address.
bool is_unroutable(std::error_code error);
// Returns whether make_socket_error made `error` for a refused dial.
bool is_refusal(const Error& error);
// Converts the error of a connect, send or receive to one of the errors of Transport::call.
std::unexpected<Error> make_socket_error(std::error_code error);

// Blocks. Returns the addresses in the order in which they should be tried.
Result<std::vector<Endpoint>> look_up_host(const HostPort& host_port);

}  // namespace larkspur::transport
