#include "gateway/name_access.hpp"

#include "platform/local_peer.hpp"

namespace larkspur::gateway {

Result<> check_own_request(const http::Request& request) {
  for (const char* header : {"forwarded", "via", "x-forwarded-for", "x-forwarded-prefix"}) {
    if (!request.get_header(header).empty())
      return make_error(ErrorCode::kPermissionDenied, "through a proxy, names need --names");
  }
  if (platform::is_own_connection(request.peer_port, request.server_port)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "this request may be another user's, so names need --names");
}

}  // namespace larkspur::gateway
