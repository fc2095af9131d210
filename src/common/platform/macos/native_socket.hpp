#pragma once

#include <netinet/tcp.h>

#include "posix_socket.hpp"

namespace larkspur::platform {

inline constexpr short kPeerClosedEvent = POLLHUP;
inline constexpr int kCorkFlag = 0;
inline constexpr int kKeepaliveIdleOption = TCP_KEEPALIVE;

}  // namespace larkspur::platform
