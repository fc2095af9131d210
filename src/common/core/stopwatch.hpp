#pragma once

#include <algorithm>

#include "common/core/event_loop.hpp"

namespace larkspur {

// Measures the age of something that expires. Monotonic time stops while the machine is suspended,
// and wall-clock time can be set back, so it reports the greater of the two differences.
class Stopwatch {
 public:
  explicit Stopwatch(const EventLoop& loop)
      : loop_(&loop), start_time_(loop.get_time()), start_unix_time_(loop.get_unix_time()) {}

  Duration get_elapsed_time() const {
    return std::max(loop_->get_time() - start_time_, loop_->get_unix_time() - start_unix_time_);
  }

 private:
  const EventLoop* loop_;
  TimePoint start_time_;
  UnixTime start_unix_time_;
};

}  // namespace larkspur
