#pragma once

#include <array>
#include <cstdint>

namespace larkspur::platform {

struct TcpEndpoint {
  std::array<unsigned char, 16> address{};  // An IPv4 address has its mapped form.
  uint16_t port = 0;
};

// Returns whether a socket of this process's user has the connection from `peer` to `server`. Only
// Linux can tell; the other systems return false.
bool is_own_connection(const TcpEndpoint& peer, const TcpEndpoint& server);

}  // namespace larkspur::platform
