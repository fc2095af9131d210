#pragma once

#include <functional>

#include "common/core/event_loop.hpp"
#include "common/core/result.hpp"
#include "common/core/task.hpp"

namespace larkspur::node_app {

// Transfers `byte_count` bytes over a new connection, and returns when they have arrived.
using SendFunction = std::function<Task<Result<>>(size_t byte_count)>;

// Returns a link's rate in bytes per second. It doubles the load until a round lasts long
// enough to outweigh its handshakes, and uses many connections, because one is limited by its path.
Task<Result<uint64_t>> measure_link(EventLoop& loop, SendFunction send_bytes);

}  // namespace larkspur::node_app
