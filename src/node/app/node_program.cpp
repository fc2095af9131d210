#include "node/app/node_program.hpp"

#include "common/cli/options.hpp"
#include "common/cli/program.hpp"
#include "node/app/config_file.hpp"
#include "node/app/doctor.hpp"
#include "node/app/init_command.hpp"
#include "node/app/operator_commands.hpp"

namespace larkspur::node_app {
namespace {

// Returns an action that passes the merged settings to `command`.
template <typename Command>
Program::Action bind_config(const SettingSources& sources, Command command) {
  return [&sources, command]() -> Result<CommandOutput> {
    ASSIGN_OR_RETURN(const NodeConfig config, load_config(sources));
    return command(config);
  };
}

void add_setting_options(CLI::App& root, SettingSources& sources) {
  root.add_option("--config", sources.config_file,
                  fmt::format("A TOML file with these options as keys; {} is read if neither this "
                              "nor --data-dir is given",
                              kSystemConfigFile))
      ->type_name("FILE")
      ->envname("LARKSPUR_NODE_CONFIG");
  for (const Setting& setting : list_settings()) {
    const auto assign = [&](const std::string& value) { sources.flags[setting.key] = value; };
    root.add_option_function<std::string>(setting.get_flag(), assign, setting.description)
        ->type_name(setting.type_name);
  }
}

}  // namespace

int run_node_program(int argument_count, char** arguments, const ProgramExtension& extension) {
  Program program("larkspur-node",
                  "Stores footage for a Larkspur network and earns for holding it");
  CLI::App& root = program.get_root();
  SettingSources sources;
  add_setting_options(root, sources);
  if (extension.add_options) extension.add_options(root);

  program.set_action(root,
                     "larkspur-node --data-dir /srv/larkspur --network network.json --capacity 2T "
                     "--invite TOKEN --payout-account ACCOUNT",
                     bind_config(sources, [&](const NodeConfig& config) -> Result<CommandOutput> {
                       RETURN_IF_ERROR(run_node(config, extension.decorate_transport));
                       return CommandOutput{};
                     }));
  program.add_command(root, "init", "Register a new node and write its configuration file",
                      "larkspur-node init --config node.toml --data-dir /srv/larkspur --network "
                      "network.json --capacity 2T --invite TOKEN --payout-account ACCOUNT",
                      [&] { return initialize_node(sources); });
  program.add_command(root, "config", "Print the settings as a commented TOML file",
                      "larkspur-node config --data-dir /srv/larkspur --capacity 2T",
                      [&]() -> Result<CommandOutput> {
                        ASSIGN_OR_RETURN(const SettingValues values, merge_settings(sources));
                        RETURN_IF_ERROR(parse_config(values));
                        return CommandOutput{values, format_config_file(values)};
                      });
  program.add_command(root, "status", "Show the running node's state, stored data and earnings",
                      "larkspur-node status --data-dir /srv/larkspur",
                      bind_config(sources, show_status));
  program.add_command(root, "doctor", "Check that the node can earn, and say what to do if not",
                      "larkspur-node doctor --data-dir /srv/larkspur",
                      bind_config(sources, diagnose_node));

  LeaveOptions leave_options;
  CLI::App& leave = program.add_command(
      root, "leave", "Hand off all chunks, and return when it is safe to switch the node off",
      "larkspur-node leave --data-dir /srv/larkspur",
      bind_config(sources,
                  [&](const NodeConfig& config) { return leave_network(config, leave_options); }));
  leave.add_flag("--cancel", leave_options.is_cancellation, "Stop leaving and take part again");
  leave.add_flag("--ignore-damaged", leave_options.ignores_damage,
                 "Wait only for the intact chunks, although a damaged one may be a last copy");
  add_duration_option(leave, "--timeout", leave_options.timeout,
                      "Stop waiting after this time; the node continues to leave");
  bool is_token_next = false;
  return program.run(argument_count, arguments, [&](std::string_view argument) {
    return std::exchange(is_token_next, argument == "--invite") ||
           argument.starts_with("--invite=");
  });
}

}  // namespace larkspur::node_app
