#include "ledger/services/alert_detection.hpp"

#include "ledger/accounting/nodes.hpp"

namespace larkspur::ledger {
namespace {

using accounting::AlertState;

// More than the failures that open the event, so that a node that fails half of its audits does not
// get an alert each day.
constexpr std::string_view kRecoveredAudits = "PPPPPPPPPP";

struct Thresholds {
  int64_t census_unix_time_s = 0;
  Duration min_absence{};
  ReleaseNumber min_release{};
};

bool has_condition(const wire::NodeSummary& node, AlertKind kind, const AlertState& state,
                   const Thresholds& thresholds) {
  if (node.is_revoked() || node.has_departed()) return false;
  // A restored backup has observations from before the event, which cannot end it.
  if (state.is_open && node.last_seen_unix_time_s() <= state.change_unix_time_s) return true;
  switch (kind) {
    case AlertKind::kAbsent:
      return is_absent_since(node, thresholds.census_unix_time_s - thresholds.min_absence / 1s);
    case AlertKind::kFailingAudits:
      if (state.is_open)
        return is_failing_audits(node) || !node.recent_audits().starts_with(kRecoveredAudits);
      // An absent node fails its audits too, which is not a second event.
      return is_failing_audits(node) && node.failure_unix_time_s() == 0;
    case AlertKind::kOutdated:
      // Nor can such an observation start it again.
      return node.last_seen_unix_time_s() >= state.change_unix_time_s &&
             is_older_than(node, thresholds.min_release);
  }
  std::unreachable();
}

NodeId get_node_id(const wire::NodeSummary& node) {
  return NodeId::from_bytes(node.node_id()).value();
}

}  // namespace

Result<AlertChanges> detect_alert_changes(sql::Connection& connection,
                                          const std::string& after_node_id, Duration min_absence,
                                          const ReleaseNumber& min_release) {
  wire::ListNodesRequest request;
  request.set_after_node_id(after_node_id);
  ASSIGN_OR_RETURN(const auto page, accounting::list_nodes(connection, request));
  if (page.items().empty()) return AlertChanges();
  const NodeId last_id = get_node_id(*page.items().rbegin());
  ASSIGN_OR_RETURN(auto states,
                   accounting::list_alert_states(connection, get_node_id(page.items(0)), last_id));
  ASSIGN_OR_RETURN(const int64_t census_unix_time_s, accounting::get_last_census_time(connection));
  const Thresholds thresholds{census_unix_time_s, min_absence, min_release};
  AlertChanges changes{.last_node_id = last_id.to_bytes()};
  for (const wire::NodeSummary& node : page.items()) {
    for (const AlertKind kind : kAlertKinds) {
      const accounting::AlertKey key{get_node_id(node), std::to_underlying(kind)};
      const AlertState& state = states[key];
      const bool is_open = has_condition(node, kind, state, thresholds);
      const std::string subject =
          is_open && kind == AlertKind::kOutdated ? format_release_number(min_release) : "";
      // Only a higher minimum is a new event, since the processes of a ledger upgrade one by one.
      const bool has_new_subject =
          !subject.empty() &&
          parse_release_number(state.subject).value_or(min_release) < min_release;
      if (is_open != state.is_open || has_new_subject)
        changes.states[key] = {is_open, subject, census_unix_time_s};
    }
  }
  return changes;
}

}  // namespace larkspur::ledger
