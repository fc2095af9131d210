#pragma once

#include <optional>

#include "apps/client/running_clock.hpp"
#include "core/event_loop.hpp"
#include "core/random.hpp"
#include "core/result.hpp"
#include "core/task.hpp"

namespace larkspur::client_app {

// Repeats operations that fail temporarily, until none has succeeded for `retry_duration`. Time
// in which the computer sleeps or the process is stopped does not count.
class RetryPolicy {
 public:
  // Applies without --retry-for, but only after a first success: a command that cannot start, as
  // with a wrong network file, says so at once.
  static constexpr Duration kDefaultDuration = 5min;

  RetryPolicy(EventLoop& loop, Random& random, std::optional<Duration> retry_duration)
      : loop_(loop), random_(random), clock_(loop), retry_duration_(retry_duration) {}

  // `start_attempt` returns a Task of a Result. An error with `final_code` is never retried.
  template <typename Attempt>
  std::invoke_result_t<Attempt> run_with_retries(Attempt start_attempt,
                                                 std::optional<ErrorCode> final_code = {}) {
    const Duration start_time = clock_.read_elapsed_time();
    while (true) {
      auto result = co_await start_attempt();
      if (result) {
        last_success_time_ = clock_.read_elapsed_time();
        delay_reason_.reset();
      }
      if (result || result.error().code == final_code ||
          !should_retry(result.error(), start_time)) {
        co_return result;
      }
      delay_reason_ = result.error();
      co_await sleep_for(loop_, random_.add_jitter(kRetryDelay));
    }
  }

  // Returns the error that is being retried, if nothing has succeeded since.
  const std::optional<Error>& get_delay_reason() const { return delay_reason_; }

 private:
  static constexpr Duration kRetryDelay = 2s;

  bool should_retry(const Error& error, Duration start_time) {
    if (!is_temporary(error.code) || !(retry_duration_ || last_success_time_)) return false;
    const Duration since = std::max(start_time, last_success_time_.value_or(start_time));
    return clock_.read_elapsed_time() + kRetryDelay <
           since + retry_duration_.value_or(kDefaultDuration);
  }

  EventLoop& loop_;
  Random& random_;
  RunningClock clock_;
  std::optional<Duration> retry_duration_;
  std::optional<Duration> last_success_time_;
  std::optional<Error> delay_reason_;
};

}  // namespace larkspur::client_app
