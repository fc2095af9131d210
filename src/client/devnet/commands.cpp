#include "client/devnet/commands.hpp"

#include "client/devnet/devnet.hpp"
#include "common/cli/options.hpp"

namespace larkspur::devnet {
namespace {

struct Options {
  std::string directory;
  std::optional<int64_t> node_count;
  int64_t standby_count = 0;
  std::vector<std::string> assignments;
  uint64_t capacity_bytes = 1024 * kGiB;
  Duration timeout = 5min;
  std::string home;
  int64_t balance = kDefaultBalance;
};

CommandOutput describe_network(const Devnet& devnet) {
  CommandOutput output{devnet.get_status()};
  const auto describe_pid = [](const Json& pid) { return pid.is_null() ? "-" : pid.dump(); };
  const auto add_row = [&](const auto&... cells) {
    output.text += fmt::format(fmt::runtime("{:<7} {:<8} {:<13} {:<22} {}\n"), cells...);
  };
  add_row("NODE", "PID", "STATE", "ENDPOINT", "DASHBOARD");
  for (const Json& node : output.json["nodes"]) {
    add_row(node["index"].dump(), describe_pid(node["pid"]), node["state"].get<std::string>(),
            node["endpoint"].get<std::string>(), node["status_url"].get<std::string>());
  }
  const auto add_ledger_row = [&](const char* name, const Json& ledger) {
    add_row(name, describe_pid(ledger["pid"]), ledger["pid"].is_null() ? "down" : "running",
            ledger["endpoint"].get<std::string>(), "-");
  };
  add_ledger_row("ledger", output.json["ledger"]);
  for (const Json& standby : output.json["standby_ledgers"]) add_ledger_row("standby", standby);
  output.text +=
      fmt::format("Funded client: larkspur --home {}", devnet.get_client_home().string());
  return output;
}

Result<CommandOutput> run_up(const Options& options) {
  constexpr int64_t kDefaultNodeCount = 10;
  if (options.node_count &&
      (*options.node_count < kMinNodeCount || *options.node_count > kMaxNodeCount)) {
    return make_error(ErrorCode::kInvalidArgument, "--nodes is {}, expected {} to {}",
                      *options.node_count, kMinNodeCount, kMaxNodeCount);
  }
  if (options.standby_count < 0 || options.standby_count > kMaxStandbyCount) {
    return make_error(ErrorCode::kInvalidArgument, "--standby-ledgers is {}, expected 0 to {}",
                      options.standby_count, kMaxStandbyCount);
  }
  ASSIGN_OR_RETURN(Devnet devnet, Devnet::open_or_create(options.directory, options.assignments,
                                                         options.standby_count));
  const int64_t node_count =
      options.node_count.value_or(devnet.get_node_count() > 0 ? 0 : kDefaultNodeCount);
  RETURN_IF_ERROR(devnet.start_processes(node_count, options.capacity_bytes, options.timeout));
  return describe_network(devnet);
}

Result<CommandOutput> run_add(const Options& options) {
  ASSIGN_OR_RETURN(Devnet devnet, Devnet::open(options.directory));
  RETURN_IF_ERROR(devnet.add_nodes(*options.node_count, options.capacity_bytes, options.timeout));
  return describe_network(devnet);
}

Result<CommandOutput> run_client(const Options& options) {
  ASSIGN_OR_RETURN(const Devnet devnet, Devnet::open(options.directory));
  ASSIGN_OR_RETURN(const std::string account, devnet.create_client(options.home, options.balance));
  return CommandOutput{{{"account", account}, {"home", options.home}},
                       fmt::format("Created account {} in {}", account, options.home)};
}

Result<CommandOutput> run_status(const Options& options) {
  ASSIGN_OR_RETURN(const Devnet devnet, Devnet::open(options.directory));
  return describe_network(devnet);
}

Result<CommandOutput> run_down(const Options& options) {
  ASSIGN_OR_RETURN(const Devnet devnet, Devnet::open(options.directory));
  RETURN_IF_ERROR(devnet.stop_processes());
  return CommandOutput{devnet.get_status(),
                       fmt::format("Stopped. The data stays in {}", options.directory)};
}

}  // namespace

void add_commands(Program& program) {
  const auto options = std::make_shared<Options>();
  CLI::App& parent =
      program.add_command(program.get_root(), "devnet", "Run a development network on this machine",
                          "larkspur devnet up --dir net --nodes 10", {});
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const std::string& arguments, auto run) -> CLI::App& {
    CLI::App& command = program.add_command(
        parent, name, description, fmt::format("larkspur devnet {} --dir net{}", name, arguments),
        [options, run] { return run(*options); });
    command.add_option("--dir", options->directory, "The network's directory")
        ->type_name("DIR")
        ->required();
    return command;
  };
  const auto add_node_options = [&](CLI::App& command, const std::string& description) {
    add_size_option(command, "--capacity", options->capacity_bytes,
                    "The capacity of each new node (default 1T)");
    add_duration_option(command, "--timeout", options->timeout,
                        "How long to wait until the nodes are active (default 5m)");
    return add_integer_option(command, "--nodes", options->node_count, description);
  };

  CLI::App& up = add_command(
      "up", "Start the ledger and the nodes that are down, and wait until all are active",
      " --nodes 10 --param standby_count=0", run_up);
  add_node_options(up, "The least number of nodes (default 10 for a new network)");
  add_integer_option(up, "--standby-ledgers", options->standby_count,
                     "The least number of ledgers that follow the first one, and can replace it");
  up.add_option("--param", options->assignments, "Set a parameter of a new network; repeatable")
      ->type_name("NAME=VALUE");
  add_node_options(add_command("add", "Start more nodes", " --nodes 5", run_add),
                   "The number of new nodes")
      ->required();
  CLI::App& client =
      add_command("client", "Create another funded client", " --home editor", run_client);
  client.add_option("--home", options->home, "The new client's home directory")
      ->type_name("DIR")
      ->required();
  add_integer_option(client, "--balance", options->balance,
                     fmt::format("The amount to deposit (default {})", kDefaultBalance));
  add_command("status", "List the processes and their states", "", run_status);
  add_command("down", "Stop the processes and keep the data", "", run_down);
}

}  // namespace larkspur::devnet
