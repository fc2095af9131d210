#pragma once

#include <chrono>

namespace larkspur {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
// Monotonic time. It is meaningful only within one process.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Wall-clock time. The clocks of two hosts may be hours apart.
using UnixTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

inline int64_t to_unix_seconds(UnixTime time) {
  return std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count();
}

}  // namespace larkspur
