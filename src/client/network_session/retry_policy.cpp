#include "client/network_session/retry_policy.hpp"

#include "common/core/units.hpp"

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

RetryPolicy::SharedScope RetryPolicy::get_scope(Operation operation) {
  SharedScope& scope = scopes_[operation];
  if (!scope || has_independent_requests_) scope = std::make_shared<ProgressScope>();
  // The renewal of a lease is no progress for an append.
  scope->shares_progress = operation != Operation::kLedgerCall;
  return scope;
}

bool RetryPolicy::is_exhausted() const {
  const Duration limit = 2 * std::max(retry_duration_.value_or(kDefaultDuration), kRetryDelay);
  return std::ranges::any_of(std::array{Operation::kSave, Operation::kQuery}, [&](Operation kind) {
    const auto scope = scopes_.find(kind);
    return scope != scopes_.end() && scope->second->failure_duration >= limit;
  });
}

Task<Result<Payload>> RetryPolicy::run_fetch(
    std::function<Task<Result<Payload>>(RetryFilter)> fetch_chunk, FetchLimits limits) {
  std::optional<Duration> first_failure_time;
  bool has_expired = false;
  bool is_absent = false;
  const SharedScope scope = get_scope(Operation::kFetch);
  const auto may_retry = [&](const Error& error) {
    const Duration now = clock_.read_elapsed_time();
    if (!first_failure_time) first_failure_time = now;
    const Duration age = now - *first_failure_time;
    if ((error.code == ErrorCode::kUnavailable && age >= limits.overdue_delay) ||
        (error.code == ErrorCode::kOverloaded &&
         age >= kOverloadDelayFactor * limits.overdue_delay)) {
      limits.on_overdue();
    }
    is_absent = error.is_answer;
    // After the timeout of earlier fetches, this one asks each holder once.
    has_expired = (limits.timeout && age >= *limits.timeout) || !may_retry_fetch(error) ||
                  (scope->failure_duration > Duration() && !has_remaining_time(*scope));
    return !has_expired;
  };
  // By default, one unavailable chunk does not hold up the report of the files that were restored.
  const auto final_code = retry_duration_ ? std::nullopt : std::optional(ErrorCode::kUnavailable);
  Result<Payload> chunk = co_await run_with_retries(
      scope, [&] { return fetch_chunk(may_retry); }, final_code, [&] { return has_expired; });
  if (!chunk && is_absent) record_absent_chunk(clock_.read_elapsed_time() - *first_failure_time);
  co_return chunk;
}

void RetryPolicy::record_absent_chunk(Duration duration) {
  has_lost_chunk_ |= retry_duration_ && !has_independent_requests_ &&
                     duration + 2 * kRetryDelay >= *retry_duration_;
}

void RetryPolicy::record_success() {
  last_success_time_ = clock_.read_elapsed_time();
  delay_reason_.reset();
  is_offline_ = false;
}

void RetryPolicy::record_failure(ProgressScope& scope, Duration start_time) {
  const Duration now = clock_.read_elapsed_time();
  scope.failure_duration += now - std::max(start_time, scope.update_time);
  scope.update_time = now;
}

bool RetryPolicy::has_remaining_time(const ProgressScope& scope) {
  const Duration now = clock_.read_elapsed_time();
  Duration since = now - scope.failure_duration;
  if (!retry_duration_) since = std::clamp(last_offline_time_, since, since + kMaxOfflineDuration);
  return now + kRetryDelay < since + retry_duration_.value_or(kDefaultDuration);
}

bool RetryPolicy::should_retry(const Error& error, const ProgressScope& scope) {
  return is_temporary(error.code) && (retry_duration_ || last_success_time_) &&
         has_remaining_time(scope);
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
