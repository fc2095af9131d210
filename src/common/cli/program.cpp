#include "common/cli/program.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "common/cli/resource_exhaustion.hpp"
#include "common/cli/standard_error.hpp"
#include "common/core/hash.hpp"
#include "common/platform/process.hpp"

namespace larkspur {
namespace {

// A usage error stops the parser early, yet must be printed as JSON too.
bool has_json_flag(std::span<const char* const> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") break;
    if (argument == "--json") return true;
  }
  return false;
}

// CLI11 reads "[a,b]" as a list, "{}" as an empty one, and "++" and "%%" as separators, but each
// can be a file name. A trailing NUL, which no argument has, hides such a word from the parser.
void mask_reserved_word(std::string& word) {
  if (word.ends_with(']') || word == "{}" || word == "++" || word == "%%") word += '\0';
}

void unmask_option_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([](std::string value) {
      std::erase(value, '\0');
      return value;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) unmask_option_values(*subcommand);
}

// Returns the arguments in CLI11's reverse order, with `help COMMAND` as `COMMAND --help`.
std::vector<std::string> prepare_arguments(int argument_count, const char* const* arguments) {
  std::vector<std::string> words(arguments + 1, arguments + argument_count);
  if (!words.empty() && words.front() == "help") {
    words.erase(words.begin());
    words.emplace_back("--help");
  }
  std::ranges::for_each(words, mask_reserved_word);
  std::ranges::reverse(words);
  return words;
}

std::vector<std::string> list_subcommand_names(const CLI::App& command) {
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command.get_subcommands({})) {
    names.push_back(subcommand->get_name());
  }
  return names;
}

}  // namespace

Program::Program(const std::string& name, const std::string& description)
    : root_(description, name) {
  // Subcommands inherit these settings. On Windows, too, an argument with a leading '/' is a path.
  root_.allow_windows_style_options(false)->fallthrough()->require_subcommand(0, 1);
  root_.set_version_flag("--version", name + " " LARKSPUR_VERSION);
  root_.add_flag("--json")->description("Print one JSON object on stdout, also on failure");
  root_.add_option("--log-level", log_level_, "The least severe level that is logged on stderr")
      ->check(CLI::IsMember({"debug", "info", "warning", "error", "off"}))
      ->envname("LARKSPUR_LOG_LEVEL")
      ->capture_default_str();
}

CLI::App& Program::add_command(CLI::App& parent, const std::string& name,
                               const std::string& description, const std::string& example,
                               Action action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  set_action(command, example, std::move(action));
  return command;
}

void Program::set_action(CLI::App& command, const std::string& example, Action action) {
  command.footer("Example:\n  " + example);
  if (action) actions_[&command] = std::move(action);
}

int Program::run(int argument_count, const char* const* arguments) {
  platform::prepare_process();
  platform::emulate_default_stop_signals();
  is_json_ = has_json_flag({arguments, static_cast<size_t>(argument_count)});
  exit_on_resource_exhaustion(is_json_);
  return print_result(parse_and_run(argument_count, arguments), is_json_);
}

int Program::run(int argument_count, char** arguments,
                 const std::function<bool(std::string_view)>& is_secret) {
  // OpenSSL accepts another allocator only before its first use, which `is_secret` may be.
  exit_on_resource_exhaustion(has_json_flag({arguments, static_cast<size_t>(argument_count)}));
  const std::vector<std::string> copies(arguments, arguments + argument_count);
  std::vector<const char*> pointers;
  for (const std::string& copy : copies) {
    if (is_secret(copy)) std::fill_n(arguments[pointers.size()], copy.size(), 'x');
    pointers.push_back(copy.c_str());
  }
  return run(argument_count, pointers.data());
}

Result<CommandOutput> Program::parse_and_run(int argument_count, const char* const* arguments) {
  unmask_option_values(root_);
  try {
    root_.parse(prepare_arguments(argument_count, arguments));
  } catch (const CLI::CallForHelp&) {
    return CommandOutput{{{"help", root_.help()}}, root_.help()};
  } catch (const CLI::CallForVersion& version) {
    return CommandOutput{{{"version", LARKSPUR_VERSION}}, version.what()};
  } catch (const CLI::ParseError& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}; see --help", error.what());
  }
  configure_logging(log_level_);
  RETURN_IF_ERROR(check_sha256_available());

  const CLI::App* command = &root_;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  const auto action = actions_.find(command);
  if (action != actions_.end()) return action->second();
  return make_error(ErrorCode::kInvalidArgument, "{} requires a subcommand ({}); see --help",
                    command->get_name(), fmt::join(list_subcommand_names(*command), ", "));
}

}  // namespace larkspur
