#pragma once

#include <memory>

#include "common/cli/options.hpp"
#include "common/cli/program.hpp"
#include "ledger/app/admin_options.hpp"

namespace larkspur::ledger_app {

// A command, and the values that its options are parsed into.
template <typename Options>
struct AddedCommand {
  CLI::App& command;
  Options& options;
};

// The command line of larkspur-ledger.
class CommandLine {
 public:
  CommandLine();

  // Adds a command, and returns it with the options that `action` will be given.
  template <typename Options>
  AddedCommand<Options> add_command(const std::string& name, const std::string& description,
                                    const std::string& example_arguments,
                                    Result<CommandOutput> (*action)(const AdminOptions&,
                                                                    const Options&),
                                    CLI::App* group = nullptr) {
    const auto options = std::make_shared<Options>();
    CLI::App& command = program_.add_command(
        group != nullptr ? *group : program_.get_root(), name, description,
        fmt::format("larkspur-ledger {} {}",
                    group != nullptr ? group->get_name() + " " + name : name, example_arguments),
        [this, action, options] { return action(admin_options_, *options); });
    return {command, *options};
  }

  // Adds a command that only has subcommands.
  CLI::App& add_group(const std::string& name, const std::string& description,
                      const std::string& example_arguments);

  int run(int argument_count, char** arguments);

 private:
  Program program_;
  AdminOptions admin_options_;
};

struct NoOptions {};

// Adds --database, which is empty if absent.
CLI::Option* add_database_option(CLI::App& command, std::string& url);
// Adds a positional argument for an account or its payment code, and verifies its checksum.
CLI::Option* add_account_argument(CLI::App& command, const std::string& name, std::string& account);
// Adds AMOUNT, which parse_amount reads once the network's currency is known.
CLI::Option* add_amount_argument(CLI::App& command, std::string& amount);
CLI::Option* add_reference_option(CLI::App& command, std::string& reference);
CLI::Option* add_absent_nodes_flag(CLI::App& command, bool& ignores_absent_nodes);
CLI::Option* add_repeated_flag(CLI::App& command, bool& is_repeated);

void add_setup_commands(CommandLine& command_line);
void add_node_commands(CommandLine& command_line);
void add_nodes_command(CommandLine& command_line);
void add_access_commands(CommandLine& command_line);
void add_replica_commands(CommandLine& command_line);
void add_deposit_commands(CommandLine& command_line);
void add_account_commands(CommandLine& command_line);
void add_payout_commands(CommandLine& command_line);
void add_report_commands(CommandLine& command_line);
void add_check_command(CommandLine& command_line);
void add_at_risk_command(CommandLine& command_line);

}  // namespace larkspur::ledger_app
