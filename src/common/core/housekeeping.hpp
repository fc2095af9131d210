#pragma once

#include "common/core/event_loop.hpp"

namespace larkspur {

// Returns the time until the next multiple of `interval` on the clock of `loop`. A wake-up of an
// idle process costs more than most periodic work, so such work uses multiples of 10 s and shares
// one. Work that sends requests needs jitter instead.
inline Duration get_housekeeping_delay(const EventLoop& loop, Duration interval) {
  return interval - loop.get_time().time_since_epoch() % interval;
}

}  // namespace larkspur
