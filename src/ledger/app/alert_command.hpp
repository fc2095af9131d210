#pragma once

#include "common/core/event_loop.hpp"
#include "ledger/services/node_alert.hpp"

namespace larkspur::ledger_app {

// Runs the shell `command` with the fields of `alert` in environment variables, and fails unless it
// exits with 0. It occupies no thread. A cancellation kills the command and its descendants.
Task<Result<>> run_alert_command(EventLoop& loop, std::string command,
                                 ledger::ReleaseNumber min_release, ledger::NodeAlert alert);

}  // namespace larkspur::ledger_app
