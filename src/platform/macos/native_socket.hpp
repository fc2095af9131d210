#pragma once

#include <netinet/tcp.h>

#include "posix_socket.hpp"

namespace larkspur::platform {

inline constexpr short kPeerClosedEvent = POLLHUP;

}  // namespace larkspur::platform
