#pragma once

#include <algorithm>

#include "common/core/time.hpp"

namespace larkspur {

// The smoothed round-trip time and its mean deviation as in RFC 6298, and the path's minimum. It
// suits any latency whose outliers are to be detected, such as that of one kind of request.
class RttEstimator {
 public:
  // The minimum covers between one and two such periods, so that it follows a change of route.
  static constexpr Duration kMinRttPeriod = 10min;

  // `initial_rtt` applies until the first sample replaces it.
  explicit RttEstimator(Duration initial_rtt = 1s)
      : smoothed_rtt_(initial_rtt), variation_(initial_rtt / 2) {}

  void add_sample(Duration rtt, TimePoint now) {
    if (has_sample()) {
      variation_ += (std::chrono::abs(smoothed_rtt_ - rtt) - variation_) / 4;
      smoothed_rtt_ += (rtt - smoothed_rtt_) / 8;
    } else {
      *this = RttEstimator(rtt);
      period_start_time_ = now;
    }
    if (now - period_start_time_ >= kMinRttPeriod) {
      previous_min_rtt_ = current_min_rtt_;
      current_min_rtt_ = rtt;
      period_start_time_ = now;
    }
    current_min_rtt_ = std::min(current_min_rtt_, rtt);
  }

  bool has_sample() const { return current_min_rtt_ != Duration::max(); }
  Duration get_smoothed_rtt() const { return smoothed_rtt_; }
  Duration get_variation() const { return variation_; }
  Duration get_min_rtt() const {
    return has_sample() ? std::min(current_min_rtt_, previous_min_rtt_) : smoothed_rtt_;
  }
  // Returns the delay above the path's own minimum, which measures load regardless of distance.
  Duration get_queueing_delay() const {
    return std::max<Duration>(smoothed_rtt_ - get_min_rtt(), 0s);
  }
  // Returns the RTO of RFC 6298, within the given bounds. An answer that takes longer is late.
  Duration get_timeout(Duration min_timeout, Duration max_timeout) const {
    return std::clamp(smoothed_rtt_ + 4 * variation_, min_timeout, max_timeout);
  }

 private:
  Duration smoothed_rtt_;
  Duration variation_;
  Duration current_min_rtt_ = Duration::max();
  Duration previous_min_rtt_ = Duration::max();
  TimePoint period_start_time_;
};

}  // namespace larkspur
