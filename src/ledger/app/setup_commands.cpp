#include <spdlog/spdlog.h>

#include "ledger/app/admin_client.hpp"
#include "ledger/app/backup.hpp"
#include "ledger/app/commands.hpp"
#include "ledger/app/server.hpp"

namespace larkspur::ledger_app {
namespace {

struct NetworkOptions {
  std::vector<std::string> ledger_endpoints;
  std::vector<std::string> bootstrap_endpoints;
  std::vector<std::string> assignments;
};

struct PublishOptions : NetworkOptions {
  bool is_forced = false;
  bool ignores_absent_nodes = false;
};

struct InitOptions : NetworkOptions {
  bool is_test_network = false;
};

struct BackupOptions {
  std::filesystem::path backup_directory;
  std::string database_url;
  bool is_update = false;
  bool moves_file = false;
  bool skips_check = false;
};

Result<std::vector<HostPort>> parse_endpoints(const std::vector<std::string>& texts) {
  std::vector<HostPort> endpoints;
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(const HostPort endpoint, HostPort::from_text(text));
    const auto address = IpAddress::from_text(endpoint.host);
    if (endpoint.port == 0 || (address && address->is_unspecified())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "endpoint {} cannot be dialled; give the public address and port", text);
    }
    endpoints.push_back(endpoint);
  }
  return endpoints;
}

Result<CommandOutput> run_init(const AdminOptions& admin, const InitOptions& options) {
  NetworkConfig network{.parameters = NetworkParameters::make_for_new_network()};
  ASSIGN_OR_RETURN(network.ledger_endpoints, parse_endpoints(options.ledger_endpoints));
  ASSIGN_OR_RETURN(network.bootstrap_endpoints, parse_endpoints(options.bootstrap_endpoints));
  if (options.is_test_network) network.parameters.failure_domain = FailureDomain::kNode;
  for (const std::string& assignment : options.assignments) {
    RETURN_IF_ERROR(network.parameters.apply_assignment(assignment));
  }
  if (const auto result = network.parameters.validate(); !result) {
    return make_error(ErrorCode::kInvalidArgument, "{}", result.error().message);
  }
  const LedgerDirectory directory(admin.directory);
  RETURN_IF_ERROR(directory.check_owner());
  ASSIGN_OR_RETURN(network, directory.create_network(std::move(network)));
  const std::string network_file = directory.get_network_file();
  return CommandOutput{
      {{"network_id", network.id.to_hex()}, {"network_file", network_file}},
      fmt::format("Created network {}.\nGive {} to every volunteer and filmmaker. Keep ledger.key "
                  "and admin.key secret.\nNext: `larkspur-ledger serve`, then `larkspur-ledger "
                  "backup`. Without ledger.key the network cannot take payments.",
                  network.id.to_hex(), network_file)};
}

Result<> check_new_endpoints(const AdminOptions& admin, const std::vector<HostPort>& endpoints) {
  constexpr Duration kProbeTimeout = 5s;
  if (endpoints.empty()) return {};
  for (const HostPort& endpoint : endpoints) {
    if (AdminClient::create({admin.directory, endpoint, kProbeTimeout})) return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "no ledger answers at any --endpoint, so uploads would stop; first start one there, with "
      "`serve --listen` for a new port, and then repeat this command with --connect. If "
      "only this host cannot reach it, add --force");
}

