#include "platform/process_group.hpp"

#include <unistd.h>

#include <csignal>

#include "system_call.hpp"

namespace larkspur::platform {

SystemResult<std::unique_ptr<ProcessGroup>> ProcessGroup::start(
    const std::string& command, const std::vector<std::string>& variables) {
  const auto id =
      spawn_program({"/bin/sh", "-c", command}, {kNullDevice, STDERR_FILENO, STDERR_FILENO},
                    Session::kNew, variables);
  if (!id) return std::unexpected(id.error());
  return std::make_unique<ProcessGroup>(*id, *id);
}

ProcessGroup::~ProcessGroup() {
  if (!poll_exit_status()) killpg(static_cast<pid_t>(native_group_), SIGKILL);
}

}  // namespace larkspur::platform
