#pragma once

#include "client/queue/job_run.hpp"
#include "client/source_upload/job_charges.hpp"
#include "common/core/backoff.hpp"

namespace larkspur {

// Runs the jobs of a QueueStore. One job sends at a time, in their order. Local copies start at
// once, and one job's end overlaps the next one's start. See docs/design/daemon.md.
class UploadQueue {
 public:
  // At most one may exist for a home. The arguments must outlive it.
  UploadQueue(
      EventLoop& loop, Account& account, QueueStore& store,
      JobDecorator decorate = [](Job&, Task<Result<>> task) { return task; });

  // Cancelling it is as safe as a crash. After request_stop it returns once the store has what each
  // job has paid.
  Task<> run_jobs();
  void request_stop();
  // Returns whether a job is running.
  bool is_busy() const { return is_busy_; }

 private:
  struct Retry {
    Backoff backoff{1s, 10s};
    TimePoint time{};
  };

  // Writes the runs' records, and returns the runnable jobs.
  Task<Result<std::vector<QueuedJob>>> synchronize_store();
  // Adds to the jobs' costs what an earlier process has paid, but not reported.
  Task<> start_settlements(TaskScope& settlements);
  Task<> settle_payments(std::unique_ptr<Job> job, std::vector<JobPayment> payments);
  Task<Result<>> store_charges(Job& job);
  // Adds to the cost of a job without a run the payments that the ledger has answered since.
  Task<> store_late_charges();
  void finish_run(int64_t id);
  bool can_copy(const QueuedJob& job) const;
  void start_run_if_due(const QueuedJob& job);
  void schedule_runs();
  // Returns kEnded for a stalled run, which holds up no other.
  JobRun::Stage get_blocking_stage(const JobRun& run) const;
  size_t count_runs(JobRun::Stage stage) const;
  void request_step();

  EventLoop& loop_;
  JobRun::Context context_;
  std::vector<QueuedJob> runnable_jobs_;  // As last read from the store.
  std::map<int64_t, Retry> retries_;
  std::map<int64_t, JobFunds> funds_;
  std::map<int64_t, std::string>
      unanswered_teams_;  // Of the ended runs with pending payments, by job.
  bool is_busy_ = false;
  bool is_stopping_ = false;
  bool is_step_requested_ = false;
  Condition step_requested_{loop_};
  std::map<int64_t, JobRun> runs_;
};

// Returns once the running UploadQueue of `store` has applied all earlier changes, so that a paused
// or cancelled job starts no further payment. Fails with kTimeout if that takes a few seconds.
Task<Result<>> wait_for_queue(EventLoop& loop, QueueStore& store);

}  // namespace larkspur
