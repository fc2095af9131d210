#pragma once

#include "apps/client/command_context.hpp"

namespace larkspur::client_app {

using Command = std::function<Task<Result<>>(CommandContext&)>;

// Runs `command` until it ends or a stop signal cancels it, prints its report and ends the process.
// That signal is the normal end of a server. Returns only if the command cannot start.
Result<CommandOutput> run_command(const CommandOptions& options, Access access,
                                  const Command& command);

}  // namespace larkspur::client_app
