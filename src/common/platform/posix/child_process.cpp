#include "common/platform/child_process.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "system_call.hpp"

namespace larkspur::platform {

ChildProcess::~ChildProcess() {
  const auto id = static_cast<pid_t>(native_value_);
  if (waitpid(id, nullptr, WNOHANG) != 0) return;
  std::thread([id] {
    std::ignore = retry_transfer([&] { return waitpid(id, nullptr, 0); });
  }).detach();
}

// Only the destructor reaps the process, so that request_exit cannot reach another with its id.
SystemResult<ExitStatus> ChildProcess::wait_for_exit() const {
  siginfo_t information{};
  const auto result = retry_transfer([&] {
    return waitid(P_PID, static_cast<id_t>(native_value_), &information, WEXITED | WNOWAIT);
  });
  if (!result) return std::unexpected(result.error());
  return ExitStatus{static_cast<uint32_t>(information.si_status),
                    information.si_code != CLD_EXITED};
}

std::optional<ExitStatus> ChildProcess::poll_exit_status() const {
  siginfo_t information{};
  waitid(P_PID, static_cast<id_t>(native_value_), &information, WEXITED | WNOHANG | WNOWAIT);
  if (information.si_pid == 0) return std::nullopt;
  return wait_for_exit().value_or(ExitStatus{1});
}

void ChildProcess::request_exit() const { kill(static_cast<pid_t>(native_value_), SIGTERM); }

SystemResult<PipedProcess> start_piped_process(const CommandLine& command_line) {
  std::array<int, 2> descriptors{};
  if (pipe(descriptors.data()) != 0) return get_last_error();
  FileHandle reader(descriptors[0]);
  const FileHandle writer(descriptors[1]);
  const auto id = spawn_program(command_line, {STDIN_FILENO, get_descriptor(writer), STDERR_FILENO},
                                Session::kShared);
  if (!id) return std::unexpected(id.error());
  return PipedProcess{std::make_unique<ChildProcess>(*id), std::move(reader)};
}

SystemResult<std::unique_ptr<ChildProcess>> start_process(const CommandLine& command_line) {
  const auto id =
      spawn_program(command_line, {kNullDevice, STDERR_FILENO, STDERR_FILENO}, Session::kShared);
  if (!id) return std::unexpected(id.error());
  return std::make_unique<ChildProcess>(*id);
}

SystemResult<ProcessId> start_daemon(const CommandLine& command_line,
                                     const std::filesystem::path& log_path,
                                     const std::filesystem::path& working_directory) {
  const auto log = open_at(AT_FDCWD, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (!log) return std::unexpected(log.error());
  const int descriptor = get_descriptor(*log);
  return spawn_program(command_line, {kNullDevice, descriptor, descriptor}, Session::kNew, {},
                       working_directory);
}

}  // namespace larkspur::platform
