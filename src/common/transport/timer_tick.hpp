#pragma once

#include "common/core/time.hpp"

namespace larkspur::transport {

// Events that may be this late happen at multiples of it, so that they share a thread's wake-up.
inline constexpr Duration kTimerTick = 2ms;

inline TimePoint round_up_to_tick(TimePoint time) {
  return time + (kTimerTick - time.time_since_epoch() % kTimerTick) % kTimerTick;
}

}  // namespace larkspur::transport
