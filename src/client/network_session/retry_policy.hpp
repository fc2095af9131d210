#pragma once

#include <map>
#include <memory>
#include <optional>

#include "client/chunk_transfer/types.hpp"
#include "client/network_session/running_clock.hpp"
#include "common/core/payload.hpp"
#include "common/core/random.hpp"
#include "common/core/result.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur {

// Repeats operations that fail temporarily, until those of one kind have failed for
// `retry_duration` without a success. A success of another kind is no progress for them, and a new
// call does not restart the duration. Time in which the computer sleeps or the process is stopped
// does not count.
class RetryPolicy {
 public:
  // These apply without --retry-for, but only after a first success: a command that cannot start,
  // as with a wrong network file, says so at once.
  static constexpr Duration kDefaultDuration = 5min;
  static constexpr Duration kMaxOfflineDuration = 12h;

  // Returns whether neither the ledger nor any node answers.
  using OfflineProbe = std::function<Task<bool>()>;

  // kQuery is any other question to the nodes, such as a probe or a price estimate.
  enum class Operation { kLedgerCall, kSave, kFetch, kQuery };

  // The calls whose successes count as progress for each other.
  struct ProgressScope {
    Duration failure_duration{};  // For which any of them has been failing since the last success.
    Duration update_time{};
    // False if a call also ends after its own timeout, whatever the others achieve.
    bool shares_progress = true;
  };
  using SharedScope = std::shared_ptr<ProgressScope>;

  // With `has_independent_requests`, as in a server, get_scope returns a new scope each time.
  RetryPolicy(EventLoop& loop, Random& random, std::optional<Duration> retry_duration,
              bool has_independent_requests = false)
      : loop_(loop),
        random_(random),
        clock_(loop),
        retry_duration_(retry_duration),
        has_independent_requests_(has_independent_requests),
        monitor_(loop) {}

  // From now on, kDefaultDuration restarts for as long as `is_offline` holds, within
  // kMaxOfflineDuration.
  void enable_offline_wait(OfflineProbe is_offline);

  SharedScope get_scope(Operation operation);

  // `start_attempt` returns a Task of a Result. An error with `final_code` is never retried,
  // and none once `has_expired` holds.
  template <typename Attempt>
  std::invoke_result_t<Attempt> run_with_retries(SharedScope scope, Attempt start_attempt,
                                                 std::optional<ErrorCode> final_code = {},
                                                 std::function<bool()> has_expired = {}) {
    const Duration start_time = clock_.read_elapsed_time();
    ProgressScope own_scope;
    while (true) {
      auto result = co_await start_attempt();
      if (result) {
        record_success();
        *scope = {Duration(), *last_success_time_, scope->shares_progress};
        co_return result;
      }
      if (is_temporary(result.error().code)) record_failure(*scope, start_time);
      if (!scope->shares_progress) record_failure(own_scope, start_time);
      if (result.error().code == final_code || (has_expired && has_expired()) ||
          !should_retry(result.error(), *scope) || !has_remaining_time(own_scope)) {
        co_return result;
      }
      delay_reason_ = result.error();
      co_await sleep_for(loop_, random_.add_jitter(kRetryDelay));
    }
  }
  // The same for an Operation::kQuery.
  template <typename Attempt>
  std::invoke_result_t<Attempt> run_with_retries(Attempt start_attempt,
                                                 std::optional<ErrorCode> final_code = {}) {
    return run_with_retries(get_scope(Operation::kQuery), std::move(start_attempt), final_code);
  }

  // Each duration starts with the first failure of the one fetch, whatever others achieve.
  struct FetchLimits {
    // From then on, each attempt that finds no copy calls `on_overdue`. One that finds a busy
    // node does so only later.
    Duration overdue_delay;
    std::function<void()> on_overdue;
    std::optional<Duration> timeout;
  };
  Task<Result<Payload>> run_fetch(std::function<Task<Result<Payload>>(RetryFilter)> fetch_chunk,
                                  FetchLimits limits);

  // Returns whether saves or queries have failed for twice the duration, so that work which was
  // started after the first timeout has had no success either.
  bool is_exhausted() const;

  // Says that its holders have lacked one chunk for `duration`. After a whole `retry_duration`, the
  // job waits for no other such chunk, whatever succeeds in between.
  void record_absent_chunk(Duration duration);
  bool has_lost_chunk() const { return has_lost_chunk_; }
  // The RetryFilter that applies this.
  bool may_retry_fetch(const Error& error) const { return !has_lost_chunk_ || !error.is_answer; }

  // How long the job has waited for the replication of chunks that then still had too few copies.
  Duration get_failed_replication_wait() const { return failed_replication_wait_; }
  void raise_failed_replication_wait(Duration duration) {
    failed_replication_wait_ = std::max(failed_replication_wait_, duration);
  }

  // Counts an answer from outside run_with_retries, which is no progress of any scope.
  void record_success();

  // Returns the error that is being retried, if nothing has succeeded since.
  const std::optional<Error>& get_delay_reason() const { return delay_reason_; }
  // Returns the announcement of the delay while the computer is offline.
  std::optional<Error> get_offline_reason() const;

 private:
  static constexpr Duration kRetryDelay = 2s;

  // Adds the time since `start_time` to the failure duration of `scope`, unless it has that
  // already.
  void record_failure(ProgressScope& scope, Duration start_time);
  // Returns whether `scope` may fail for another kRetryDelay.
  bool has_remaining_time(const ProgressScope& scope);
  bool should_retry(const Error& error, const ProgressScope& scope);
  Task<> monitor_connectivity(OfflineProbe is_offline);

  EventLoop& loop_;
  Random& random_;
  RunningClock clock_;
  std::optional<Duration> retry_duration_;
  bool has_independent_requests_;
  std::map<Operation, SharedScope> scopes_;
  std::optional<Duration> last_success_time_;
  Duration last_offline_time_{};
  bool is_offline_ = false;
  bool has_lost_chunk_ = false;
  Duration failed_replication_wait_{};
  std::optional<Error> delay_reason_;
  TaskScope monitor_;
};

}  // namespace larkspur
