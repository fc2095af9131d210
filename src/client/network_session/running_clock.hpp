#pragma once

#include <algorithm>

#include "common/core/event_loop.hpp"

namespace larkspur {

// Measures the time during which this process has run. The loop's clock already stands still while
// the computer sleeps, but not while the process is stopped, as by Ctrl-Z or a paused container.
class RunningClock {
 public:
  explicit RunningClock(EventLoop& loop)
      : loop_(loop), reading_time_(loop.get_time()), timer_(loop) {
    schedule_reading();
  }

  Duration read_elapsed_time() {
    const TimePoint now = loop_.get_time();
    elapsed_time_ += std::min(now - std::exchange(reading_time_, now), kMaxCountedGap);
    return elapsed_time_;
  }

 private:
  static constexpr Duration kReadingInterval = 2s;
  // A longer gap between two readings means that the process was stopped.
  static constexpr Duration kMaxCountedGap = 2 * kReadingInterval;

  void schedule_reading() {
    timer_.schedule(kReadingInterval, [this] {
      read_elapsed_time();
      schedule_reading();
    });
  }

  EventLoop& loop_;
  TimePoint reading_time_;
  Duration elapsed_time_{};
  Timer timer_;
};

}  // namespace larkspur
