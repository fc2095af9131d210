#pragma once

#include <cmath>

#include "membership/timers.hpp"

namespace larkspur::membership {

// Congestion control for dials. A handshake that times out in a queue is wasted and then repeated,
// so the repetitions alone can keep a section saturated. A window cannot prevent that, because one
// dial of each sibling already exceeds what a slow node serves within the timeout.
//
// Each sign of congestion doubles the interval between dials, and `success_count` successes halve
// it.
class DialPacer {
 public:
  explicit DialPacer(int success_count) : decrease_factor_(std::exp2(-1.0 / success_count)) {}

  bool is_active() const { return interval_ > 0s; }
  Duration get_delay(TimePoint now) const { return std::max(dial_time_ + interval_, now) - now; }

  void reset() { interval_ = 0s; }
  void record_dial(TimePoint time) { dial_time_ = time; }
  void record_success() {
    interval_ = interval_ > kAdmissionInterval
                    ? from_seconds(to_seconds(interval_) * decrease_factor_)
                    : 0s;
  }
  void record_congestion() {
    interval_ = std::clamp(2 * interval_, 2 * kAdmissionInterval, kProbeHedgeDelay);
  }

 private:
  double decrease_factor_;
  Duration interval_{};
  TimePoint dial_time_;
};

}  // namespace larkspur::membership
