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

}  // namespace larkspur::platform
