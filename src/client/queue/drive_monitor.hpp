#pragma once

#include "client/network_session/job.hpp"
#include "client/queue/queued_job.hpp"

namespace larkspur {

// Notices that a drive of a job no longer answers, as a share whose server is gone. The calls on it
// can be neither ended nor given a timeout.
class DriveMonitor {
 public:
  DriveMonitor(Job& job, const QueuedJob& record);

  // Returns once each drive has answered.
  Task<Result<>> wait_for_drives(bool includes_source = true);
  // Repeats that while the job makes no progress, unless `is_idle`. Runs until it is cancelled.
  Task<> run_checks(std::function<bool()> is_idle);
  // Is set while one of those calls is overdue.
  const std::optional<Error>& get_stall_reason() const { return stall_reason_; }

 private:
  Job& job_;
  std::vector<std::string> paths_;  // The source is first.
  std::optional<Error> stall_reason_;
};

}  // namespace larkspur
