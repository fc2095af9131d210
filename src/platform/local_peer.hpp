#pragma once

#include <cstdint>

namespace larkspur::platform {

// Returns whether the local TCP connection from `peer_port` to `server_port` is of this process's
// user. Only Linux can tell; the other systems return false.
bool is_own_connection(uint16_t peer_port, uint16_t server_port);

}  // namespace larkspur::platform
