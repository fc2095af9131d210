#include "common/platform/process_group.hpp"

#include <unistd.h>

#include <csignal>
#include <set>
#include <utility>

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

// A descendant such as timeout(1) has a process group of its own in the leader's session.
ProcessGroup::~ProcessGroup() {
  if (poll_exit_status()) return;
  std::set<pid_t> killed_groups;
  for (bool has_new_group = true; std::exchange(has_new_group, false);) {
    for (const pid_t id : list_process_ids()) {
      const pid_t group = getpgid(id);
      if (group <= 0 || getsid(id) != native_group_ || !killed_groups.insert(group).second)
        continue;
      killpg(group, SIGKILL);
      has_new_group = true;
    }
  }
  // Another mount of /proc may list no process.
  killpg(static_cast<pid_t>(native_group_), SIGKILL);
}

}  // namespace larkspur::platform
