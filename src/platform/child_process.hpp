#pragma once

#include <memory>
#include <string>
#include <vector>

#include "platform/file.hpp"

namespace larkspur::platform {

// The name or path of a program, then its arguments.
using CommandLine = std::vector<std::string>;

struct ExitStatus {
  uint32_t number = 0;  // The exit code, or the signal that has ended the process.
  bool is_signal = false;
};

// Thread-safe. The process may outlive this object.
class ChildProcess {
 public:
  explicit ChildProcess(intptr_t native_value) : native_value_(native_value) {}
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  SystemResult<ExitStatus> wait_for_exit() const;
  // Sends SIGTERM, or on Windows ends the process. Has no effect after its exit.
  void request_exit() const;

 private:
  intptr_t native_value_;
};

struct PipedProcess {
  std::unique_ptr<ChildProcess> process;
  FileHandle output;
};

// Starts a program without a shell, and searches PATH for it. It shares the stdin and stderr of
// this process. On Windows a batch file is not_supported, because cmd.exe would evaluate its
// arguments.
SystemResult<PipedProcess> start_piped_process(const CommandLine& command_line);
// The same, but the program has no stdin, and its stdout is the stderr of this process.
SystemResult<std::unique_ptr<ChildProcess>> start_process(const CommandLine& command_line);

// The same for a command of the system's shell. Each of `variables` is NAME=VALUE, and is added to
// its environment.
SystemResult<std::unique_ptr<ChildProcess>> start_shell_command(
    const std::string& command, const std::vector<std::string>& variables);

using ProcessId = int;

// Starts a program in a session of its own, which appends its stdout and stderr to `log_path`.
SystemResult<ProcessId> start_daemon(const CommandLine& command_line,
                                     const std::filesystem::path& log_path);

std::filesystem::path get_executable_path();

}  // namespace larkspur::platform
