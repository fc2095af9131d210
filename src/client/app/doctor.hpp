#pragma once

#include "client/app/command_context.hpp"

namespace larkspur::client_app {

// Checks the home and the way to the ledger and the nodes, and names the cause of each failure.
Task<Result<>> run_doctor(CommandContext& context);

}  // namespace larkspur::client_app
