#pragma once

#include <linux/tcp.h>

#include "posix_socket.hpp"

namespace larkspur::platform {

inline constexpr short kPeerClosedEvent = POLLRDHUP;
inline constexpr int kCorkFlag = MSG_MORE;
inline constexpr int kKeepaliveIdleOption = TCP_KEEPIDLE;

}  // namespace larkspur::platform
