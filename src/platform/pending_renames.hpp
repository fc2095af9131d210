#pragma once

#include <chrono>

namespace larkspur::platform {

// Precedes an exit that does not join the threads. Waits up to `timeout` for the calls of
// rename_child that have created an empty `new_name`, and makes later ones of that kind fail.
void finish_renames(std::chrono::milliseconds timeout);

}  // namespace larkspur::platform
