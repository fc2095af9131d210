#include "platform/local_peer.hpp"

namespace larkspur::platform {

bool is_own_connection(uint16_t /*peer_port*/, uint16_t /*server_port*/) { return false; }

}  // namespace larkspur::platform
