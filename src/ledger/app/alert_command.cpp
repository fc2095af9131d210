#include "ledger/app/alert_command.hpp"

#include "common/core/shell_command.hpp"
#include "ledger/app/formatting.hpp"

namespace larkspur::ledger_app {
namespace {

using ledger::AlertKind;

std::string format_last_seen(const wire::NodeSummary& node) {
  return node.last_seen_unix_time_s() == 0 ? "" : format_unix_time(node.last_seen_unix_time_s());
}

std::string describe_event(const ledger::NodeAlert& alert,
                           const ledger::ReleaseNumber& min_release) {
  switch (alert.kind) {
    case AlertKind::kAbsent:
      return fmt::format(
          "has not answered since {}. Check that it runs, with `larkspur-node doctor`",
          alert.node.last_seen_unix_time_s() == 0 ? "its registration"
                                                  : format_last_seen(alert.node));
    case AlertKind::kFailingAudits:
      return "fails its audits, and earns nothing for them. Check its disk and its limits, with "
             "`larkspur-node doctor`";
    case AlertKind::kOutdated:
      return fmt::format("runs release {}. Upgrade it to {} or later", alert.node.version(),
                         ledger::format_release_number(min_release));
  }
  std::unreachable();
}

std::vector<std::string> make_variables(const ledger::NodeAlert& alert,
                                        const ledger::ReleaseNumber& min_release) {
  const wire::NodeSummary& node = alert.node;
  const std::string node_id = encode_hex(node.node_id());
  return {"LARKSPUR_ALERT_ID=" + alert.id,
          fmt::format("LARKSPUR_ALERT_EVENT={}", get_alert_name(alert.kind)),
          "LARKSPUR_ALERT_NODE_ID=" + node_id,
          "LARKSPUR_ALERT_CONTACT=" + node.contact(),
          "LARKSPUR_ALERT_PAYOUT_ACCOUNT=" + node.payout_account(),
          "LARKSPUR_ALERT_VERSION=" + node.version(),
          "LARKSPUR_ALERT_LAST_SEEN=" + format_last_seen(node),
          fmt::format("LARKSPUR_ALERT_MESSAGE=Larkspur node {} {}.", node_id,
                      describe_event(alert, min_release))};
}

}  // namespace

Task<Result<>> run_alert_command(EventLoop& loop, std::string command,
                                 ledger::ReleaseNumber min_release, ledger::NodeAlert alert) {
  return run_shell_command(loop, "--alert-command", std::move(command),
                           make_variables(alert, min_release));
}

}  // namespace larkspur::ledger_app
