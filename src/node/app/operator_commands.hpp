#pragma once

#include "common/cli/command_output.hpp"
#include "node/app/settings.hpp"

// The commands that report on, or instruct, a running node.
namespace larkspur::node_app {

struct LeaveOptions {
  bool is_cancellation = false;
  bool ignores_damage = false;
  Duration timeout = Duration::max();
};

Result<CommandOutput> show_status(const NodeConfig& config);

// Succeeds only once it is safe to switch the node off, or once a cancellation has taken effect.
Result<CommandOutput> leave_network(const NodeConfig& config, const LeaveOptions& options);

}  // namespace larkspur::node_app
