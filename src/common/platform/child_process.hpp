#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/platform/file.hpp"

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
  // Returns nothing while the process runs. It does not block.
  std::optional<ExitStatus> poll_exit_status() const;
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

using ProcessId = int;

// Starts a program in a session of its own, which appends its stdout and stderr to `log_path`. With
// an empty `working_directory` it inherits that of this process.
SystemResult<ProcessId> start_daemon(const CommandLine& command_line,
                                     const std::filesystem::path& log_path,
                                     const std::filesystem::path& working_directory = {});

std::filesystem::path get_executable_path();
// Returns the absolute path by which this program was started, with its symbolic links. Unlike
// get_executable_path, it names the new program after an upgrade.
std::filesystem::path get_invocation_path();

}  // namespace larkspur::platform
