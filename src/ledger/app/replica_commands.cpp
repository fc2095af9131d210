#include <spdlog/spdlog.h>

#include "common/core/unicode.hpp"
#include "ledger/app/admin_client.hpp"
#include "ledger/app/commands.hpp"
#include "ledger/app/formatting.hpp"

namespace larkspur::ledger_app {
namespace {

struct ReplicaOptions {
  std::string name;
  std::vector<std::string> addresses;
};

CommandOutput describe_log(const wire::LogStatus& log) {
  Json rows = Json::array();
  const auto add_row = [&](const wire::ReplicaSummary& item, const char* state) {
    rows.push_back({{"address", item.address()},
                    {"state", state},
                    {"last_index", item.last_index()},
                    {"key", encode_hex(item.key())},
                    {"error", item.error()}});
  };
  for (const wire::ReplicaSummary& item : log.replicas()) {
    const char* const reachable_state = item.is_admitted() ? "current" : "catching_up";
    add_row(item, item.is_reachable() ? reachable_state : "unreachable");
  }
  for (const wire::ReplicaSummary& item : log.spare_hosts())
    add_row(item, item.is_reachable() ? "spare" : "absent");
  CommandOutput output = make_table_output("replicas", rows);
  output.json["state"] = log.state();
  output.json["term"] = log.term();
  output.json["commit_index"] = log.commit_index();
  output.text = fmt::format("Log state: {}, term {}, commit index {}\n{}", log.state(), log.term(),
                            log.commit_index(), output.text);
  if (log.replicas_size() == 1 || log.replicas_size() == 2)
    spdlog::warn("uploads stop if one replica fails; add more with `larkspur-ledger replica add`");
  return output;
}

Result<CommandOutput> change_replicas(const AdminOptions& admin,
                                      const wire::ChangeReplicasRequest& request) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  ASSIGN_OR_RETURN(const auto response, client->call_long_running(request));
  return describe_log(response.log());
}

Result<CommandOutput> run_list(const AdminOptions& admin, const NoOptions& /*options*/) {
  ASSIGN_OR_RETURN(const auto response, call_ledger(admin, wire::ListReplicasRequest()));
  return describe_log(response.log());
}

Result<CommandOutput> run_add(const AdminOptions& admin, const ReplicaOptions& options) {
  ASSIGN_OR_RETURN(const HostPort address, HostPort::from_text(options.name));
  wire::ChangeReplicasRequest request;
  request.set_added_address(address.to_text());
  return change_replicas(admin, request);
}

Result<CommandOutput> run_remove(const AdminOptions& admin, const ReplicaOptions& options) {
  wire::ChangeReplicasRequest request;
  if (const auto key = PublicKey::from_hex(clean_pasted_token(options.name))) {
    request.set_removed_replica(key->to_hex());
  } else {
    ASSIGN_OR_RETURN(const HostPort address, HostPort::from_text(options.name));
    request.set_removed_replica(address.to_text());
  }
  return change_replicas(admin, request);
}

Result<CommandOutput> run_force(const AdminOptions& admin, const ReplicaOptions& options) {
  wire::ChangeReplicasRequest request;
  for (const std::string& address : options.addresses) {
    RETURN_IF_ERROR(HostPort::from_text(address));
    request.add_forced_addresses(address);
  }
  ASSIGN_OR_RETURN(CommandOutput output, change_replicas(admin, request));
  spdlog::warn("this counts as a restore: payouts are frozen until `larkspur-ledger reconcile`");
  return output;
}

}  // namespace

void add_replica_commands(CommandLine& command_line) {
  CLI::App& group = command_line.add_group(
      "replica", "List or change the nodes that store the ledger's log", "list");
  command_line.add_command("list", "Show the log's state and each listed host", "--json", run_list,
                           &group);
  const auto addition =
      command_line.add_command("add", "List a node, and make it a replica unless there are seven",
                               "node4.example.org:7400", run_add, &group);
  addition.command.add_option("NODE", addition.options.name, "Its HOST:PORT")->required();
  const auto removal =
      command_line.add_command("remove", "Stop using a node as a replica or a spare host",
                               "node1.example.org:7400", run_remove, &group);
  removal.command.add_option("REPLICA", removal.options.name, "Its HOST:PORT or its key")
      ->required();
  const auto force = command_line.add_command(
      "force", "Replace all replicas after a majority of them is lost for good",
      "node1.example.org:7400 node6.example.org:7400 node7.example.org:7400", run_force, &group);
  force.command
      .add_option("NODE", force.options.addresses, "The HOST:PORT of each replica of the new set")
      ->required();
}

}  // namespace larkspur::ledger_app
