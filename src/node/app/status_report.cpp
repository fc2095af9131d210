#include "node/app/status_report.hpp"

#include <vector>

#include "common/core/check.hpp"
#include "node/app/health.hpp"

namespace larkspur::node_app {
namespace {

constexpr std::string_view kMetricPrefix = "larkspur_node_";

enum class Kind { kGauge, kCounter };

struct Figure {
  std::string_view key;
  Kind kind;
  Json value;  // A number, or null while it is unknown.
  std::string_view description;
};

Json convert_to_json(std::optional<uint64_t> value) { return value ? Json(*value) : Json(); }

std::vector<Figure> list_figures(const NodeStatus& status, const ProcessStatus& process) {
  using enum Kind;
  const ReplicationStatus& repair = status.replication;
  const ChunkServiceStatistics& service = status.chunk_service;
  const std::optional<Earnings>& earnings = process.earnings;
  return {
      {"uptime_seconds", kGauge, process.uptime / 1s, "Time since the process started"},
      {"position_count", kGauge,
       (status.record->active_mask | status.record->parent_mask).count_bands(),
       "Active bands of positions"},
      {"syncing_position_count", kGauge, status.record->syncing_mask.count_bands(),
       "Bands that are catching up"},
      {"chunk_count", kGauge, status.usage.chunk_count, "Stored chunks"},
      {"stored_bytes", kGauge, status.usage.stored_bytes, "Size of the stored chunks"},
      {"owed_bytes", kGauge, repair.owed_bytes, "Size of those of its share, which sets its price"},
      {"capacity_bytes", kGauge, status.usage.capacity_bytes,
       "The configured capacity minus log_bytes, or less if the disk has less room"},
      {"configured_capacity_bytes", kGauge, process.configured_capacity_bytes,
       "The capacity setting"},
      {"log_bytes", kGauge, process.log_bytes, "Size of the node's copy of the ledger's log"},
      {"price", kGauge, status.price.value, "The price that the node quotes for a chunk"},
      {"earned_amount", kCounter, earnings ? Json(earnings->earned_amount.value) : Json(),
       "Earnings in all epochs"},
      {"passed_audit_count", kCounter, earnings ? Json(earnings->passed_audit_count) : Json(),
       "Passed audits"},
      {"failed_audit_count", kCounter, earnings ? Json(earnings->failed_audit_count) : Json(),
       "Failed audits"},
      {"repair_backlog_chunk_count", kGauge, repair.backlog_chunk_count, "Chunks to fetch"},
      {"repair_backlog_bytes", kGauge, repair.backlog_bytes, "Size of the chunks to fetch"},
      {"repair_backlog_seconds", kGauge,
       repair.backlog_duration ? Json(*repair.backlog_duration / 1s) : Json(),
       "Estimated time to fetch the backlog"},
      {"repair_fetched_chunk_count", kCounter, repair.counters.fetched_chunk_count,
       "Chunks received by repair and handoff"},
      {"repair_fetched_bytes", kCounter, repair.counters.fetched_bytes,
       "Bytes received by repair and handoff"},
      {"repair_stored_bytes", kCounter, repair.counters.repaired_bytes,
       "The part of those bytes that became new replicas"},
      {"duplicate_bytes", kCounter, repair.counters.duplicate_bytes,
       "Bytes received by upload or repair while another transfer stored the same chunk"},
      {"late_upload_bytes", kCounter, repair.counters.late_upload_bytes,
       "The part of those bytes that came by upload after repair had stored the chunk"},
      {"repair_served_bytes", kCounter, repair.counters.served_bytes,
       "Bytes sent for repair and handoff"},
      {"reconciliation_count", kCounter, repair.counters.reconciliation_count,
       "Comparisons with co-holders that this node started"},
      {"reconciliation_bytes", kCounter, repair.counters.reconciliation_bytes,
       "Bytes of those comparisons"},
      {"deleted_chunk_count", kCounter, repair.counters.deleted_chunk_count,
       "Chunks deleted to free space"},
      {"corrupt_chunk_count", kCounter, repair.counters.corrupt_chunk_count,
       "Corrupt chunks found"},
      {"scrubbed_bytes", kCounter, repair.counters.scrubbed_bytes,
       "Bytes verified by the scrubber"},
      {"busy_response_count", kCounter, repair.counters.busy_count,
       "Transfers refused for lack of buffers"},
      {"pool_used_bytes", kGauge, repair.pool_used_bytes, "Chunk buffers in use"},
      {"quote_count", kCounter, service.quote_count, "Signed quotes"},
      {"receipt_count", kCounter, service.receipt_count, "Signed receipts"},
      {"forwarded_chunk_count", kCounter, service.forwarded_chunk_count,
       "Chunks forwarded as a coordinator"},
      {"failed_forward_count", kCounter, service.failed_forward_count,
       "Forwards that failed or were abandoned, and are left to repair"},
      {"served_chunk_count", kCounter, service.served_chunk_count, "Chunks sent to readers"},
      {"possession_proof_count", kCounter, service.possession_proof_count,
       "Answered challenges of possession"},
      {"peer_count", kGauge, status.routing.peer_count, "Peers in the routing table"},
      {"admission_count", kCounter, status.routing.admission_count, "Peers admitted to the table"},
      {"eviction_count", kCounter, status.routing.eviction_count, "Peers evicted as failed"},
      {"relay_count", kGauge, status.record->route.relays.size(),
       "Relays through which this node is reached"},
      {"relayed_node_count", kGauge, status.routing.relayed_node_count,
       "Nodes behind NAT whose relay this node is"},
      {"relayed_payload_bytes", kCounter, status.routing.relayed_payload_bytes,
       "Chunk bytes passed on as a relay"},
      {"punched_connection_count", kCounter, status.transport.punched_connection_count,
       "Connections opened by hole punching"},
      {"lookup_count", kCounter, status.routing.lookup_count, "Started lookups"},
      {"lookup_request_count", kCounter, status.routing.query_count, "Lookup queries sent"},
      {"connection_count", kGauge, status.transport.connection_count, "Open connections"},
      {"dial_count", kCounter, status.transport.dial_count, "Dialled connections"},
      {"sent_bytes", kCounter, status.transport.sent_bytes, "Bytes sent"},
      {"received_bytes", kCounter, status.transport.received_bytes, "Bytes received"},
      {"monthly_traffic_bytes", kGauge, process.monthly_traffic_bytes,
       "Traffic in the current billing month"},
      {"monthly_traffic_limit_bytes", kGauge, convert_to_json(process.monthly_traffic_limit),
       "The limit of that traffic"},
      {"uplink_bytes_per_second", kGauge, convert_to_json(process.uplink),
       "The configured or measured uplink"},
      {"sent_payload_bytes", kCounter, status.transport.sent_payload_bytes, "Chunk bytes sent"},
      {"received_payload_bytes", kCounter, status.transport.received_payload_bytes,
       "Chunk bytes received"},
  };
}

// Prometheus reserves the suffix _count for histograms, and ends a counter's name with _total.
std::string make_metric_name(const Figure& figure) {
  std::string name = fmt::format("{}{}", kMetricPrefix, figure.key);
  if (name.ends_with("_count")) name = name.substr(0, name.rfind('_')) + "s";
  return figure.kind == Kind::kCounter ? name + "_total" : name;
}

std::string format_metric_header(std::string_view name, Kind kind, std::string_view description) {
  return fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, description,
                     kind == Kind::kCounter ? "counter" : "gauge");
}

Json list_relay_endpoints(const NodeRecord& record) {
  Json endpoints = Json::array();
  for (const RelayAddress& relay : record.route.relays)
    endpoints.push_back(relay.endpoint.to_text());
  return endpoints;
}

}  // namespace

