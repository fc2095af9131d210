#include "common/core/unicode.hpp"
#include "ledger/app/admin_client.hpp"
#include "ledger/app/commands.hpp"
#include "ledger/app/formatting.hpp"
#include "ledger/services/node_alert.hpp"

namespace larkspur::ledger_app {
namespace {

// A node is listed if it passes all filters.
struct NodesOptions {
  std::vector<std::string> states;
  std::optional<ledger::ReleaseNumber> min_release;
  bool is_outdated = false;
  bool is_failing_audits = false;
  std::optional<Duration> min_absence;
  std::optional<AccountId> payout_account;
  std::string contact;
  bool prints_csv = false;
};

// A census that reaches no node records no failure, so that the ledger's own outage alerts nobody.
bool is_unreached_since(wire::NodeSummary node, int64_t unix_time_s) {
  const int64_t failure_time = node.failure_unix_time_s();
  const int64_t outage_time = node.outage_unix_time_s();
  if (outage_time != 0 && (failure_time == 0 || outage_time < failure_time))
    node.set_failure_unix_time_s(outage_time);
  return ledger::is_absent_since(node, unix_time_s);
}

bool passes_filters(const wire::NodeSummary& node, const NodesOptions& options,
                    int64_t unix_time_s) {
  return (options.states.empty() || std::ranges::count(options.states, node.state()) > 0) &&
         (!options.min_release || ledger::is_older_than(node, *options.min_release)) &&
         (!options.is_outdated || ledger::is_older_than(node, ledger::get_own_release_number())) &&
         (!options.is_failing_audits || ledger::is_failing_audits(node)) &&
         (!options.min_absence ||
          is_unreached_since(node, unix_time_s - *options.min_absence / 1s)) &&
         (!options.payout_account || options.payout_account->to_text() == node.payout_account()) &&
         fold_case(node.contact()).contains(fold_case(options.contact));
}

Json describe_node(const wire::NodeSummary& node) {
  const bool has_been_seen = node.last_seen_unix_time_s() != 0;
  return {{"node_id", encode_hex(node.node_id())},
          {"state", node.state()},
          {"version", has_been_seen ? Json(node.version()) : Json()},
          {"last_seen_unix_time_s", has_been_seen ? Json(node.last_seen_unix_time_s()) : Json()},
          {"recent_audits", node.recent_audits()},
          {"earned_amount", node.earned_amount()},
          {"passed_audit_count", node.passed_audit_count()},
          {"failed_audit_count", node.failed_audit_count()},
          {"is_revoked", node.is_revoked()},
          {"has_departed", node.has_departed()},
          {"registered", format_unix_time(node.registration_unix_time_s())},
          {"payout_account", node.payout_account()},
          {"invitation_id", node.invitation_id()},
          {"contact", node.contact()}};
}

Result<CommandOutput> run_nodes(const AdminOptions& admin, const NodesOptions& options) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  // This starts a census, which updates the nodes' states.
  RETURN_IF_ERROR(client->call(wire::GetLedgerStatusRequest()));
  const auto advance = [](auto& request, const auto& item) {
    request.set_after_node_id(item.node_id());
  };
  ASSIGN_OR_RETURN(const auto nodes, client->list_items(wire::ListNodesRequest(), advance));
  const int64_t unix_time_s = std::chrono::system_clock::now().time_since_epoch() / 1s;
  Json rows = Json::array();
  for (const wire::NodeSummary& node : nodes) {
    if (passes_filters(node, options, unix_time_s)) rows.push_back(describe_node(node));
  }
  CommandOutput output = make_table_output("nodes", rows, client->get_currency());
  if (options.prints_csv) output.text = format_csv(describe_node({}), rows);
  return output;
}

}  // namespace

void add_nodes_command(CommandLine& command_line) {
  const auto [command, options] = command_line.add_command(
      "nodes", "List the registered nodes with their states, audits, earnings and contacts",
      "--absent-for 3d --csv > absent.csv", run_nodes);
  std::vector<std::string> states = {"offline", "suspended", "revoked"};
  using enum NodeState;
  for (const NodeState state : {kProbing, kSyncing, kActive, kLeaving, kUnreachable})
    states.emplace_back(get_state_name(state));
  command.add_option("--state", options.states, "Only those in one of these states")
      ->delimiter(',')
      ->check(CLI::IsMember(states));
  add_duration_option(command, "--absent-for", options.min_absence,
                      "Only those that have not answered for this long, and have not left");
  command.add_flag("--failing-audits", options.is_failing_audits,
                   "Only those that are suspended, or have failed their last three audits");
  command.add_flag("--outdated", options.is_outdated,
                   "Only those whose release is older than this program");
  add_parsed_option(command, "--older-than", options.min_release, ledger::parse_release_number,
                    "Only those whose release is older than this one")
      ->type_name("VERSION");
  add_parsed_option(command, "--account", options.payout_account, AccountId::from_text,
                    "Only those with this payout account")
      ->type_name("ACCOUNT");
  command.add_option("--contact", options.contact, "Only those whose contact contains this text");
  command.add_flag("--csv", options.prints_csv, "Print CSV, for a spreadsheet");
}

}  // namespace larkspur::ledger_app
