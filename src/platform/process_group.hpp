#pragma once

#include <optional>

#include "platform/child_process.hpp"

namespace larkspur::platform {

// A program and its descendants. It exists on Linux alone.
class ProcessGroup {
 public:
  // Starts the leader as start_process does. Each of `variables` is NAME=VALUE.
  static SystemResult<std::unique_ptr<ProcessGroup>> start(
      const CommandLine& command_line, const std::vector<std::string>& variables);

  explicit ProcessGroup(ProcessId leader_id) : leader_id_(leader_id), leader_(leader_id) {}
  // Kills the whole group, unless its leader has exited.
  ~ProcessGroup();

  // Returns nothing while the leader runs. It does not block.
  std::optional<ExitStatus> poll_exit_status() const;

 private:
  ProcessId leader_id_;
  ChildProcess leader_;  // Reaps the leader.
};

}  // namespace larkspur::platform