Result<CommandOutput> run_publish(const AdminOptions& admin, const PublishOptions& options) {
  ASSIGN_OR_RETURN(const auto endpoints, parse_endpoints(options.ledger_endpoints));
  RETURN_IF_ERROR(parse_endpoints(options.bootstrap_endpoints));
  const LedgerDirectory directory(admin.directory);
  RETURN_IF_ERROR(directory.check_owner());
  wire::PublishNetworkRequest request;
  request.set_ignores_absent_nodes(options.ignores_absent_nodes);
  for (const std::string& text : options.assignments) request.add_assignments(text);
  for (const std::string& text : options.ledger_endpoints) request.add_ledger_endpoints(text);
  for (const std::string& text : options.bootstrap_endpoints) request.add_bootstrap_endpoints(text);
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  if (!options.is_forced) RETURN_IF_ERROR(check_new_endpoints(admin, endpoints));
  ASSIGN_OR_RETURN(const auto response, client->call_long_running(request));
  ASSIGN_OR_RETURN(const NetworkConfig network, NetworkConfig::from_json(response.file()));
  RETURN_IF_ERROR(directory.write_network(network));
  const NetworkParameters& parameters = network.parameters;
  const auto format_terabyte_price = [&](Amount price) {
    constexpr int64_t kChunksPerTerabyte = 1'000'000'000'000 / kMaxChunkSize;
    return format_amount({price.value * kChunksPerTerabyte}, parameters.currency);
  };
  const std::string network_file = directory.get_network_file();
  return CommandOutput{
      {{"sequence", network.sequence},
       {"is_new", response.is_new()},
       {"network_file", network_file}},
      fmt::format("{} network file number {}. A TB costs {} to {}, before parity.\nRunning "
                  "ledgers, nodes and clients adopt it "
                  "within 10 minutes. Give {} to newcomers.",
                  response.is_new() ? "Published" : "Nothing differs from", network.sequence,
                  format_terabyte_price(parameters.price_floor),
                  format_terabyte_price(parameters.price_ceiling), network_file)};
}

Result<CommandOutput> run_serve(const AdminOptions& admin, const ServeOptions& options) {
  const LedgerDirectory directory(admin.directory);
  RETURN_IF_ERROR(directory.check_owner());
  RETURN_IF_ERROR(serve_ledger(directory, options));
  return CommandOutput();
}

Result<CommandOutput> run_backup(const AdminOptions& admin, const BackupOptions& options) {
  // Root may write a backup anywhere else.
  std::error_code error;
  const auto relative_path = std::filesystem::relative(
      std::filesystem::absolute(options.backup_directory, error), admin.directory, error);
  if (relative_path.empty() || *relative_path.begin() != "..") {
    RETURN_IF_ERROR(LedgerDirectory(admin.directory).check_owner());
  }
  const std::string path = options.backup_directory;
  if (options.is_update && !is_absent(path)) {
    ASSIGN_OR_RETURN(const int64_t entry_count,
                     update_backup(LedgerDirectory(admin.directory), options.database_url,
                                   LedgerDirectory(path)));
    return CommandOutput{{{"backup", path}, {"added_entry_count", entry_count}},
                         fmt::format("Added {} log entries to {}.", entry_count, path)};
  }
  RETURN_IF_ERROR(create_backup(LedgerDirectory(admin.directory), options.database_url,
                                options.backup_directory));
  return CommandOutput{{{"backup", path}},
                       fmt::format("Wrote {}. It holds the signing key: keep it secret.", path)};
}

Result<CommandOutput> run_restore(const AdminOptions& admin, const BackupOptions& options) {
  const LedgerDirectory directory(admin.directory);
  RETURN_IF_ERROR(directory.check_owner());
  ASSIGN_OR_RETURN(const bool is_pending,
                   restore_backup(LedgerDirectory(options.backup_directory), directory,
                                  options.database_url, options.moves_file, options.skips_check));
  return CommandOutput{{{"is_restore_pending", is_pending}},
                       "Restored. Next, with the log replicas running: `larkspur-ledger serve`, "
                       "which replays the log. "
                       "If `larkspur-ledger status` then shows is_restore_pending, run "
                       "`larkspur-ledger reconcile`."};
}

void add_network_options(CLI::App& command, NetworkOptions& options) {
  command.add_option("--endpoint", options.ledger_endpoints, "The address of each ledger process")
      ->type_name("HOST:PORT");
  command
      .add_option("--bootstrap", options.bootstrap_endpoints,
                  "The address of each node that newcomers contact first")
      ->type_name("HOST:PORT");
  std::string description =
      "A network parameter, here with its default:\n  currency (none; for example EUR)";
  const NetworkConfig network{.parameters = NetworkParameters::make_for_new_network()};
  const Json defaults = Json::parse(network.to_json())["parameters"];
  for (const auto& parameter : defaults.items()) {
    description += fmt::format("\n  {}={}", parameter.key(), format_json(parameter.value()));
  }
  command.add_option("--param", options.assignments, description)->type_name("NAME=VALUE");
}

