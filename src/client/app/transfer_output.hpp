#pragma once

#include "client/network_session/job.hpp"
#include "common/cli/command_output.hpp"

namespace larkspur::client_app {

// Adds `bottleneck` and `stages` to the JSON output.
void report_transfers(const Job& job, Direction direction, CommandOutput& output);

}  // namespace larkspur::client_app
