#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <string>

#include "common/cli/command_output.hpp"

namespace larkspur {

// A command line with the conventions of all three programs: --json, --log-level and --version,
// logs on stderr, and the exit statuses of get_exit_status. An option of a parent command is also
// accepted after its subcommands.
class Program {
 public:
  // Runs after the whole command line is parsed.
  using Action = std::function<Result<CommandOutput>()>;

  Program(const std::string& name, const std::string& description);

  CLI::App& get_root() { return root_; }
  bool is_json() const { return is_json_; }

  // Adds a subcommand of `parent`. `example` is a whole command line, for --help.
  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                        const std::string& example, Action action);
  // Sets what `command` does without a subcommand. A command without an action requires one.
  void set_action(CLI::App& command, const std::string& example, Action action);

  // Parses the command line, runs the action, prints its result and returns the exit status.
  int run(int argument_count, const char* const* arguments);
  // The same, but first overwrites each argument that `is_secret`, because every user of the
  // computer can read the command line of a process.
  int run(int argument_count, char** arguments,
          const std::function<bool(std::string_view)>& is_secret);

 private:
  Result<CommandOutput> parse_and_run(int argument_count, const char* const* arguments);

  CLI::App root_;
  std::map<const CLI::App*, Action> actions_;
  std::string log_level_ = "info";
  bool is_json_ = false;
};

}  // namespace larkspur
