#include "common/platform/local_peer.hpp"

namespace larkspur::platform {

bool is_own_connection(const TcpEndpoint& /*peer*/, const TcpEndpoint& /*server*/) { return false; }

}  // namespace larkspur::platform
