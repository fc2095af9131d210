#pragma once

#include "common/core/backoff.hpp"

// All timers of lookups.
namespace larkspur::dht {

inline constexpr Duration kLookupTimeout = 30s;
// After the RTO within these bounds, another query starts. The late reply still counts.
inline constexpr Duration kMinStallTimeout = 300ms;
inline constexpr Duration kMaxStallTimeout = 3s;
inline constexpr Duration kQueryTimeout = 12s;
inline constexpr Duration kBatchDelay = 10ms;
inline constexpr Duration kBusyRetryDelay = 500ms;
// For this long after a failed query, a node is asked only as a last resort.
inline constexpr Backoff kFailureBackoff(1min, 1min);

// A source repeats its announcement at this interval, and is listed for this long after the last.
inline constexpr Duration kSourceRenewalInterval = 5min;
inline constexpr Duration kSourceLifetime = 3 * kSourceRenewalInterval;

static_assert(2 * kQueryTimeout + kMaxStallTimeout < kLookupTimeout,
              "a lookup outlasts dead seeds and then dead fallbacks");

}  // namespace larkspur::dht
