#pragma once

#include <optional>
#include <string>

#include "common/cli/command_output.hpp"
#include "node/app/earnings_cache.hpp"
#include "node/services/node_status.hpp"

namespace larkspur::node_app {

// What the operator's commands read from /status of a running node.
struct ReportedStatus {
  // Returns nothing unless `json` has every member, with its type.
  static std::optional<ReportedStatus> from_json(Json json);

  std::string node_id;
  NodeState state = NodeState::kProbing;
  std::string state_reason;
  std::string undialable_reason;
  uint64_t relay_count = 0;
  std::string endpoint;
  std::string port_mapping;  // PortMapper's description.
  std::string earned_text;   // In the network's currency.
  bool has_one_way_admission = false;
  bool is_log_replica = false;
  bool is_fetching_stalled = false;
  bool has_disk_failed = false;
  bool is_leaving = false;
  bool is_safe_to_switch_off = false;
  bool is_paced = false;
  bool has_bbr = true;
  Duration uptime{};
  StoreUsage usage;
  uint64_t configured_capacity_bytes = 0;
  uint64_t log_bytes = 0;
  uint64_t position_count = 0;
  uint64_t syncing_position_count = 0;
  uint64_t peer_count = 0;
  uint64_t corrupt_chunk_count = 0;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t monthly_traffic_bytes = 0;
  uint64_t repair_backlog_bytes = 0;
  std::optional<uint64_t> monthly_traffic_limit;
  std::optional<Duration> repair_backlog_duration;
  std::optional<Earnings> earnings;
  // The whole page, which --json prints.
  Json json;
};

}  // namespace larkspur::node_app
