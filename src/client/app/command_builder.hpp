#pragma once

#include "client/app/runner.hpp"
#include "common/cli/program.hpp"

namespace larkspur::client_app {

inline constexpr const char* kRateLimitDescription =
    "The highest rate in each direction: 30M is 30 MiB/s, and '08:00,2M 19:00,off' a timetable";

inline constexpr const char* kTrustCacheDescription =
    "Accept a source whose file server or driver may answer from its cache";

Result<std::string> parse_nonempty_text(std::string_view text);
Result<std::string> parse_name(std::string_view text);

// Each use takes one value, so that a positional argument can follow it.
CLI::Option* add_pattern_option(CLI::App& command, const std::string& name,
                                std::vector<std::string>& patterns, const std::string& description);

// The options that the client's commands share, and how a command is registered and run with them.
// Each registered action keeps the builder alive.
class CommandBuilder : public std::enable_shared_from_this<CommandBuilder> {
 public:
  explicit CommandBuilder(Program& program) : program_(program), root_(program.get_root()) {}

  void add_global_options();
  CLI::App& get_root() { return root_; }
  AccountOptions& get_options() { return options_.account; }

  template <typename Function, typename... Arguments>
  Result<CommandOutput> run(Access access, Function function, const Arguments&... arguments) const {
    return run_command(get_command_options(), access,
                       [&](CommandContext& context) { return function(context, arguments...); });
  }
  // A player is better served by an error than by a read that stalls for long.
  Result<CommandOutput> run_server(Access access, Duration default_retry_duration,
                                   const Command& command) const;
  CommandOptions get_command_options() const;
  CLI::App& add_group(const std::string& name, const std::string& description,
                      const std::string& example_command);
  CLI::App& add_action(CLI::App& parent, const std::string& name, const std::string& description,
                       const std::string& example_arguments, Program::Action action);
  void add_spending_options(CLI::App& command);
  void add_retry_option(CLI::App& command);
  void add_transfer_options(CLI::App& command);

 private:
  Program& program_;
  CLI::App& root_;
  CommandOptions options_;
  std::string progress_ = "text";
};

}  // namespace larkspur::client_app
