#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "common/core/task_scope.hpp"
#include "ledger/sql/database.hpp"

namespace larkspur::sql {

// Returns a body that stores the Result of `function` in `output`.
template <typename Function, typename Output>
TransactionBody bind_output(Function function, std::shared_ptr<std::optional<Output>> output) {
  return [output = std::move(output), function = std::move(function)](Connection& connection) {
    const Output& result = output->emplace(function(connection));
    return result ? Result<>() : std::unexpected(result.error());
  };
}

// Runs transactions for the coroutines of one EventLoop, on its blocking threads. Writes that queue
// up during one commit share the next, each under its own savepoint.
//
// A body takes a Connection& and returns a Result. It may still run after its Task is cancelled, so
// it must own what it uses. A full queue answers kBusy.
class TransactionQueue {
 public:
  static constexpr size_t kMaxQueueLength = 4096;
  static constexpr size_t kReaderCount = 4;
  // The readers, and one each for writes, scans and checkpoints.
  static constexpr size_t kThreadCount = kReaderCount + 3;

  // Is the body of every write transaction. Its second argument runs the queued writes.
  using WriteWrapper = std::function<Result<>(Connection&, const TransactionBody&)>;

  TransactionQueue(EventLoop& loop, std::shared_ptr<Database> database, WriteWrapper write_wrapper);

  template <typename Body>
  auto read(Body body) {
    return run_body(reads_, std::move(body));
  }

  // For a body that reads whole tables. Scans run one at a time and never occupy a reader, because
  // one that has started outlasts its cancelled Task.
  template <typename Body>
  auto scan(Body body) {
    return run_body(scans_, std::move(body));
  }

  // Returns the result only after the commit.
  template <typename Body>
  auto write(Body body) {
    return run_body(writes_, std::move(body));
  }

 private:
  struct Job {
    TransactionBody body;
    Condition done;
    std::optional<Result<>> status;
  };
  using Jobs = std::vector<std::shared_ptr<Job>>;

  struct Lane {
    Access access;
    size_t max_group_size;
    Duration timeout;
    Condition job_added;
    std::deque<std::weak_ptr<Job>> jobs;  // A job expires when its Task is cancelled.
  };

  template <typename Body, typename Output = std::invoke_result_t<Body&, Connection&>>
  Task<Output> run_body(Lane& lane, Body body) {
    const auto output = std::make_shared<std::optional<Output>>();
    CO_RETURN_IF_ERROR(co_await run_job(lane, bind_output(std::move(body), output)));
    co_return std::move(**output);
  }

  Task<Result<>> run_job(Lane& lane, TransactionBody body);
  Task<> run_worker(Lane& lane);
  Task<> run_checkpoint();
  // Returns one status per job.
  Task<std::vector<Result<>>> run_group(const Lane& lane, Jobs jobs);

  EventLoop& loop_;
  std::shared_ptr<Database> database_;
  WriteWrapper write_wrapper_;
  Lane reads_;
  Lane scans_;
  Lane writes_;
  std::optional<TimePoint> last_warning_time_;
  TaskScope checkpoints_;
  TaskScope workers_;
};

}  // namespace larkspur::sql
