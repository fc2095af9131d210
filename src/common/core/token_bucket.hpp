#pragma once

#include <algorithm>

#include "common/core/time.hpp"

namespace larkspur {

// Gains `rate` tokens per second up to `capacity`, starts full, and can be in debt.
class TokenBucket {
 public:
  TokenBucket(double rate, double capacity, TimePoint time)
      : rate_(rate), capacity_(capacity), token_count_(capacity), update_time_(time) {}

  double get_capacity() const { return capacity_; }
  double count_tokens(TimePoint time) const {
    return std::min(capacity_, token_count_ + rate_ * to_seconds(time - update_time_));
  }

  // Returns the time until `token_count` tokens are available, which is zero if they are.
  Duration get_delay(double token_count, TimePoint time) const {
    const double seconds = std::max(0.0, token_count - count_tokens(time)) / rate_;
    return std::chrono::ceil<Duration>(std::chrono::duration<double>(seconds));
  }

  void remove_tokens(double token_count, TimePoint time) {
    token_count_ = std::max(count_tokens(time) - token_count, -rate_ * kMaxDebtSeconds);
    update_time_ = time;
  }

 private:
  // Bounds how long a flood of unthrottled bytes delays others after it has ended.
  static constexpr double kMaxDebtSeconds = 10;

  double rate_;
  double capacity_;
  double token_count_;
  TimePoint update_time_;
};

}  // namespace larkspur
