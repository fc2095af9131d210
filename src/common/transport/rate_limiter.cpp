#include "common/transport/rate_limiter.hpp"

#include <limits>

#include "common/core/bytes.hpp"

namespace larkspur::transport {
namespace {

constexpr uint64_t kTurnsPerSecond = 200;
constexpr uint64_t kMinTurnSize = 4 * kKiB;
constexpr uint64_t kMaxTurnSize = 256 * kKiB;
// Lets a late event loop catch up.
constexpr double kBurstSeconds = 0.1;

}  // namespace

RateLimiter::RateLimiter(EventLoop& loop, std::optional<uint64_t> bytes_per_second)
    : loop_(loop), timer_(loop) {
  set_rate(bytes_per_second);
}

void RateLimiter::set_rate(std::optional<uint64_t> bytes_per_second) {
  rate_ = bytes_per_second;
  const std::optional<TokenBucket> previous = std::exchange(bucket_, {});
  if (bytes_per_second) {
    turn_size_ = std::clamp(*bytes_per_second / kTurnsPerSecond, kMinTurnSize, kMaxTurnSize);
    const auto rate = static_cast<double>(*bytes_per_second);
    const double capacity = rate * kBurstSeconds + static_cast<double>(turn_size_);
    const TimePoint time = loop_.get_time();
    const double token_count =
        previous ? std::min(previous->count_tokens(time), capacity) : capacity;
    bucket_.emplace(rate, capacity, time).remove_tokens(capacity - token_count, time);
  }
  if (has_waiter()) timer_.schedule(get_delay(), [this] { serve_waiters(); });
}

size_t RateLimiter::request_allowance(Waiter& waiter, Priority priority) {
  if (!bucket_) return std::numeric_limits<size_t>::max();
  if (served_waiter_ == &waiter) {
    served_waiter_ = nullptr;
    return turn_size_;
  }
  if (!has_waiter()) {
    const Duration delay = get_delay();
    if (delay == 0s) return turn_size_;
    timer_.schedule(delay, [this] { serve_waiters(); });
  }
  // A connection that waited with a background payload may have another payload by now.
  if (std::exchange(waiter.priority, priority) != priority) waiter.unlink();
  if (!waiter.is_linked()) waiters_.get_list(priority).push_back(waiter);
  return 0;
}

void RateLimiter::charge_bytes(int64_t byte_count) {
  if (bucket_) bucket_->remove_tokens(static_cast<double>(byte_count), loop_.get_time());
}

Duration RateLimiter::get_delay() const {
  return bucket_ ? bucket_->get_delay(static_cast<double>(turn_size_), loop_.get_time()) : 0s;
}

void RateLimiter::serve_waiters() {
  while (has_waiter() && get_delay() == 0s) {
    Waiter& waiter = waiters_.take_turn();
    waiter.unlink();
    served_waiter_ = &waiter;
    waiter.on_turn();
    served_waiter_ = nullptr;
  }
  if (has_waiter()) timer_.schedule(get_delay(), [this] { serve_waiters(); });
}

}  // namespace larkspur::transport
