#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/cli/command_output.hpp"
#include "common/platform/server_process.hpp"

// Starts the Larkspur programs that are installed beside the running one.
namespace larkspur::devnet {

// The program's name, then its arguments.
using platform::CommandLine;

// Runs the command with --json and returns its output, or its error message.
Result<Json> run_command(CommandLine command_line);

// A background process that outlives this one. `base_path`.log has its output, and `base_path`.pid
// its pid and start time, so that a reused pid is never mistaken for it.
class Daemon {
 public:
  explicit Daemon(std::filesystem::path base_path) : base_path_(std::move(base_path)) {}

  // Has no effect if the process is running.
  Result<> start(const CommandLine& command_line) const;
  // Returns nothing unless the process is running or paused.
  std::optional<platform::ProcessId> find_pid() const;
  void send_signal(int signal_number) const;

  std::string get_log_path() const { return base_path_.string() + ".log"; }
  std::string read_last_log_line() const;

 private:
  std::string get_pid_path() const { return base_path_.string() + ".pid"; }

  std::filesystem::path base_path_;
};

}  // namespace larkspur::devnet
