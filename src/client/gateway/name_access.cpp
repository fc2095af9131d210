#include "client/gateway/name_access.hpp"

#include "common/platform/local_peer.hpp"

namespace larkspur::gateway {

bool is_loopback_host(std::string_view host) {
  return host == "localhost" || host == "::1" || host == "[::1]" ||
         (host.starts_with("127.") && IpAddress::from_text(host));
}

Result<> check_own_request(const http::Request& request) {
  for (const auto& [name, value] : request.headers) {
    if (name.contains("forwarded") || name.ends_with("-ip") || name == "via")
      return make_error(ErrorCode::kPermissionDenied, "through a proxy, names need --names");
  }
  // Only toward these hosts does a browser say which site has made the request.
  const auto host = HostPort::from_text(request.host);
  if (!is_loopback_host(host ? host->host : request.host)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "names need the host localhost, 127.0.0.1 or [::1], or else --names");
  }
  const Endpoint& peer = request.peer_endpoint;
  const Endpoint& server = request.server_endpoint;
  if (host && host->port != server.port)
    return make_error(ErrorCode::kPermissionDenied, "through a tunnel, names need --names");
  if (platform::is_own_connection({peer.address.bytes, peer.port},
                                  {server.address.bytes, server.port}))
    return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "this request may be another user's, so names need --names");
}

}  // namespace larkspur::gateway
