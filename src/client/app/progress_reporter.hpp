#pragma once

#include "client/app/progress_printer.hpp"
#include "client/network_session/job.hpp"

namespace larkspur::client_app {

enum class ProgressMode { kNone, kTerminal, kLines, kJson };

// Prints the state of a command on stderr at a fixed interval. A quick command prints nothing.
class ProgressReporter {
 public:
  ProgressReporter(EventLoop& loop, ProgressMode mode);

  // `job` must exist until the next call. After null, only a stall is reported.
  void set_job(Job* job);
  // Removes the line from a terminal, so that other output can follow.
  void clear_line();
  void stop();

 private:
  void schedule_report();
  // Tells the printer what to show if the next report is late.
  void prepare_stall_line();
  std::string format_line(const ProgressSnapshot& snapshot) const;

  ProgressMode mode_;
  Job* job_ = nullptr;
  Currency currency_;
  ProgressSnapshot snapshot_;
  std::optional<ProgressPrinter> printer_;
  Timer timer_;
};

}  // namespace larkspur::client_app
