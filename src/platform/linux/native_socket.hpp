#pragma once

#include <linux/tcp.h>

#include "posix_socket.hpp"

namespace larkspur::platform {

inline constexpr short kPeerClosedEvent = POLLRDHUP;

}  // namespace larkspur::platform
