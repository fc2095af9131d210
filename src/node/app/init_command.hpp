#pragma once

#include "common/cli/command_output.hpp"
#include "node/app/config_file.hpp"

namespace larkspur::node_app {

// Registers the node and writes `sources.config_file`, with the node id instead of the invitation.
// An existing file supplies the settings that the flags omit, so the command can be repeated.
Result<CommandOutput> initialize_node(const SettingSources& sources);

}  // namespace larkspur::node_app
