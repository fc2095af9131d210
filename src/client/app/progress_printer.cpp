#include "client/app/progress_printer.hpp"

#include <fmt/core.h>

#include <utility>

#include "common/cli/standard_error.hpp"

namespace larkspur::client_app {
namespace {

// A line that wraps cannot be redrawn, so the terminal is told to cut it at its right margin.
constexpr const char* kDisableWrap = "\x1b[?7l";
constexpr const char* kEnableWrap = "\x1b[?7h";

}  // namespace

ProgressPrinter::ProgressPrinter(bool is_terminal, Duration stall_timeout)
    : is_terminal_(is_terminal),
      stall_timeout_(stall_timeout),
      thread_([this](const std::stop_token& stop_token) { report_stalls(stop_token); }) {}

void ProgressPrinter::print_line(const std::string& line) {
  const std::scoped_lock lock(mutex_);
  write_line(line);
}

void ProgressPrinter::set_stall_line(std::string line) {
  const std::scoped_lock lock(mutex_);
  stall_line_ = std::move(line);
  is_updated_ = true;
  updated_.notify_one();
}

void ProgressPrinter::clear_line() {
  const std::scoped_lock lock(mutex_);
  if (is_terminal_) stall_line_.clear();
  if (!std::exchange(has_open_line_, false)) return;
  write_standard_error(kClearLine);
  // The caller is about to write to stdout, which may be the same terminal.
  flush_standard_error();
}

void ProgressPrinter::write_line(const std::string& line) {
  if (is_standard_error_blocked()) return;
  const std::string text =
      is_terminal_ ? fmt::format("{}{}{}{}", kClearLine, kDisableWrap, line, kEnableWrap)
                   : line + "\n";
  write_standard_error(text);
  has_open_line_ = is_terminal_;
}

void ProgressPrinter::report_stalls(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  for (;;) {
    updated_.wait_for(lock, stop_token, stall_timeout_, [this] { return is_updated_; });
    if (stop_token.stop_requested()) return;
    if (!std::exchange(is_updated_, false) && !stall_line_.empty()) write_line(stall_line_);
  }
}

}  // namespace larkspur::client_app
