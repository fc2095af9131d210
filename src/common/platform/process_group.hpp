#pragma once

#include "common/platform/child_process.hpp"

namespace larkspur::platform {

// A command of the system's shell, and its descendants.
class ProcessGroup {
 public:
  // Starts the shell, which is the leader, as start_process does. Each of `variables` is
  // NAME=VALUE, and is added to its environment.
  static SystemResult<std::unique_ptr<ProcessGroup>> start(
      const std::string& command, const std::vector<std::string>& variables);

  ProcessGroup(intptr_t native_group, intptr_t native_leader)
      : native_group_(native_group), leader_(native_leader) {}
  // Kills the whole group, unless its leader has exited.
  ~ProcessGroup();

  std::optional<ExitStatus> poll_exit_status() const { return leader_.poll_exit_status(); }

 private:
  intptr_t native_group_;  // The id of a process group, or the handle of a job object.
  ChildProcess leader_;
};

}  // namespace larkspur::platform
