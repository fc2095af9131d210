#include "client/chunk_transfer/retry_budget.hpp"

#include <algorithm>

namespace larkspur::chunk_transfer {
namespace {

constexpr int kMaxTimeoutExponent = 2;
constexpr int kMaxBudgetFactor = 5;
// A network that has never answered is more likely misconfigured than briefly down.
constexpr Duration kFirstContactBudget = 10s;

ErrorCode get_client_error_code(const Error& error) {
  switch (error.code) {
    case ErrorCode::kBusy:
    case ErrorCode::kOverloaded:
      return ErrorCode::kOverloaded;
    case ErrorCode::kDiskFull:
    case ErrorCode::kNetworkFull:
      return ErrorCode::kNetworkFull;
    case ErrorCode::kNetworkUnreachable:
    case ErrorCode::kPriceTooHigh:
      // These are the client's own findings, never a node's.
      return error.is_answer ? ErrorCode::kUnavailable : error.code;
    default:
      return ErrorCode::kUnavailable;
  }
}

}  // namespace

Error to_client_error(Error error) {
  return {get_client_error_code(error), std::move(error.message)};
}

Result<Duration> RetryBudget::record_failure(Error error) {
  error = to_client_error(std::move(error));
  if (!delay_) delay_.emplace(delays_, error);
  if (delays_.get_time() >= compute_deadline(error.code)) {
    return make_error(error.code, "{} (after {} attempts in {:.0f} s)", error.message,
                      retry_count_ + 1, to_seconds(get_elapsed_time()));
  }
  delay_->set_reason(std::move(error));
  ++retry_count_;
  return backoff_.take_delay(random_);
}

void RetryBudget::reset() {
  backoff_.reset();
  retry_count_ = 0;
  reset_time_ = delays_.get_time();
  delay_.reset();
}

Duration RetryBudget::get_elapsed_time() const {
  return delay_ ? delays_.get_time() - delay_->get_start_time() : 0s;
}

Duration RetryBudget::scale_timeout(Duration timeout) const {
  return timeout * (1 << std::min(retry_count_, kMaxTimeoutExponent));
}

TimePoint RetryBudget::compute_deadline(ErrorCode code) const {
  const TimePoint start_time = delay_->get_start_time();
  const auto progress_time = delays_.get_progress_time();
  if (!progress_time && code == ErrorCode::kNetworkUnreachable) {
    // No transfer has shown a slow link, so the first attempt counts too.
    return std::min(start_time + kFirstContactBudget, reset_time_ + budget_);
  }
  // Among 80,000 chunks some are unlucky, and failing one gains nothing while the others advance.
  return std::clamp(progress_time.value_or(start_time) + budget_, start_time + budget_,
                    start_time + kMaxBudgetFactor * budget_);
}

}  // namespace larkspur::chunk_transfer
