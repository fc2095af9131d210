#pragma once

#include "common/core/token_bucket.hpp"

// The limit on a client's dials, which the real and the simulated transport share.
namespace larkspur {

// Returns a bucket that allows at most `dial_count` dials in any 120 s, which is how long a router
// keeps the NAT entry of a closed connection. A quarter may happen at once.
inline TokenBucket make_dial_bucket(size_t dial_count, TimePoint time) {
  constexpr Duration kWindow = 120s;
  constexpr double kBurstShare = 0.25;
  const auto count = static_cast<double>(dial_count);
  return {count * (1 - kBurstShare) / to_seconds(kWindow), std::max(1.0, count * kBurstShare),
          time};
}

// See Transport::get_dial_budget.
inline double compute_dial_budget(const TokenBucket& bucket, size_t queued_dial_count,
                                  TimePoint time) {
  return (bucket.count_tokens(time) - static_cast<double>(queued_dial_count)) /
         bucket.get_capacity();
}

}  // namespace larkspur
