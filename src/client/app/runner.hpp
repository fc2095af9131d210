#pragma once

#include "client/app/command_context.hpp"

namespace larkspur::client_app {

size_t choose_compute_thread_count();
Result<JobOptions> parse_job_options(const CommandOptions& options, const Currency& currency);
// Skips the loop's destructor, which would wait for a worker that is blocked on a pipe or on a
// failing card. With `is_interrupted`, the process ends by SIGINT.
[[noreturn]] void exit_process(int exit_status, bool is_interrupted = false);

using Command = std::function<Task<Result<>>(CommandContext&)>;

// Runs `command` until it ends or a stop signal cancels it, prints its report and ends the process.
// That signal is the normal end of a server. Returns only if the command cannot start.
Result<CommandOutput> run_command(const CommandOptions& options, Access access,
                                  const Command& command);

}  // namespace larkspur::client_app
