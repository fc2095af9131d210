#pragma once

#include <cmath>

#include "common/rpc/error_class.hpp"
#include "node/membership/timers.hpp"

namespace larkspur::membership {

// Returns whether a dial that failed with `error` after `duration` is a sign of congestion. A call
// through relays also ends with kTimeout if they refuse it at once, but for different reasons.
inline bool indicates_congestion(const Error& error, Duration duration) {
  return is_caused_by_load(error) &&
         (error.code == ErrorCode::kBusy || duration > kMaxQueueingDelay);
}

// Congestion control for dials. A handshake that times out in a queue is wasted and then repeated,
// so the repetitions alone can keep a section saturated. A window cannot prevent that, because one
// dial of each sibling already exceeds what a slow node serves within the timeout.
//
// Each sign of congestion doubles the interval between dials, and `success_count` successes halve
// it.
class DialPacer {
 public:
  explicit DialPacer(int success_count) : success_count_(success_count) {}

  bool is_active() const { return interval_ > 0s; }
  Duration get_delay(TimePoint now) const { return std::max(dial_time_ + interval_, now) - now; }

  void reset() { interval_ = 0s; }
  void record_dial(TimePoint time) { dial_time_ = time; }
  // At a long interval successes are rare, so each counts for more, and recovery takes seconds.
  void record_success() {
    const double weight = std::max(1.0, to_seconds(interval_) / to_seconds(kRedialDelay));
    const double factor = interval_ > kAdmissionInterval ? std::exp2(-weight / success_count_) : 0;
    interval_ = from_seconds(to_seconds(interval_) * factor);
  }
  // As in TCP, dials that started before the last increase of the interval cause no further one.
  void record_congestion(TimePoint start_time, TimePoint now) {
    if (start_time < increase_time_) return;
    increase_time_ = now;
    interval_ = std::clamp(2 * interval_, 2 * kAdmissionInterval, kProbeHedgeDelay);
  }

 private:
  int success_count_;
  Duration interval_{};
  TimePoint dial_time_;
  TimePoint increase_time_;
};

}  // namespace larkspur::membership
