#pragma once

#include <optional>

#include "client/types.hpp"
#include "core/payload.hpp"
#include "core/random.hpp"
#include "core/result.hpp"
#include "core/task_scope.hpp"
#include "session/running_clock.hpp"

namespace larkspur {

// Repeats operations that fail temporarily, until none has succeeded for `retry_duration`. Time
// in which the computer sleeps or the process is stopped does not count.
class RetryPolicy {
 public:
  // These apply without --retry-for, but only after a first success: a command that cannot start,
  // as with a wrong network file, says so at once.
  static constexpr Duration kDefaultDuration = 5min;
  static constexpr Duration kMaxOfflineDuration = 12h;

  // Returns whether neither the ledger nor any node answers.
  using OfflineProbe = std::function<Task<bool>()>;

  RetryPolicy(EventLoop& loop, Random& random, std::optional<Duration> retry_duration)
      : loop_(loop),
        random_(random),
        clock_(loop),
        retry_duration_(retry_duration),
        monitor_(loop) {}

  // From now on, kDefaultDuration restarts for as long as `is_offline` holds, within
  // kMaxOfflineDuration.
  void enable_offline_wait(OfflineProbe is_offline);

  // `start_attempt` returns a Task of a Result. An error with `final_code` is never retried,
  // and none once `has_expired` holds.
  template <typename Attempt>
  std::invoke_result_t<Attempt> run_with_retries(Attempt start_attempt,
                                                 std::optional<ErrorCode> final_code = {},
                                                 std::function<bool()> has_expired = {}) {
    const Duration start_time = clock_.read_elapsed_time();
    while (true) {
      auto result = co_await start_attempt();
      if (result) record_success();
      if (result || result.error().code == final_code || (has_expired && has_expired()) ||
          !should_retry(result.error(), start_time)) {
        co_return result;
      }
      delay_reason_ = result.error();
      co_await sleep_for(loop_, random_.add_jitter(kRetryDelay));
    }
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

  // Counts an answer from outside run_with_retries.
  void record_success();

  // Returns the error that is being retried, if nothing has succeeded since.
  const std::optional<Error>& get_delay_reason() const { return delay_reason_; }
  // Returns the announcement of the delay while the computer is offline.
  std::optional<Error> get_offline_reason() const;

 private:
  static constexpr Duration kRetryDelay = 2s;

  bool should_retry(const Error& error, Duration start_time);
  Task<> monitor_connectivity(OfflineProbe is_offline);

  EventLoop& loop_;
  Random& random_;
  RunningClock clock_;
  std::optional<Duration> retry_duration_;
  std::optional<Duration> last_success_time_;
  Duration last_offline_time_{};
  bool is_offline_ = false;
  std::optional<Error> delay_reason_;
  TaskScope monitor_;
};

}  // namespace larkspur
