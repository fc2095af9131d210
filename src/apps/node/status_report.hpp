#pragma once

#include <array>
#include <string>

#include "apps/cli/command_output.hpp"
#include "node/node_status.hpp"

// One table of figures, as JSON and as Prometheus text.
namespace larkspur::node_app {

inline constexpr std::array kNodeStates = {NodeState::kProbing, NodeState::kUnreachable,
                                           NodeState::kSyncing, NodeState::kActive,
                                           NodeState::kLeaving};

Json format_status(const NodeStatus& status, Duration uptime, std::string_view port_mapping);
std::string format_metrics(const NodeStatus& status, Duration uptime);

}  // namespace larkspur::node_app
