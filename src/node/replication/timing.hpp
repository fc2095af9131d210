#pragma once

#include "node/placement/section_history.hpp"

// The durations on which the promise of repair within ten minutes rests.
namespace larkspur::replication {

inline constexpr Duration kRepairDeadline = 10min;
inline constexpr Duration kMaxDetectionDelay = 60s;

// Of a request without a payload.
inline constexpr Duration kQueryTimeout = 8s;
// A transfer times out on a lack of progress, because any duration can be that of the own link.
inline constexpr Duration kTransferIdleTimeout = 20s;
// The least and the greatest time for which a peer that failed gets no request.
inline constexpr Duration kMinPeerBackoff = 2s;
inline constexpr Duration kMaxPeerBackoff = 2min;
// Events that arrive within this time are handled together.
inline constexpr Duration kBatchDelay = 25ms;
// The interval at which waiting work is tried again.
inline constexpr Duration kPollInterval = 1s;
// A chunk that was being forwarded during a comparison has arrived after this time.
inline constexpr Duration kForwardingDelay = 5s;
// The same if the uplinks of its holders are full. Repair would only compete with the forward.
inline constexpr Duration kMaxForwardingDelay = 30s;
// A node compares at this interval with one of the peers whose lists uploads have changed.
inline constexpr Duration kAntiEntropyInterval = 10s;
// At this interval it compares with a peer regardless, and retries the chunks that it gave up.
inline constexpr Duration kRetryInterval = 1min;
// At this interval a node lists the sections of the chunks that no peer can fetch from it.
inline constexpr Duration kHandoffInterval = 30s;

static_assert(kMaxDetectionDelay + placement::kReturnTimeout + kRetryInterval + kMaxPeerBackoff <
                  kRepairDeadline,
              "a repair that waits for a restart and fails once still has time for its transfers");

}  // namespace larkspur::replication
