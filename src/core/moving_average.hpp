#pragma once

#include "core/time.hpp"

namespace larkspur {

// An exponentially weighted mean of durations. The first sample replaces the initial value.
class MovingAverage {
 public:
  explicit MovingAverage(Duration initial_value, int window_size = 8)
      : value_(initial_value), window_size_(window_size) {}

  void add_sample(Duration sample) {
    if (sample_count_ < window_size_) ++sample_count_;
    value_ += (sample - value_) / sample_count_;
  }
  Duration get_value() const { return value_; }
  bool is_full() const { return sample_count_ == window_size_; }

 private:
  Duration value_;
  int window_size_;
  int sample_count_ = 0;
};

}  // namespace larkspur
