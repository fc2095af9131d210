#include "node/app/operator_commands.hpp"

#include <spdlog/spdlog.h>

#include "common/core/units.hpp"
#include "node/app/data_directory.hpp"
#include "node/app/health.hpp"
#include "node/app/status_client.hpp"
#include "node/app/traffic_meter.hpp"

namespace larkspur::node_app {
namespace {

constexpr Duration kEarningsTimeout = 2s;
constexpr Duration kProgressInterval = 10s;
// `leave` waits this long for a group of other nodes, which may only be restarting.
constexpr Duration kMaxBlockedDuration = 60s;

// A full disk has no room for the temporary file of write_file, but keeps the block of the old one.
Result<> write_intent(const std::filesystem::path& path, std::string_view intent) {
  Result<> replaced = write_file(path, intent, Overwrite::kYes, kIntentFileMode);
  if (replaced || replaced.error().code != ErrorCode::kDiskFull || is_absent(path)) return replaced;
  ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kUpdate));
  RETURN_IF_ERROR(file.write_at(0, intent));
  RETURN_IF_ERROR(file.set_size(intent.size()));
  return file.sync();
}

std::string describe_state(const ReportedStatus& status) {
  const std::string reason =
      is_traffic_exhausted(status) ? std::string(kTrafficExhaustedMessage) : status.state_reason;
  return std::string(get_state_name(status.state)) + (reason.empty() ? "" : ": " + reason);
}

std::string describe_earnings(const ReportedStatus& status) {
  if (!status.earnings) return "unknown: the ledger has not answered";
  return fmt::format("{} (audits: {} passed, {} failed)", status.earned_text,
                     status.earnings->passed_audit_count, status.earnings->failed_audit_count);
}

std::string describe_backlog(const ReportedStatus& status) {
  if (status.repair_backlog_bytes == 0) return "none";
  const auto& duration = status.repair_backlog_duration;
  return format_size(status.repair_backlog_bytes) +
         (duration ? ", about " + format_duration(*duration) : "");
}

CommandOutput describe_leave_result(const ReportedStatus& status) {
  if (status.is_log_replica) {
    return {
        status.json, "",
        Error{ErrorCode::kUnavailable,
              "the hand-off has ended, but keep this node running: it is a replica of the ledger's "
              "log, which uploads need. Ask the administrator to replace it with `larkspur-ledger "
              "replica`, and repeat this command a few minutes later"}};
  }
  return {
      status.json,
      status.is_safe_to_switch_off
          ? "Other nodes hold all of this node's chunks. It is safe to switch it off and delete "
            "its data directory."
          : "Other nodes hold all of this node's intact chunks, so you can switch it off. Its "
            "damaged chunks may have no other copy."};
}

Result<CommandOutput> wait_for_return(const StatusClient& client, Duration timeout) {
  ASSIGN_OR_RETURN(
      const ReportedStatus status,
      client.wait_for_status(std::min(timeout, kMaxBlockedDuration),
                             [](const ReportedStatus& polled) { return !polled.is_leaving; }));
  if (!status.is_leaving)
    return CommandOutput{status.json, "The node takes part in the network again."};
  return CommandOutput{status.json, "",
                       Error{ErrorCode::kLedgerUnavailable,
                             "the ledger has not recorded the node's return yet; keep the node "
                             "running, and it takes part again as soon as it reaches the ledger"}};
}

}  // namespace

Result<CommandOutput> show_status(const NodeConfig& config) {
  const StatusClient client(config);
  ASSIGN_OR_RETURN(const ReportedStatus status,
                   client.wait_for_status(kEarningsTimeout, [](const ReportedStatus& polled) {
                     return polled.earnings.has_value();
                   }));
  std::string text;
  const auto add_row = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<16}{}\n", label, value);
  };
  add_row("Node", status.node_id);
  add_row("State", describe_state(status));
  add_row("Reachability", status.relay_count > 0
                              ? fmt::format("relayed, through {} nodes", status.relay_count)
                              : status.json.value("reachability", ""));
  add_row("Endpoint", status.endpoint);
  add_row("Uptime", format_duration(status.uptime));
  add_row("Stored",
          fmt::format("{} of {} in {} chunks", format_size(status.usage.stored_bytes),
                      format_size(status.usage.capacity_bytes), status.usage.chunk_count));
  add_row("Positions", std::to_string(status.position_count));
  add_row("Peers", std::to_string(status.peer_count));
  add_row("Traffic", fmt::format("{} sent, {} received; {} this month",
                                 format_size(status.sent_bytes), format_size(status.received_bytes),
                                 format_size(status.monthly_traffic_bytes)));
  add_row("Repair backlog", describe_backlog(status));
  add_row("Earned", describe_earnings(status));
  if (status.earnings) add_row("Payout account", status.earnings->payout_account.to_text());
  add_row("Dashboard", client.get_url() + "/");
  for (const Finding& finding : assess_health(status)) {
    if (finding.status != FindingStatus::kOk) add_row("Warning", finding.message);
  }
  return CommandOutput{status.json, text};
}

Result<CommandOutput> leave_network(const NodeConfig& config, const LeaveOptions& options) {
  if (config.data_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "leave requires --data-dir or --config");
  }
  if (!read_node_id(config.data_directory)) {
    return make_error(ErrorCode::kInvalidDataDirectory,
                      "cannot read an identity in '{}'; check the path, and run this as the node's "
                      "user or as root",
                      config.data_directory.string());
  }
  const StatusClient client(config);
  RETURN_IF_ERROR(client.fetch_status());
  const auto start_time = std::chrono::steady_clock::now();
  RETURN_IF_ERROR(write_intent(config.data_directory / kIntentFileName,
                               options.is_cancellation ? kStayIntent : kLeaveIntent));
  if (options.is_cancellation) return wait_for_return(client, options.timeout);

  // Only a check that began after this command counts. Release 0.2.0 reports no age.
  const auto is_done = [&](const ReportedStatus& status) {
    const auto elapsed_time = std::chrono::steady_clock::now() - start_time;
    const Json handoff_age = status.json.value("intact_handoff_age_seconds", Json());
    if (options.ignores_damage && handoff_age.is_number())
      return from_seconds(handoff_age.get<double>()) <= elapsed_time;
    return status.is_safe_to_switch_off &&
           from_seconds(status.json.value("leave_verdict_age_seconds", 0.0)) <= elapsed_time;
  };
  Duration blocked_duration{};
  for (Duration remaining = options.timeout;; remaining -= kProgressInterval) {
    ASSIGN_OR_RETURN(const ReportedStatus status,
                     client.wait_for_status(std::min(remaining, kProgressInterval), is_done));
    if (is_done(status)) return describe_leave_result(status);
    // An offline node obtains no proofs.
    const bool is_offline = is_traffic_exhausted(status);
    const std::string state = status.is_safe_to_switch_off && !is_offline
                                  ? "leaving: checking the other holders again"
                                  : describe_state(status);
    blocked_duration =
        status.json.value("is_leave_blocked", false) ? blocked_duration + kProgressInterval : 0s;
    const bool is_blocked = blocked_duration >= kMaxBlockedDuration || is_offline;
    if (is_blocked || remaining <= kProgressInterval) {
      return CommandOutput{status.json, "",
                           Error{is_blocked ? ErrorCode::kUnavailable : ErrorCode::kTimeout,
                                 "do not switch the node off yet; it is " + state}};
    }
    spdlog::info("the node is {}", state);
  }
}

}  // namespace larkspur::node_app
