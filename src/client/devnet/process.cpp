#include "client/devnet/process.hpp"

#include <fstream>
#include <sstream>

#include "common/core/bytes.hpp"
#include "common/core/file.hpp"

namespace larkspur::devnet {
namespace {

CommandLine resolve_program(CommandLine command_line) {
  command_line.front() = platform::get_executable_path().parent_path() / command_line.front();
  return command_line;
}

// Returns "<pid> <start time>", or nothing once all threads have exited and closed their files.
std::optional<std::string> describe_process(platform::ProcessId pid) {
  const std::optional<std::string> start_time = platform::get_start_time(pid);
  if (!start_time) return std::nullopt;
  return fmt::format("{} {}", pid, *start_time);
}

}  // namespace

Result<Json> run_command(CommandLine command_line) {
  command_line.emplace_back("--json");
  ASSIGN_OR_RETURN(const platform::ProgramOutput output,
                   describe_failure(platform::run_program(resolve_program(command_line)), "start",
                                    command_line.front()));
  const std::string& text = output.standard_output;
  Json json = Json::parse(text, nullptr, false);
  if (output.has_succeeded && json.is_object()) return json;
  return make_error(ErrorCode::kInternal, "{} {} failed: {}", command_line[0], command_line[1],
                    json.is_object() ? json.value("/error/message"_json_pointer, text) : text);
}

Result<> Daemon::start(const CommandLine& command_line) const {
  if (find_pid()) return {};
  ASSIGN_OR_RETURN(
      const platform::ProcessId pid,
      describe_failure(platform::start_daemon(resolve_program(command_line), get_log_path()),
                       "start", command_line.front()));
  return write_file(get_pid_path(), describe_process(pid).value_or(""), Overwrite::kYes);
}

std::optional<platform::ProcessId> Daemon::find_pid() const {
  const std::string description = read_file(get_pid_path(), kKiB).value_or("");
  platform::ProcessId pid = 0;
  std::istringstream(description) >> pid;
  return describe_process(pid) == description ? std::optional(pid) : std::nullopt;
}

void Daemon::send_signal(int signal_number) const {
  if (const auto pid = find_pid()) platform::send_signal(*pid, signal_number);
}

std::string Daemon::read_last_log_line() const {
  std::ifstream log(get_log_path());
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line;
}

}  // namespace larkspur::devnet
