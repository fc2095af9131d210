#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <random>

#include "common/core/event_loop.hpp"
#include "common/core/token_bucket.hpp"
#include "common/transport/priority_queue.hpp"

namespace larkspur {

// The tokens of one direction's rate limit, in bytes. It is thread-safe.
class RateBucket {
 public:
  // Keeps the tokens or the debt.
  void set_rate(double bytes_per_second, double capacity, TimePoint now);
  Duration get_delay(size_t byte_count, TimePoint now) const;
  void charge_bytes(int64_t byte_count, TimePoint now);

 private:
  mutable std::mutex mutex_;
  std::optional<TokenBucket> bucket_;
};

}  // namespace larkspur

namespace larkspur::transport {

// Shares one direction's rate limit between connections in turns. All bytes are charged, but only
// payloads wait, so control messages take their share from the payloads and are never delayed.
class RateLimiter {
 public:
  struct Waiter : ListHook {
    explicit Waiter(Callback callback) : on_turn(std::move(callback)) {}
    Callback on_turn;
    Priority priority = Priority::kClient;
  };

  // The limiters that have one `shared_bucket` must get the same rates.
  RateLimiter(EventLoop& loop, std::optional<uint64_t> bytes_per_second,
              std::shared_ptr<RateBucket> shared_bucket = {});

  // Keeps the tokens or the debt. `bytes_per_second` must be above zero.
  void set_rate(std::optional<uint64_t> bytes_per_second);
  bool is_limited() const { return rate_.has_value(); }
  std::optional<uint64_t> get_rate() const { return rate_; }
  // Returns whether the bytes that did not wait have put the limit over a second in debt.
  bool is_exceeded() const { return rate_ && bucket_->get_delay(0, loop_.get_time()) > 1s; }
  // Returns how many payload bytes may move now. If that is zero, `waiter` is called once at its
  // turn, and asks again. Client and urgent repair waiters get half of the turns each, whatever
  // their numbers. Background waiters have a turn only when no other is queued.
  size_t request_allowance(Waiter& waiter, Priority priority);
  // A negative `byte_count` is a refund.
  void charge_bytes(int64_t byte_count);

 private:
  bool has_waiter() const { return !waiters_.is_empty(); }
  Duration get_delay() const;
  void schedule_turn();
  void serve_waiters();

  EventLoop& loop_;
  std::optional<uint64_t> rate_;
  size_t turn_size_ = 0;
  std::optional<std::minstd_rand> random_;  // Only with a shared bucket.
  std::shared_ptr<RateBucket> bucket_;
  PriorityQueue<Waiter> waiters_;
  const Waiter* served_waiter_ = nullptr;
  Timer timer_;
};

}  // namespace larkspur::transport
