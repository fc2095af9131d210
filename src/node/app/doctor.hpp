#pragma once

#include "common/cli/command_output.hpp"
#include "node/app/settings.hpp"

namespace larkspur::node_app {

// Checks what a node needs in order to earn. The output lists each finding with its remedy, and has
// an error if a check failed.
Result<CommandOutput> diagnose_node(const NodeConfig& config);

}  // namespace larkspur::node_app
