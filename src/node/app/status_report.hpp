#pragma once

#include <array>
#include <string>

#include "common/cli/command_output.hpp"
#include "common/protocol/currency.hpp"
#include "node/app/earnings_cache.hpp"
#include "node/services/node_status.hpp"

// One table of figures, as JSON and as Prometheus text.
namespace larkspur::node_app {

inline constexpr std::array kNodeStates = {NodeState::kProbing, NodeState::kUnreachable,
                                           NodeState::kSyncing, NodeState::kActive,
                                           NodeState::kLeaving};

// What the process knows besides the status of its Node.
struct ProcessStatus {
  Duration uptime{};
  std::string port_mapping;
  uint64_t configured_capacity_bytes = 0;
  uint64_t log_bytes = 0;
  std::optional<uint64_t> uplink;
  uint64_t monthly_traffic_bytes = 0;
  std::optional<uint64_t> monthly_traffic_limit;
  bool is_paced = false;
  bool has_bbr = true;
  Currency currency;
  std::optional<Earnings> earnings;  // Absent unless the ledger has answered recently.
};

Json format_status(const NodeStatus& status, const ProcessStatus& process);
std::string format_metrics(const NodeStatus& status, const ProcessStatus& process);

// Returns "direct", "relayed" or "none".
std::string_view get_reachability_name(const NodeRecord& record);

}  // namespace larkspur::node_app
