#pragma once

#include "common/dht/timers.hpp"

// The timers of the client's reads, probes and choice of nodes.
namespace larkspur::chunk_transfer {

// A node's failure, refusal or backlog is assumed to persist for this long.
inline constexpr Duration kConditionLifetime = 30s;
// The same for a node's speed, and for two members' lists of their section.
inline constexpr Duration kSampleLifetime = 5min;
// The minimum of each hedge's delay, and the delay while the link is silent.
inline constexpr Duration kMinReadHedgeDelay = 200ms;
inline constexpr Duration kSilentLinkHedgeDelay = 1s;
// Chunks that take less than kMinRangedDuration, as in a LAN, are requested whole. Those that take
// more than kMaxWholeChunkDuration never are, so that a lost connection loses one block.
inline constexpr Duration kMaxWholeChunkDuration = 8s;
inline constexpr Duration kMinRangedDuration = 150ms;
inline constexpr Duration kProbeCallTimeout = 10s;

static_assert(kSampleLifetime / 2 > dht::kLookupTimeout + 6 * dht::kQueryTimeout,
              "two lists of three pages arrive before their next renewal starts");
static_assert(kConditionLifetime > 2 * kProbeCallTimeout,
              "a probe still knows of a node's silence after its next two calls");

}  // namespace larkspur::chunk_transfer
