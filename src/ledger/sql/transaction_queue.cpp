#include "ledger/sql/transaction_queue.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"

namespace larkspur::sql {
namespace {

// PostgreSQL slows all readers down once a transaction has more than 64 subtransactions.
constexpr size_t kMaxWriteGroupSize = 32;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kCheckpointInterval = 200ms;

// Fails only if the whole transaction has failed. The result of `body` is stored in `status`.
Result<> run_under_savepoint(Connection& connection, const TransactionBody& body,
                             Result<>& status) {
  RETURN_IF_ERROR(connection.execute("SAVEPOINT job"));
  status = body(connection);
  if (!status && !connection.execute("ROLLBACK TO SAVEPOINT job")) return status;
  return connection.execute("RELEASE SAVEPOINT job");
}

}  // namespace

TransactionQueue::TransactionQueue(EventLoop& loop, std::shared_ptr<Database> database,
                                   WriteWrapper write_wrapper)
    : loop_(loop),
      database_(std::move(database)),
      write_wrapper_(std::move(write_wrapper)),
      reads_{Access::kRead, 1, kStatementTimeout, Condition(loop), {}},
      scans_{Access::kRead, 1, kScanTimeout, Condition(loop), {}},
      writes_{Access::kWrite, kMaxWriteGroupSize, kStatementTimeout, Condition(loop), {}},
      checkpoints_(loop),
      workers_(loop) {
  workers_.spawn(run_worker(writes_));
  workers_.spawn(run_worker(scans_));
  for (size_t index = 0; index < kReaderCount; ++index) workers_.spawn(run_worker(reads_));
}

Task<Result<>> TransactionQueue::run_job(Lane& lane, TransactionBody body) {
  if (lane.jobs.size() >= kMaxQueueLength &&
      std::erase_if(lane.jobs, [](const auto& job) { return job.expired(); }) == 0) {
    co_return make_busy_error("the transaction queue is full", 1s);
  }
  const auto job = std::make_shared<Job>(std::move(body), Condition(loop_), std::nullopt);
  lane.jobs.push_back(job);
  lane.job_added.notify_all();
  while (!job->status) co_await job->done.wait();

  const Result<>& status = *job->status;
  const TimePoint now = loop_.get_time();
  if (!status && status.error().code == ErrorCode::kUnavailable &&
      (!last_warning_time_ || now >= *last_warning_time_ + kWarningInterval)) {
    last_warning_time_ = now;
    spdlog::warn("a transaction failed: {}", status.error().message);
  }
  co_return status;
}

Task<> TransactionQueue::run_worker(Lane& lane) {
  while (true) {
    Jobs jobs;
    for (; !lane.jobs.empty() && jobs.size() < lane.max_group_size; lane.jobs.pop_front()) {
      if (auto job = lane.jobs.front().lock()) jobs.push_back(std::move(job));
    }
    if (jobs.empty()) {
      co_await lane.job_added.wait();
      continue;
    }
    auto statuses = co_await run_group(lane, jobs);
    if (&lane == &writes_ && database_->is_shared_file() && checkpoints_.get_task_count() == 0)
      checkpoints_.spawn(run_checkpoint());
    for (size_t index = 0; index < jobs.size(); ++index) {
      jobs[index]->status = std::move(statuses[index]);
      jobs[index]->done.notify_all();
    }
  }
}

Task<> TransactionQueue::run_checkpoint() {
  // After a failure, a later commit runs the checkpoint.
  std::ignore = co_await run_offloaded(loop_, WorkKind::kBlockingIo,
                                       std::bind_front(&Database::run_checkpoint, database_));
  // The log restarts only after a checkpoint that no commit has overlapped, which is a commit's
  // own.
  co_await sleep_for(loop_, kCheckpointInterval);
}

Task<std::vector<Result<>>> TransactionQueue::run_group(const Lane& lane, Jobs jobs) {
  auto run = [database = database_, wrapper = write_wrapper_, access = lane.access,
              timeout = lane.timeout, jobs = std::move(jobs)] {
    std::vector<Result<>> statuses(jobs.size());
    const auto run_writes = [&](Connection& connection) -> Result<> {
      for (size_t index = 0; index < jobs.size(); ++index)
        RETURN_IF_ERROR(run_under_savepoint(connection, jobs[index]->body, statuses[index]));
      return {};
    };
    const auto run_jobs = [&](Connection& connection) {
      return access == Access::kRead ? jobs.front()->body(connection)
                                     : wrapper(connection, run_writes);
    };
    const Result<> result = database->run_transaction(access, run_jobs, timeout);
    return result ? statuses : std::vector(jobs.size(), result);
  };
  return run_offloaded(loop_, WorkKind::kBlockingIo, std::move(run));
}

}  // namespace larkspur::sql