std::string_view get_reachability_name(const NodeRecord& record) {
  if (record.state == NodeState::kProbing || record.state == NodeState::kUnreachable) return "none";
  return record.is_relayed() ? "relayed" : "direct";
}

Json format_status(const NodeStatus& status, const ProcessStatus& process) {
  const NodeRecord& record = *status.record;
  const std::optional<Earnings>& earnings = process.earnings;
  const std::optional<Duration>& verdict_age = status.replication.leave_verdict_age;
  const std::optional<Duration>& handoff_age = status.replication.intact_handoff_age;
  Json json = {
      {"node_id", record.id.to_hex()},
      {"version", LARKSPUR_VERSION},
      {"state", get_state_name(record.state)},
      {"state_reason", status.state_reason},
      {"reachability", get_reachability_name(record)},
      {"relays", list_relay_endpoints(record)},
      {"undialable_reason", status.undialable_reason},
      {"has_one_way_admission", status.has_one_way_admission},
      // A silent ledger is no sign of a removal: its restore is when the log is needed most.
      {"is_log_replica",
       status.is_log_replica ||
           (earnings ? earnings->is_log_replica : std::nullopt).value_or(process.log_bytes > 0)},
      {"is_fetching_stalled", status.replication.is_fetching_stalled},
      {"endpoint", record.endpoint.to_text()},
      {"port_mapping", process.port_mapping},
      {"earned_text", earnings ? format_amount(earnings->earned_amount, process.currency) : ""},
      {"price_text", format_amount(status.price, process.currency)},
      {"payout_account", earnings ? Json(earnings->payout_account.to_text()) : Json()},
      {"is_revoked", earnings && earnings->is_revoked},
      {"suspension_reason", earnings ? earnings->suspension_reason : ""},
      {"is_paced", process.is_paced},
      {"has_bbr", process.has_bbr},
      {"is_handing_off", status.replication.is_handing_off},
      {"has_disk_failed", status.replication.has_disk_failed},
      {"is_leaving", status.replication.is_leaving},
      {"is_leave_blocked", status.replication.is_leave_blocked},
      {"leave_verdict_age_seconds", verdict_age ? Json(to_seconds(*verdict_age)) : Json()},
      {"intact_handoff_age_seconds", handoff_age ? Json(to_seconds(*handoff_age)) : Json()},
      {"is_safe_to_switch_off", status.replication.is_safe_to_switch_off}};
  for (const Figure& figure : list_figures(status, process)) json[figure.key] = figure.value;
  const auto reported = ReportedStatus::from_json(json);
  check_invariant(reported.has_value(), "the status has every member that the commands read");
  for (const Finding& finding : assess_health(*reported)) {
    json["checks"].push_back(finding.to_json());
  }
  return json;
}

std::string format_metrics(const NodeStatus& status, const ProcessStatus& process) {
  const std::string state_name = fmt::format("{}state", kMetricPrefix);
  std::string text = format_metric_header(state_name, Kind::kGauge, "1 for the current state");
  for (const NodeState state : kNodeStates) {
    text += fmt::format("{}{{state=\"{}\"}} {:d}\n", state_name, get_state_name(state),
                        state == status.record->state);
  }
  const auto is_problem = [](const Json& check) { return check["verdict"] != "ok"; };
  const Json checks = format_status(status, process)["checks"];
  std::vector<Figure> figures = list_figures(status, process);
  figures.push_back({"problem_count", Kind::kGauge, std::ranges::count_if(checks, is_problem),
                     "Checks of 'larkspur-node doctor' that warn or fail"});
  for (const Figure& figure : figures) {
    if (figure.value.is_null()) continue;
    const std::string name = make_metric_name(figure);
    text += format_metric_header(name, figure.kind, figure.description);
    text += fmt::format("{} {}\n", name, figure.value.dump());
  }
  return text;
}

}  // namespace larkspur::node_app
