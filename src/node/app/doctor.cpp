#include "node/app/doctor.hpp"

#include <vector>

#include "node/app/data_directory.hpp"
#include "node/app/health.hpp"
#include "node/app/port_mapper.hpp"
#include "node/app/status_client.hpp"

namespace larkspur::node_app {
namespace {

// Covers a first self-check and a port mapping after it.
constexpr Duration kSettleTimeout = 45s;
constexpr Duration kLedgerTimeout = 5s;

Result<> check_startup(const NodeConfig& config) {
  RETURN_IF_ERROR(check_required_settings(config));
  ASSIGN_OR_RETURN(const NetworkConfig network, NetworkConfig::from_file(config.network_file));
  RETURN_IF_ERROR(inspect_data_directory(config, network));
  return {};
}

std::vector<Finding> diagnose_stopped_node(const NodeConfig& config, const Error& error) {
  std::vector<Finding> findings = {
      {"process", FindingStatus::kFailed,
       error.message + "; start it, and read its log if it exits (for the packaged service: "
                       "sudo journalctl -u larkspur-node)"}};
  // With --data-dir alone the other settings are unknown, not missing.
  if (!config.network_file.empty()) {
    const auto startup = check_startup(config);
    findings.push_back({"configuration", startup ? FindingStatus::kOk : FindingStatus::kFailed,
                        startup ? "the settings, the network file and the identity are valid"
                                : startup.error().message});
  }
  return findings;
}

Result<ReportedStatus> fetch_settled_status(const StatusClient& client) {
  RETURN_IF_ERROR(client.wait_for_status(kSettleTimeout, [](const ReportedStatus& status) {
    if (status.state == NodeState::kUnreachable) return is_off_or_failed(status.port_mapping);
    return (is_reachable(status) &&
            (has_positions(status) || status.is_leaving || status.has_disk_failed)) ||
           (status.state != NodeState::kProbing && status.uptime > kSettleTimeout);
  }));
  return client.wait_for_status(
      kLedgerTimeout, [](const ReportedStatus& status) { return status.earnings.has_value(); });
}

}  // namespace

Result<CommandOutput> diagnose_node(const NodeConfig& config) {
  const auto status = fetch_settled_status(StatusClient(config));
  if (!status && status.error().code == ErrorCode::kPermissionDenied) {
    return std::unexpected(status.error());
  }
  const bool is_node_reachable = status && is_reachable(*status);
  CommandOutput output{.json = {{"is_reachable", is_node_reachable}}};
  for (const Finding& finding :
       status ? assess_health(*status) : diagnose_stopped_node(config, status.error())) {
    if (finding.status == FindingStatus::kFailed)
      output.error = {ErrorCode::kUnavailable, finding.message};
    output.json["checks"].push_back(finding.to_json());
    output.text +=
        fmt::format("{:<9}{:<15}{}\n", finding.get_status_name(), finding.check, finding.message);
  }
  if (!is_node_reachable) {
    output.error = {ErrorCode::kUnavailable,
                    fmt::format("the node is not {}, and earns nothing until it is",
                                status ? "reachable" : "running")};
  }
  if (!output.error) output.text += "The node is reachable.";
  return output;
}

}  // namespace larkspur::node_app
