#pragma once

#include "client/queue/job_check.hpp"

namespace larkspur::user_daemon {

// The checks that the pages have started. Each outlasts its page, and stores its result in its job.
class CheckList {
 public:
  CheckList(EventLoop& loop, Account& account, QueueStore& store)
      : account_(account), store_(store), tasks_(loop) {}

  // Does nothing if the job is being checked.
  Result<> start_check(const QueuedJob& record);
  void cancel_checks();
  bool is_busy() const { return !jobs_.empty(); }
  Json format_progress_by_job();

 private:
  Task<> run_check(Account& account, QueuedJob record);

  Account& account_;
  QueueStore& store_;
  std::map<int64_t, std::unique_ptr<Job>> jobs_;  // By the id of the queued job.
  TaskScope tasks_;
};

}  // namespace larkspur::user_daemon
