#pragma once

#include <cmath>

#include "common/core/time.hpp"

namespace larkspur::replication {

// A sum whose terms decay exponentially. At a steady rate it equals the rate times `window`.
class DecayingSum {
 public:
  explicit DecayingSum(Duration window) : window_(window) {}

  double get_value(TimePoint now) const {
    return value_ * std::exp(to_seconds(update_time_ - now) / to_seconds(window_));
  }
  void add_value(TimePoint now, double value) {
    value_ = get_value(now) + value;
    update_time_ = now;
  }

 private:
  Duration window_;
  TimePoint update_time_;
  double value_ = 0;
};

}  // namespace larkspur::replication
