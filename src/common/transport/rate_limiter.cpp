#include "common/transport/rate_limiter.hpp"

#include <limits>

#include "common/core/bytes.hpp"

namespace larkspur {

void RateBucket::set_rate(double bytes_per_second, double capacity, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const double token_count = bucket_ ? std::min(bucket_->count_tokens(now), capacity) : capacity;
  bucket_.emplace(bytes_per_second, capacity, now).remove_tokens(capacity - token_count, now);
}

Duration RateBucket::get_delay(size_t byte_count, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return bucket_->get_delay(static_cast<double>(byte_count), now);
}

void RateBucket::charge_bytes(int64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  bucket_->remove_tokens(static_cast<double>(byte_count), now);
}

}  // namespace larkspur

namespace larkspur::transport {
namespace {

constexpr uint64_t kTurnsPerSecond = 200;
constexpr uint64_t kMinTurnSize = 4 * kKiB;
constexpr uint64_t kMaxTurnSize = 256 * kKiB;
// Lets a late event loop catch up.
constexpr double kBurstSeconds = 0.1;
// Above the resolution of the timers on Windows, and below kBurstSeconds.
constexpr Duration kMaxTurnJitter = 20ms;

}  // namespace

RateLimiter::RateLimiter(EventLoop& loop, std::optional<uint64_t> bytes_per_second,
                         std::shared_ptr<RateBucket> shared_bucket)
    : loop_(loop), bucket_(std::move(shared_bucket)), timer_(loop) {
  if (bucket_) {
    random_.emplace(std::random_device()());
  } else {
    bucket_ = std::make_shared<RateBucket>();
  }
  set_rate(bytes_per_second);
}

void RateLimiter::set_rate(std::optional<uint64_t> bytes_per_second) {
  rate_ = bytes_per_second;
  if (bytes_per_second) {
    turn_size_ = std::clamp(*bytes_per_second / kTurnsPerSecond, kMinTurnSize, kMaxTurnSize);
    const auto rate = static_cast<double>(*bytes_per_second);
    bucket_->set_rate(rate, rate * kBurstSeconds + static_cast<double>(turn_size_),
                      loop_.get_time());
  }
  if (has_waiter()) schedule_turn();
}

size_t RateLimiter::request_allowance(Waiter& waiter, Priority priority) {
  if (!rate_) return std::numeric_limits<size_t>::max();
  if (served_waiter_ == &waiter) {
    served_waiter_ = nullptr;
    return turn_size_;
  }
  if (!has_waiter()) {
    if (get_delay() == 0s) return turn_size_;
    schedule_turn();
  }
  // A connection that waited with a background payload may have another payload by now.
  if (std::exchange(waiter.priority, priority) != priority) waiter.unlink();
  if (!waiter.is_linked()) waiters_.get_list(priority).push_back(waiter);
  return 0;
}

void RateLimiter::charge_bytes(int64_t byte_count) {
  if (rate_) bucket_->charge_bytes(byte_count, loop_.get_time());
}

Duration RateLimiter::get_delay() const {
  return rate_ ? bucket_->get_delay(turn_size_, loop_.get_time()) : 0s;
}

void RateLimiter::schedule_turn() {
  Duration delay = get_delay();
  // Without jitter, the thread that wakes up fastest would take every turn.
  if (random_) delay += kMaxTurnJitter * static_cast<int>((*random_)() % 1000) / 1000;
  timer_.schedule(delay, [this] { serve_waiters(); });
}

void RateLimiter::serve_waiters() {
  while (has_waiter() && get_delay() == 0s) {
    Waiter& waiter = waiters_.take_turn();
    waiter.unlink();
    served_waiter_ = &waiter;
    waiter.on_turn();
    served_waiter_ = nullptr;
  }
  if (has_waiter()) schedule_turn();
}

}  // namespace larkspur::transport
