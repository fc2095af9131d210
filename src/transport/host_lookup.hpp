#pragma once

#include <vector>

#include "core/endpoint.hpp"
#include "core/event_loop.hpp"
#include "core/result.hpp"
#include "core/task.hpp"

namespace larkspur::transport {

// Implements Transport::resolve_host on a worker thread of `loop`.
Task<Result<std::vector<Endpoint>>> resolve_host(EventLoop& loop, HostPort host_port);

}  // namespace larkspur::transport
