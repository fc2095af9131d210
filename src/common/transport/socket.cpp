#include "common/transport/socket.hpp"

#include <algorithm>

#include "common/rpc/error_class.hpp"

namespace larkspur::transport {
namespace {

// Bounds the work of one accept_socket call.
constexpr int kMaxSkippedConnectionCount = 64;
constexpr std::string_view kRefusalMessage = "connection refused";

Endpoint to_endpoint(const platform::SocketAddress& address) {
  return {{address.address}, address.port};
}

bool is_any_of(std::error_code error, std::initializer_list<std::errc> candidates) {
  return std::ranges::any_of(candidates, [&](std::errc candidate) { return error == candidate; });
}

}  // namespace

Result<int> open_listening_socket(const Endpoint& endpoint) {
  const auto socket = platform::open_listening_socket({endpoint.address.bytes, endpoint.port});
  if (!socket) return make_system_error(socket.error(), "cannot listen on " + endpoint.to_text());
  return *socket;
}

Endpoint get_local_endpoint(int descriptor) {
  return to_endpoint(platform::get_local_address(descriptor));
}

Result<std::optional<AcceptedSocket>> accept_socket(int listening_descriptor) {
  using enum std::errc;
  for (int count = 0; count < kMaxSkippedConnectionCount; ++count) {
    platform::SocketAddress peer;
    const auto socket = platform::accept_socket(listening_descriptor, peer);
    if (!socket) {
      if (is_any_of(socket.error(), {operation_would_block, connection_aborted})) break;
      return make_system_error(socket.error(), "cannot accept a connection");
    }
    if (is_established(*socket)) return AcceptedSocket{*socket, to_endpoint(peer)};
    platform::close_socket(*socket);
  }
  return std::nullopt;
}

platform::SystemResult<int> start_dial(const Endpoint& endpoint,
                                       std::optional<IpAddress> source_address) {
  const bool has_source = source_address && source_address->is_v4() == endpoint.address.is_v4();
  return platform::open_dialling_socket(
      {endpoint.address.bytes, endpoint.port},
      has_source ? std::optional<platform::SocketAddress>({source_address->bytes}) : std::nullopt);
}

Result<int> open_dialling_socket(const Endpoint& endpoint,
                                 std::optional<IpAddress> source_address) {
  const auto socket = start_dial(endpoint, source_address);
  if (!socket) return make_socket_error(socket.error());
  return *socket;
}

Result<int> open_punching_socket(const Endpoint& endpoint, const Endpoint& source) {
  const auto socket =
      platform::open_dialling_socket({endpoint.address.bytes, endpoint.port},
                                     platform::SocketAddress{source.address.bytes, source.port});
  if (!socket) return make_socket_error(socket.error());
  return *socket;
}

Result<> take_socket_error(int descriptor) {
  const auto result = platform::take_socket_error(descriptor);
  if (!result) return make_socket_error(result.error());
  return {};
}

Result<> validate_source_address(const IpAddress& address) {
  const auto result = platform::validate_source_address(address.bytes);
  if (!result) return make_system_error(result.error(), "cannot dial from " + address.to_text());
  return {};
}

bool is_loopback(const IpAddress& address) {
  return address.is_v4() ? address.bytes[12] == 127 : address == IpAddress::from_text("::1");
}

bool is_unroutable(std::error_code error) {
  using enum std::errc;
  // The last two come from routes of the types blackhole and prohibit.
  return is_any_of(error,
                   {network_down, network_unreachable, host_unreachable, address_not_available,
                    address_family_not_supported, invalid_argument, permission_denied});
}

bool is_refusal(const Error& error) { return error.message == kRefusalMessage; }

std::unexpected<Error> make_socket_error(std::error_code error) {
  using enum std::errc;
  if (error == connection_refused)
    return make_error(ErrorCode::kConnectionFailed, "{}", kRefusalMessage);
  if (error == timed_out) return make_error(ErrorCode::kTimeout, "connection timed out");
  const std::string text = error.message();
  if (is_unroutable(error)) return make_unroutable_error(text);
  if (is_any_of(error, {too_many_files_open, too_many_files_open_in_system, no_buffer_space,
                        not_enough_memory})) {
    return make_error(ErrorCode::kBusy, "local socket resources are exhausted ({})", text);
  }
  return make_error(ErrorCode::kConnectionFailed, "connection failed ({})", text);
}

Result<std::vector<Endpoint>> look_up_host(const HostPort& host_port) {
  const auto addresses = platform::look_up_host(host_port.host);
  if (!addresses) {
    return make_error(ErrorCode::kConnectionFailed, "cannot resolve host '{}': {}", host_port.host,
                      addresses.error());
  }
  std::vector<Endpoint> endpoints;
  for (const auto& address : *addresses) endpoints.push_back({{address}, host_port.port});
  return endpoints;
}

}  // namespace larkspur::transport
