#include "node/app/reported_status.hpp"

#include <algorithm>

#include "node/app/status_report.hpp"

namespace larkspur::node_app {
namespace {

// Throws Json::exception for a missing member or a wrong type.
ReportedStatus read_members(const Json& json, NodeState state) {
  ReportedStatus status{.node_id = json.at("node_id"),
                        .state = state,
                        .state_reason = json.at("state_reason"),
                        .undialable_reason = json.at("undialable_reason"),
                        .relay_count = json.at("relay_count"),
                        .endpoint = json.at("endpoint"),
                        .port_mapping = json.at("port_mapping"),
                        .earned_text = json.at("earned_text"),
                        .has_one_way_admission = json.value("has_one_way_admission", false),
                        .is_log_replica = json.value("is_log_replica", false),
                        .is_fetching_stalled = json.value("is_fetching_stalled", false),
                        .has_disk_failed = json.at("has_disk_failed"),
                        .is_leaving = json.at("is_leaving"),
                        .is_safe_to_switch_off = json.at("is_safe_to_switch_off"),
                        .is_paced = json.at("is_paced"),
                        .has_bbr = json.value("has_bbr", true),
                        .uptime = from_seconds(json.at("uptime_seconds")),
                        .configured_capacity_bytes = json.at("configured_capacity_bytes"),
                        .log_bytes = json.value("log_bytes", uint64_t{0}),
                        .position_count = json.at("position_count"),
                        .syncing_position_count = json.at("syncing_position_count"),
                        .peer_count = json.at("peer_count"),
                        .corrupt_chunk_count = json.at("corrupt_chunk_count"),
                        .sent_bytes = json.at("sent_bytes"),
                        .received_bytes = json.at("received_bytes"),
                        .monthly_traffic_bytes = json.at("monthly_traffic_bytes"),
                        .repair_backlog_bytes = json.at("repair_backlog_bytes")};
  status.usage.chunk_count = json.at("chunk_count");
  status.usage.stored_bytes = json.at("stored_bytes");
  status.usage.capacity_bytes = json.at("capacity_bytes");
  if (const Json& seconds = json.at("repair_backlog_seconds"); !seconds.is_null()) {
    status.repair_backlog_duration = from_seconds(seconds);
  }
  if (const Json limit = json.value("monthly_traffic_limit_bytes", Json()); !limit.is_null()) {
    status.monthly_traffic_limit = limit.get<uint64_t>();
  }
  if (const Json& amount = json.at("earned_amount"); !amount.is_null()) {
    const std::string account = json.at("payout_account");
    status.earnings = {.earned_amount = Amount{amount.get<int64_t>()},
                       .passed_audit_count = json.at("passed_audit_count"),
                       .failed_audit_count = json.at("failed_audit_count"),
                       .payout_account = AccountId::from_text(account).value_or(AccountId{}),
                       .suspension_reason = json.at("suspension_reason"),
                       .is_revoked = json.value("is_revoked", false)};
  }
  return status;
}

}  // namespace

std::optional<ReportedStatus> ReportedStatus::from_json(Json json) {
  try {
    const std::string state_name = json.at("state");
    const auto* state = std::ranges::find(kNodeStates, state_name, get_state_name);
    if (state == kNodeStates.end()) return std::nullopt;
    ReportedStatus status = read_members(json, *state);
    status.json = std::move(json);
    return status;
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

}  // namespace larkspur::node_app
