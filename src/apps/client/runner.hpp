#pragma once

#include <functional>

#include "session/session.hpp"

namespace larkspur::client_app {

using Command = std::function<Task<Result<>>(Session&)>;

// What SIGINT and SIGTERM mean: a failure that can be resumed, or the normal end of a server.
enum class StopSignal { kInterrupts, kSucceeds };

// Runs `command` until it ends or a stop signal cancels it, prints its report and ends the process.
// Returns only if the session cannot be opened.
Result<CommandOutput> run_command(const SessionOptions& options, Access access,
                                  const Command& command,
                                  StopSignal stop_signal = StopSignal::kInterrupts);

}  // namespace larkspur::client_app
