#include "node/app/health.hpp"

#include "common/core/units.hpp"
#include "common/protocol/types.hpp"
#include "node/app/traffic_meter.hpp"

namespace larkspur::node_app {
namespace {

bool has_passed_self_check(const ReportedStatus& status) {
  return status.state != NodeState::kProbing && status.state != NodeState::kUnreachable;
}

Finding check_reachability(const ReportedStatus& status) {
  if (is_traffic_exhausted(status))
    return {"reachability", FindingStatus::kFailed, std::string(kTrafficExhaustedMessage)};
  if (status.has_one_way_admission)
    return {"reachability", FindingStatus::kFailed, status.state_reason};
  if (is_reachable(status) && status.relay_count > 0) {
    return {"reachability", FindingStatus::kOk,
            fmt::format("other nodes reach this one through {} relays; "
                        "it is not dialled directly because {} (port mapping: {})",
                        status.relay_count, status.undialable_reason, status.port_mapping)};
  }
  if (is_reachable(status)) {
    return {"reachability", FindingStatus::kOk,
            fmt::format("other nodes can dial {} (port mapping: {})", status.endpoint,
                        status.port_mapping)};
  }
  if (has_passed_self_check(status)) {
    return {"reachability", FindingStatus::kFailed,
            "the node has lost contact with all other nodes; check this machine's internet "
            "connection"};
  }
  return {"reachability", FindingStatus::kFailed,
          fmt::format("{} (port mapping: {})", status.state_reason, status.port_mapping)};
}

Finding check_state(const ReportedStatus& status) {
  const std::string& reason = status.state_reason;
  const bool is_active =
      status.state == NodeState::kActive && status.position_count != 0 && reason.empty();
  const std::string summary =
      fmt::format("{} with {} active positions and {} peers{}", get_state_name(status.state),
                  status.position_count, status.peer_count, reason.empty() ? "" : ": " + reason);
  if (status.is_leaving) {
    return {"state", FindingStatus::kFailed,
            summary + "; it earns nothing unless you run 'leave --cancel'"};
  }
  if (!has_positions(status)) {
    return {"state", FindingStatus::kFailed, summary + "; it earns nothing without positions"};
  }
  // A node that has released all positions keeps trying one, also if that cannot fit.
  if (status.position_count == 0 &&
      status.usage.stored_bytes + kMaxChunkSize > status.usage.capacity_bytes) {
    return {"state", FindingStatus::kFailed,
            summary + "; it has no room for another chunk, so free some space or raise capacity"};
  }
  if (status.syncing_position_count != 0 && status.is_fetching_stalled) {
    return {"state", FindingStatus::kFailed,
            summary +
                "; no chunks arrive, so check the connection, its firewall and its MTU, and the "
                "free space"};
  }
  return {"state", is_active ? FindingStatus::kOk : FindingStatus::kWarning, summary};
}

Finding check_disk(const ReportedStatus& status) {
  const uint64_t capacity = status.usage.capacity_bytes;
  const std::string usage =
      fmt::format("{} of {} used", format_size(status.usage.stored_bytes), format_size(capacity));
  if (status.has_disk_failed) {
    return {
        "disk", FindingStatus::kFailed,
        usage + "; the disk has failed or is not mounted, so the node stores and earns nothing"};
  }
  if (status.corrupt_chunk_count != 0) {
    return {"disk", FindingStatus::kWarning,
            fmt::format("{}; corrupt chunks since the start: {}, so check the disk's health", usage,
                        status.corrupt_chunk_count)};
  }
  if (capacity + status.log_bytes < status.configured_capacity_bytes) {
    return {"disk", FindingStatus::kWarning,
            fmt::format("{}; the disk has no room for the configured {}, so free some space or "
                        "lower capacity",
                        usage, format_size(status.configured_capacity_bytes))};
  }
  return {"disk", FindingStatus::kOk, usage};
}

Finding check_log_replica(const ReportedStatus& status) {
  return {
      "log replica", status.is_leaving ? FindingStatus::kWarning : FindingStatus::kOk,
      fmt::format("the ledger's log takes {} of the capacity; all uploads need its replicas, so "
                  "keep this node running until the administrator has replaced it",
                  format_size(status.log_bytes))};
}

Finding check_traffic(const ReportedStatus& status) {
  const std::string usage = format_size(status.monthly_traffic_bytes) + " of traffic this month";
  if (!status.is_paced) return {"traffic", FindingStatus::kOk, usage};
  return {"traffic", FindingStatus::kWarning,
          usage +
              "; downloads are slowed so that monthly_traffic_limit lasts. If this recurs, lower "
              "positions"};
}

// It is no warning, because that would be a permanent alert on a NAS whose kernel has no BBR.
Finding describe_missing_bbr() {
  return {
      "congestion", FindingStatus::kOk,
      "the kernel does not offer BBR, so chunks are sent more slowly on paths with packet loss. "
      "To enable it, run on the host, outside any container: sudo modprobe tcp_bbr && echo "
      "tcp_bbr | sudo tee /etc/modules-load.d/bbr.conf; then restart the node. If this message "
      "stays, add bbr to the sysctl net.ipv4.tcp_allowed_congestion_control"};
}

Finding check_ledger(const ReportedStatus& status) {
  if (!status.earnings) {
    return {"ledger", FindingStatus::kWarning,
            "the ledger does not answer; the node serves without it, but audits and earnings "
            "pause. If this lasts, tell the network's administrator"};
  }
  const Earnings& earnings = *status.earnings;
  if (earnings.is_revoked)
    return {"ledger", FindingStatus::kFailed, std::string(kRevocationMessage)};
  if (!earnings.suspension_reason.empty()) {
    return {"ledger", FindingStatus::kFailed,
            fmt::format(
                "the ledger has suspended the node ({}); keep it running, and check its disk and "
                "its limits",
                earnings.suspension_reason)};
  }
  const std::string summary =
      fmt::format("earned {}; audits: {} passed, {} failed", status.earned_text,
                  earnings.passed_audit_count, earnings.failed_audit_count);
  if (earnings.failed_audit_count <= earnings.passed_audit_count) {
    return {"ledger", FindingStatus::kOk, summary};
  }
  return {"ledger", FindingStatus::kWarning,
          summary + "; most audits fail, so check the disk and raise download_limit"};
}

}  // namespace

std::string_view Finding::get_status_name() const {
  if (status == FindingStatus::kOk) return "ok";
  return status == FindingStatus::kWarning ? "warning" : "failed";
}

Json Finding::to_json() const {
  return {{"check", check}, {"verdict", get_status_name()}, {"message", message}};
}

bool is_reachable(const ReportedStatus& status) {
  return has_passed_self_check(status) && status.peer_count != 0;
}

bool is_traffic_exhausted(const ReportedStatus& status) {
  return status.monthly_traffic_bytes >= status.monthly_traffic_limit.value_or(UINT64_MAX);
}

bool has_positions(const ReportedStatus& status) {
  return status.position_count + status.syncing_position_count != 0;
}

std::vector<Finding> assess_health(const ReportedStatus& status) {
  std::vector<Finding> findings = {
      {"process", FindingStatus::kOk, "running for " + format_duration(status.uptime)},
      check_reachability(status)};
  // The omitted checks would attribute the effects of the exhausted limit to other causes.
  const bool is_online = !is_traffic_exhausted(status);
  if (is_online && is_reachable(status)) findings.push_back(check_state(status));
  findings.push_back(check_disk(status));
  findings.push_back(check_traffic(status));
  if (!status.has_bbr) findings.push_back(describe_missing_bbr());
  if (is_online || status.earnings) findings.push_back(check_ledger(status));
  if (status.is_log_replica) findings.push_back(check_log_replica(status));
  return findings;
}

std::optional<Finding> find_outage(const ReportedStatus& status) {
  // A failed disk withdraws the positions, so it would otherwise be reported by its effect.
  if (status.has_disk_failed) return check_disk(status);
  for (const Finding& finding : assess_health(status)) {
    const bool is_handing_off =
        finding.check == "state" && status.is_leaving && !status.is_safe_to_switch_off;
    if (finding.status == FindingStatus::kFailed && !is_handing_off) return finding;
  }
  return std::nullopt;
}

}  // namespace larkspur::node_app