void add_init_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "init", "Create a network: its network file and its keys",
      "--dir ledger --endpoint ledger.example.org:7300 --bootstrap node1.example.org:7400",
      run_init);
  add_network_options(command, options);
  command.get_option("--endpoint")->required();
  command.get_option("--bootstrap")->required();
  command.add_flag("--test-network", options.is_test_network,
                   "Let nodes of one subnet share a group, and lift the rate limits");
}

void add_alert_options(CLI::App& command, ServeOptions& options) {
  command
      .add_option("--alert-command", options.alert_command,
                  "A shell command that runs once when a node becomes absent, fails its audits or "
                  "is outdated. It gets the variables LARKSPUR_ALERT_EVENT, _NODE_ID, _CONTACT, "
                  "_MESSAGE, _VERSION, _LAST_SEEN, _PAYOUT_ACCOUNT and _ID")
      ->type_name("COMMAND")
      ->envname("LARKSPUR_ALERT_COMMAND");
  add_duration_option(command, "--alert-after", options.alerts.min_absence,
                      "How long a node must be offline to count as absent (default: 18h)");
  add_parsed_option(command, "--alert-older-than", options.alerts.min_release,
                    ledger::parse_release_number,
                    "The oldest release that is not outdated (default: that of this program)")
      ->type_name("VERSION");
  add_duration_option(command, "--alert-timeout", options.alerts.delivery_timeout,
                      "When to kill the command, which then runs again later (default: 60s)");
}

void add_serve_command(CommandLine& command_line) {
  auto [command, options] =
      command_line.add_command("serve", "Run a ledger process until SIGINT or SIGTERM",
                               "--dir ledger --listen [::]:7300", run_serve);
  add_endpoint_option(command, "--listen", options.listen_endpoint,
                      "The local address (default: all, on the port of the first endpoint)");
  add_database_option(command, options.database_url);
  add_duration_option(command, "--audit-interval", options.audit_interval,
                      "The time between audit samples (default: 8 per node and epoch, at most 3 "
                      "a second)");
  add_duration_option(command, "--suspend-after", options.suspension_grace_period,
                      "How long a node may leave chunks unproved (default: 48h)");
  command
      .add_option("--replica", options.initial_replicas,
                  "The nodes to ask for the log, which become its first replicas if there is none "
                  "(default: the bootstrap nodes)")
      ->type_name("HOST:PORT");
  command.add_flag(
      "--standby", options.is_standby,
      "Follow the log into this process's database, and take over if the writer stops");
  add_alert_options(command, options);
}

void add_backup_options(AddedCommand<BackupOptions> added) {
  auto [command, options] = added;
  command.add_option("BACKUP", options.backup_directory, "The backup's directory")
      ->type_name("DIR")
      ->required();
  add_database_option(command, options.database_url);
}

}  // namespace

void add_setup_commands(CommandLine& command_line) {
  add_init_command(command_line);
  add_serve_command(command_line);
  const auto publish = command_line.add_command(
      "publish", "Sign a changed network file, which all running programs adopt",
      "--param price_floor=200 price_ceiling=2000", run_publish);
  add_network_options(publish.command, publish.options);
  publish.command.add_flag("--force", publish.options.is_forced,
                           "Publish an --endpoint that this host cannot reach");
  add_absent_nodes_flag(publish.command, publish.options.ignores_absent_nodes);
  const auto backup =
      command_line.add_command("backup", "Copy the database and the keys, while the ledger runs",
                               "/mnt/backups/2027-01-31 --dir ledger", run_backup);
  add_backup_options(backup);
  backup.command.add_flag("--update", backup.options.is_update,
                          "If the backup exists, add the changes since it was written");
  const auto restore =
      command_line.add_command("restore", "Copy a backup into --dir and an empty database",
                               "/mnt/backups/2027-01-31 --dir ledger", run_restore);
  add_backup_options(restore);
  restore.command.add_flag("--move", restore.options.moves_file,
                           "Take the backup's database file at once, instead of copying it");
  restore.command.add_flag("--skip-check", restore.options.skips_check,
                           "Do not verify the backup: it is damaged, or too large to wait for");
}

}  // namespace larkspur::ledger_app
