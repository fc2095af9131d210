#include "session/retry_policy.hpp"

#include "core/units.hpp"

namespace larkspur {
namespace {

constexpr Duration kProbeInterval = 10s;
// A rebuild adds to an overload, but a node that stays busy may not have the chunk at all.
constexpr int kOverloadDelayFactor = 3;

}  // namespace

void RetryPolicy::enable_offline_wait(OfflineProbe is_offline) {
  monitor_.cancel_all();
  monitor_.spawn(monitor_connectivity(std::move(is_offline)));
}

std::optional<Error> RetryPolicy::get_offline_reason() const {
  if (!is_offline_) return std::nullopt;
  return Error{ErrorCode::kNetworkUnreachable,
               fmt::format("this computer is offline (neither the ledger nor any node answers); "
                           "the upload continues if that ends within {}",
                           format_duration(retry_duration_.value_or(kMaxOfflineDuration)))};
}

Task<Result<Payload>> RetryPolicy::run_fetch(
    std::function<Task<Result<Payload>>(RetryFilter)> fetch_chunk, FetchLimits limits) {
  std::optional<Duration> first_failure_time;
  bool has_expired = false;
  const auto may_retry = [&](const Error& error) {
    const Duration now = clock_.read_elapsed_time();
    if (!first_failure_time) first_failure_time = now;
    const Duration age = now - *first_failure_time;
    if ((error.code == ErrorCode::kUnavailable && age >= limits.overdue_delay) ||
        (error.code == ErrorCode::kOverloaded &&
         age >= kOverloadDelayFactor * limits.overdue_delay)) {
      limits.on_overdue();
    }
    has_expired = limits.timeout && age >= *limits.timeout;
    return !has_expired;
  };
  // By default, one unavailable chunk does not hold up the report of the files that were restored.
  const auto final_code = retry_duration_ ? std::nullopt : std::optional(ErrorCode::kUnavailable);
  co_return co_await run_with_retries([&] { return fetch_chunk(may_retry); }, final_code,
                                      [&] { return has_expired; });
}

void RetryPolicy::record_success() {
  last_success_time_ = clock_.read_elapsed_time();
  delay_reason_.reset();
  is_offline_ = false;
}

bool RetryPolicy::should_retry(const Error& error, Duration start_time) {
  if (!is_temporary(error.code) || !(retry_duration_ || last_success_time_)) return false;
  Duration since = std::max(start_time, last_success_time_.value_or(start_time));
  if (!retry_duration_) since = std::clamp(last_offline_time_, since, since + kMaxOfflineDuration);
  return clock_.read_elapsed_time() + kRetryDelay <
         since + retry_duration_.value_or(kDefaultDuration);
}

Task<> RetryPolicy::monitor_connectivity(OfflineProbe is_offline) {
  while (true) {
    const std::optional<Duration> previous_success_time = last_success_time_;
    co_await sleep_for(loop_, kProbeInterval);
    is_offline_ = last_success_time_ == previous_success_time && co_await is_offline();
    if (is_offline_) last_offline_time_ = clock_.read_elapsed_time();
  }
}

}  // namespace larkspur
