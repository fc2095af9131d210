#include "apps/node/doctor.hpp"

#include <vector>

#include "apps/node/data_directory.hpp"
#include "apps/node/port_mapper.hpp"
#include "apps/node/status_client.hpp"
#include "core/units.hpp"

namespace larkspur::node_app {
namespace {

// Covers a first self-check and a port mapping after it.
constexpr Duration kSettleTimeout = 45s;
constexpr Duration kLedgerTimeout = 5s;

enum class Verdict { kOk, kWarning, kFailed };

struct Finding {
  std::string check;
  Verdict verdict;
  std::string message;
};

std::string_view get_verdict_name(Verdict verdict) {
  if (verdict == Verdict::kOk) return "ok";
  return verdict == Verdict::kWarning ? "warning" : "failed";
}

bool is_reachable(const ReportedStatus& status) {
  return status.state != NodeState::kProbing && status.state != NodeState::kUnreachable;
}

Result<> check_startup(const NodeConfig& config) {
  RETURN_IF_ERROR(check_required_settings(config));
  ASSIGN_OR_RETURN(const NetworkConfig network, NetworkConfig::from_file(config.network_file));
  RETURN_IF_ERROR(inspect_data_directory(config, network));
  return {};
}

std::vector<Finding> diagnose_stopped_node(const NodeConfig& config, const Error& error) {
  std::vector<Finding> findings = {
      {"process", Verdict::kFailed,
       error.message + "; start it, and read its log if it exits (for the packaged service: "
                       "sudo journalctl -u larkspur-node)"}};
  // With --data-dir alone the other settings are unknown, not missing.
  if (!config.network_file.empty()) {
    const auto startup = check_startup(config);
    findings.push_back({"configuration", startup ? Verdict::kOk : Verdict::kFailed,
                        startup ? "the settings, the network file and the identity are valid"
                                : startup.error().message});
  }
  return findings;
}

Finding check_reachability(const ReportedStatus& status) {
  if (is_reachable(status)) {
    return {"reachability", Verdict::kOk,
            fmt::format("other nodes can dial {} (port mapping: {})", status.endpoint,
                        status.port_mapping)};
  }
  return {"reachability", Verdict::kFailed,
          fmt::format("{} (port mapping: {})", status.state_reason, status.port_mapping)};
}

Finding check_state(const ReportedStatus& status) {
  const bool is_active = status.state == NodeState::kActive && status.position_count != 0;
  const std::string& reason = status.state_reason;
  return {
      "state", is_active ? Verdict::kOk : Verdict::kWarning,
      fmt::format("{} with {} active positions and {} peers{}", get_state_name(status.state),
                  status.position_count, status.peer_count, reason.empty() ? "" : ": " + reason)};
}

Finding check_disk(const NodeConfig& config, const ReportedStatus& status) {
  const uint64_t capacity = status.usage.capacity_bytes;
  const std::string usage =
      fmt::format("{} of {} used", format_size(status.usage.stored_bytes), format_size(capacity));
  if (status.corrupt_chunk_count != 0) {
    return {"disk", Verdict::kWarning,
            fmt::format("{}; {} chunks were corrupt, so check the disk's health", usage,
                        status.corrupt_chunk_count)};
  }
  if (capacity < config.capacity_bytes.value_or(0)) {
    return {"disk", Verdict::kWarning,
            fmt::format("{}; the disk has no room for the configured {}, so free some space or "
                        "lower capacity",
                        usage, format_size(*config.capacity_bytes))};
  }
  return {"disk", Verdict::kOk, usage};
}

Finding check_ledger(const ReportedStatus& status) {
  if (!status.earnings) {
    return {"ledger", Verdict::kWarning,
            "the ledger does not answer; the node serves without it, but audits and earnings "
            "pause. If this lasts, tell the network's administrator"};
  }
  return {
      "ledger", Verdict::kOk,
      fmt::format("earned {}; {} audits passed and {} failed", status.earnings->earned_amount.value,
                  status.earnings->passed_audit_count, status.earnings->failed_audit_count)};
}

Result<ReportedStatus> fetch_settled_status(const StatusClient& client) {
  RETURN_IF_ERROR(client.wait_for_status(kSettleTimeout, [](const ReportedStatus& status) {
    return is_reachable(status) ||
           (status.state == NodeState::kUnreachable && is_off_or_failed(status.port_mapping));
  }));
  return client.wait_for_status(
      kLedgerTimeout, [](const ReportedStatus& status) { return status.earnings.has_value(); });
}

std::vector<Finding> diagnose_running_node(const NodeConfig& config, const ReportedStatus& status) {
  std::vector<Finding> findings = {
      {"process", Verdict::kOk, "running for " + format_duration(status.uptime)},
      check_reachability(status)};
  if (is_reachable(status)) findings.push_back(check_state(status));
  findings.push_back(check_disk(config, status));
  findings.push_back(check_ledger(status));
  return findings;
}

}  // namespace

Result<CommandOutput> diagnose_node(const NodeConfig& config) {
  const auto status = fetch_settled_status(StatusClient(config));
  if (!status && status.error().code == ErrorCode::kPermissionDenied) {
    return std::unexpected(status.error());
  }
  const bool is_node_reachable = status && is_reachable(*status);
  CommandOutput output{.json = {{"is_reachable", is_node_reachable}}};
  for (const Finding& finding : status ? diagnose_running_node(config, *status)
                                       : diagnose_stopped_node(config, status.error())) {
    const std::string_view verdict = get_verdict_name(finding.verdict);
    output.json["checks"].push_back(
        {{"check", finding.check}, {"verdict", verdict}, {"message", finding.message}});
    output.text += fmt::format("{:<9}{:<15}{}\n", verdict, finding.check, finding.message);
  }
  if (is_node_reachable) {
    output.text += "The node is reachable.";
  } else {
    output.error = {ErrorCode::kUnavailable,
                    fmt::format("the node is not {}, and earns nothing until it is",
                                status ? "reachable" : "running")};
  }
  return output;
}

}  // namespace larkspur::node_app
