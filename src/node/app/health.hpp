#pragma once

#include <string>
#include <vector>

#include "node/app/reported_status.hpp"

// The one judgement of a running node, which the dashboard, the metrics and the commands all show.
namespace larkspur::node_app {

// A node with a failed check earns nothing.
enum class FindingStatus { kOk, kWarning, kFailed };

struct Finding {
  std::string check;
  FindingStatus status;
  std::string message;  // With the remedy, unless the status is kOk.

  std::string_view get_status_name() const;
  Json to_json() const;
};

// Returns whether the node has passed its self-check and still has contact with another node.
bool is_reachable(const ReportedStatus& status);
// Returns whether the node is offline because it has reached monthly_traffic_limit.
bool is_traffic_exhausted(const ReportedStatus& status);
// Returns whether any position is active or catching up.
bool has_positions(const ReportedStatus& status);

std::vector<Finding> assess_health(const ReportedStatus& status);
// Returns why the node does not store and serve, or nothing if it does. One that catches up does,
// and so does one that leaves, which a supervisor must not restart in the middle of its handoff.
std::optional<Finding> find_outage(const ReportedStatus& status);

}  // namespace larkspur::node_app
