#pragma once

#include "client/queue/queue_store.hpp"

namespace larkspur {

// Replaces each %LARKSPUR_NAME% of a command for cmd.exe with !LARKSPUR_NAME!, whose value that
// shell does not parse as a command.
std::string delay_variable_expansion(const std::string& command);

// Runs the shell `command` at least once for each job that ends, one after another, until it is
// cancelled. The job's fields reach it only as environment variables. `command` may be empty.
Task<> run_completion_hook(EventLoop& loop, Home home, QueueStore& store, std::string command);

}  // namespace larkspur
