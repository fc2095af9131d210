#include "apps/ledger/alert_command.hpp"

#include "apps/ledger/formatting.hpp"
#include "core/backoff.hpp"
#include "core/condition.hpp"
#include "core/file.hpp"
#include "platform/process_group.hpp"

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
  constexpr const char* kShell = "/bin/sh";
  CO_ASSIGN_OR_RETURN(const auto group, describe_failure(platform::ProcessGroup::start(
                                                             {kShell, "-c", command},
                                                             make_variables(alert, min_release)),
                                                         "run", kShell));
  std::optional<platform::ExitStatus> status;
  for (Backoff backoff(2ms, 200ms); !status; status = group->poll_exit_status())
    co_await sleep_for(loop, backoff.take_delay());
  if (status->number == 0) co_return {};
  co_return make_error(ErrorCode::kIoError, "--alert-command has ended with {} {}",
                       status->is_signal ? "signal" : "exit status", status->number);
}

}  // namespace larkspur::ledger_app
