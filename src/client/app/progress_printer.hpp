#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "common/core/time.hpp"

namespace larkspur::client_app {

// Writes progress lines. If the caller's thread blocks, as in a system call on a stalled disk, a
// thread of its own says so instead of leaving the user with silence.
class ProgressPrinter {
 public:
  // On a terminal each line replaces the previous one.
  ProgressPrinter(bool is_terminal, Duration stall_timeout);

  void print_line(const std::string& line);
  // `line` is printed after each `stall_timeout` that passes without a further call.
  void set_stall_line(std::string line);
  // Removes the line from a terminal, and keeps it away until the next call.
  void clear_line();

 private:
  void write_line(const std::string& line);
  void report_stalls(const std::stop_token& stop_token);

  bool is_terminal_;
  Duration stall_timeout_;

  std::mutex mutex_;
  std::condition_variable_any updated_;
  std::string stall_line_;
  bool is_updated_ = false;
  bool has_open_line_ = false;
  std::jthread thread_;
};

}  // namespace larkspur::client_app
