#include "node/app/earnings_cache.hpp"

namespace larkspur::node_app {
namespace {

constexpr Duration kMaxRetryDelay = 1min;

}  // namespace

Task<std::optional<Earnings>> EarningsCache::get_earnings(Duration max_age, Duration timeout) {
  const bool has_failed = refresh_time_ && !earnings_;
  if (has_failed) max_age = std::min(max_age, kMaxRetryDelay);
  const auto is_current = [&] {
    return refresh_time_ && loop_.get_time() - *refresh_time_ <= max_age;
  };
  if (!is_current()) {
    if (tasks_.get_task_count() == 0) tasks_.spawn(refresh_earnings());
    if (!has_failed) co_await refreshed_.wait_for(timeout);
  }
  co_return is_current() ? earnings_ : std::nullopt;
}

Task<> EarningsCache::refresh_earnings() {
  const Result<Earnings> earnings = co_await fetch_();
  earnings_ = earnings ? std::optional(*earnings) : std::nullopt;
  if (earnings) last_amount_ = earnings->earned_amount;
  refresh_time_ = loop_.get_time();
  refreshed_.notify_all();
}

}  // namespace larkspur::node_app
