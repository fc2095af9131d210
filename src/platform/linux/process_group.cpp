#include "platform/process_group.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "system_call.hpp"

namespace larkspur::platform {

SystemResult<std::unique_ptr<ProcessGroup>> ProcessGroup::start(
    const CommandLine& command_line, const std::vector<std::string>& variables) {
  const auto id = spawn_program(command_line, {kNullDevice, STDERR_FILENO, STDERR_FILENO},
                                Session::kNew, variables);
  if (!id) return std::unexpected(id.error());
  return std::make_unique<ProcessGroup>(*id);
}

ProcessGroup::~ProcessGroup() {
  if (!poll_exit_status()) killpg(leader_id_, SIGKILL);
}

std::optional<ExitStatus> ProcessGroup::poll_exit_status() const {
  siginfo_t information{};
  waitid(P_PID, static_cast<id_t>(leader_id_), &information, WEXITED | WNOHANG | WNOWAIT);
  if (information.si_pid == 0) return std::nullopt;
  return ExitStatus{static_cast<uint32_t>(information.si_status),
                    information.si_code != CLD_EXITED};
}

}  // namespace larkspur::platform
