#include "node_app/operator_commands.hpp"

#include <spdlog/spdlog.h>

#include "core/units.hpp"
#include "node_app/data_directory.hpp"
#include "node_app/status_client.hpp"

namespace larkspur::node_app {
namespace {

// The first request for the status makes the node ask the ledger.
constexpr Duration kEarningsTimeout = 2s;
constexpr Duration kProgressInterval = 10s;
// The node may run as another user than the command.
constexpr mode_t kIntentFileMode = 0644;

std::string describe_state(const Json& status) {
  const std::string reason = status["state_reason"];
  return status["state"].get<std::string>() + (reason.empty() ? "" : ": " + reason);
}

std::string describe_earnings(const Json& status) {
  if (status["earned_amount"].is_null()) return "unknown: the ledger has not answered";
  return fmt::format("{} (audits: {} passed, {} failed)", status["earned_amount"].dump(),
                     status["passed_audit_count"].dump(), status["failed_audit_count"].dump());
}

std::string describe_backlog(const Json& status) {
  if (status["repair_backlog_bytes"] == 0) return "none";
  const Json& seconds = status["repair_backlog_seconds"];
  return format_size(status["repair_backlog_bytes"]) +
         (seconds.is_null() ? "" : ", about " + format_duration(from_seconds(seconds)));
}

}  // namespace

Result<CommandOutput> show_status(const NodeConfig& config) {
  const StatusClient client(config);
  ASSIGN_OR_RETURN(const Json status,
                   client.wait_for_status(kEarningsTimeout, [](const Json& json) {
                     return !json["earned_amount"].is_null();
                   }));
  std::string text;
  const auto add_row = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<16}{}\n", label, value);
  };
  add_row("Node", status["node_id"]);
  add_row("State", describe_state(status));
  add_row("Endpoint", status["endpoint"]);
  add_row("Uptime", format_duration(from_seconds(status["uptime_seconds"])));
  add_row("Stored",
          fmt::format("{} of {} in {} chunks", format_size(status["stored_bytes"]),
                      format_size(status["capacity_bytes"]), status["chunk_count"].dump()));
  add_row("Positions", status["position_count"].dump());
  add_row("Peers", status["peer_count"].dump());
  add_row("Traffic", fmt::format("{} sent, {} received", format_size(status["sent_bytes"]),
                                 format_size(status["received_bytes"])));
  add_row("Repair backlog", describe_backlog(status));
  add_row("Earned", describe_earnings(status));
  add_row("Dashboard", client.get_url() + "/");
  return CommandOutput{status, text};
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
  RETURN_IF_ERROR(write_file(config.data_directory / kIntentFileName,
                             options.is_cancellation ? kStayIntent : kLeaveIntent, Overwrite::kYes,
                             kIntentFileMode));

  const auto is_done = [&](const Json& status) {
    return options.is_cancellation ? status["is_leaving"] == false
                                   : status["is_safe_to_switch_off"] == true;
  };
  for (Duration remaining = options.timeout;; remaining -= kProgressInterval) {
    ASSIGN_OR_RETURN(const Json status,
                     client.wait_for_status(std::min(remaining, kProgressInterval), is_done));
    if (is_done(status)) {
      return CommandOutput{status, options.is_cancellation
                                       ? "The node takes part in the network again."
                                       : "Other nodes hold all of this node's chunks. It is safe "
                                         "to switch it off and delete its data directory."};
    }
    if (remaining <= kProgressInterval) {
      return CommandOutput{status, "",
                           Error{ErrorCode::kTimeout, "do not switch the node off yet; it is " +
                                                          describe_state(status)}};
    }
    spdlog::info("the node is {}", describe_state(status));
  }
}

}  // namespace larkspur::node_app
