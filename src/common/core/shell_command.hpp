#pragma once

#include <string>
#include <vector>

#include "common/core/event_loop.hpp"
#include "common/core/result.hpp"
#include "common/core/task.hpp"

namespace larkspur {

// Runs `command` in the system's shell, with each of `variables`, NAME=VALUE, in its environment.
// Cancelling it kills the shell and its descendants. The error of a nonzero status names `option`.
Task<Result<>> run_shell_command(EventLoop& loop, std::string option, std::string command,
                                 std::vector<std::string> variables);

}  // namespace larkspur
