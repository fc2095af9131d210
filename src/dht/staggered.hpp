#pragma once

#include <vector>

#include "core/event_loop.hpp"
#include "core/task.hpp"

namespace larkspur::dht {

// Starts `attempts` in order: each one `delay` after the previous, or as soon as an attempt returns
// false. Returns true, and cancels the others, when the first one returns true.
Task<bool> run_staggered(EventLoop& loop, Duration delay, std::vector<Task<bool>> attempts);

}  // namespace larkspur::dht
