#pragma once

#include <algorithm>

#include "common/core/random.hpp"

namespace larkspur {

// Truncated binary exponential backoff with jitter.
class Backoff {
 public:
  constexpr Backoff(Duration min_delay, Duration max_delay)
      : min_delay_(min_delay), max_delay_(max_delay), delay_(min_delay) {}

  // Returns the delay before the next attempt, and doubles the following one.
  Duration take_delay() {
    const Duration delay = delay_;
    delay_ = std::min(2 * delay_, max_delay_);
    return delay;
  }
  // The same with jitter, so that callers that failed together do not retry together. A peer's
  // `requested_delay`, such as Error::retry_delay, raises the delay up to `max_delay`.
  Duration take_delay(Random& random, Duration requested_delay = 0s) {
    return random.add_jitter(std::max(take_delay(), std::min(requested_delay, max_delay_)));
  }
  void reset() { delay_ = min_delay_; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace larkspur
