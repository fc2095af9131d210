#include "apps/devnet/process.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

#include "core/bytes.hpp"
#include "core/file.hpp"
#include "core/scope_exit.hpp"

namespace larkspur::devnet {
namespace {

// A daemon gets its own session, and `output` as its stderr too.
Result<pid_t> spawn_program(CommandLine command_line, const File& output, bool is_daemon) {
  command_line.front() =
      std::filesystem::read_symlink("/proc/self/exe").parent_path() / command_line.front();
  std::vector<char*> arguments;
  for (std::string& argument : command_line) arguments.push_back(argument.data());
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const ScopeExit destroy([&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  });
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, output.get_descriptor(), STDOUT_FILENO);
  if (is_daemon) {
    posix_spawn_file_actions_adddup2(&actions, output.get_descriptor(), STDERR_FILENO);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);

  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, arguments.front(), &actions, &attributes, arguments.data(), environ);
  if (error_number == 0) return pid;
  return make_system_error(error_number, fmt::format("cannot start '{}'", command_line.front()));
}

// Returns "<pid> <start time>", or nothing once all threads have exited and closed their files.
std::optional<std::string> describe_process(pid_t pid) {
  const auto status = read_file(fmt::format("/proc/{}/stat", pid), 4 * kKiB);
  if (!status) return std::nullopt;
  // The fields after the parenthesized name start with number 3 of proc(5).
  constexpr size_t kState = 0;
  constexpr size_t kThreadCount = 17;
  constexpr size_t kStartTime = 19;
  std::istringstream stream(status->substr(status->rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTime || (fields[kState] == "Z" && fields[kThreadCount] == "1")) {
    return std::nullopt;
  }
  return fmt::format("{} {}", pid, fields[kStartTime]);
}

}  // namespace

Result<Json> run_command(CommandLine command_line) {
  command_line.emplace_back("--json");
  const File output(memfd_create("output", MFD_CLOEXEC), "output");
  ASSIGN_OR_RETURN(const pid_t pid, spawn_program(command_line, output, false));
  int status = 0;
  waitpid(pid, &status, 0);
  ASSIGN_OR_RETURN(const std::string text,
                   read_file(fmt::format("/proc/self/fd/{}", output.get_descriptor()), kMiB));
  Json json = Json::parse(text, nullptr, false);
  if (status == 0 && json.is_object()) return json;
  return make_error(ErrorCode::kInternal, "{} {} failed: {}", command_line[0], command_line[1],
                    json.is_object() ? json.value("/error/message"_json_pointer, text) : text);
}

Result<> Daemon::start(const CommandLine& command_line) const {
  if (find_pid()) return {};
  ASSIGN_OR_RETURN(const File log, File::open(get_log_path(), O_WRONLY | O_CREAT | O_APPEND));
  ASSIGN_OR_RETURN(const pid_t pid, spawn_program(command_line, log, true));
  return write_file(get_pid_path(), describe_process(pid).value_or(""), Overwrite::kYes);
}

std::optional<pid_t> Daemon::find_pid() const {
  const std::string description = read_file(get_pid_path(), kKiB).value_or("");
  pid_t pid = 0;
  std::istringstream(description) >> pid;
  return describe_process(pid) == description ? std::optional(pid) : std::nullopt;
}

void Daemon::send_signal(int signal_number) const {
  if (const auto pid = find_pid()) kill(*pid, signal_number);
}

std::string Daemon::read_last_log_line() const {
  std::ifstream log(get_log_path());
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line;
}

}  // namespace larkspur::devnet
