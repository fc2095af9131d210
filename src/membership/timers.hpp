#pragma once

#include "core/backoff.hpp"

// All timers of membership, and the bounds that follow from them.
namespace larkspur::membership {

// Returns the longest result of Random::add_jitter.
constexpr Duration add_max_jitter(Duration duration) { return duration * 5 / 4; }

inline constexpr Duration kMaxFailureDetectionTime = 60s;

// Failure detection. A probe is a ping. Jitter only shortens the two intervals, the longer of which
// stays below the idle timeout of a connection.
inline constexpr Duration kProbeInterval = 16s;
inline constexpr Duration kKeepAliveInterval = 56s;
// Three round trips between two satellite links, with slack.
inline constexpr Duration kProbeTimeout = 12s;
// TCP's backoff can stall one handshake past any timeout, while a new one gets through.
inline constexpr Duration kProbeHedgeDelay = 4s;
inline constexpr Duration kRedialDelay = 500ms;
// A peer whose probes time out is reported after the first time. After the second it is evicted
// even if no other node reports it.
inline constexpr Duration kReportDelay = 19s;
inline constexpr Duration kEvictionDelay = 30s;
// Replaces both while overload explains the timeouts. A node that is cut off keeps its table for as
// long.
inline constexpr Duration kMaxGracePeriod = 3min;

// Local health.
inline constexpr Duration kMaxSilence = 35s;
inline constexpr Duration kMaxQueueingDelay = 1500ms;
// An announced overload lasts this long, because it would return with the load that it sheds.
inline constexpr Duration kOverloadHoldTime = 1min;

// Admission and discovery.
inline constexpr Duration kAdmissionInterval = 80ms;
inline constexpr Backoff kCandidateBackoff(20s, 40s);
inline constexpr Backoff kJoinBackoff(100ms, 8s);
inline constexpr Backoff kRefreshBackoff(250ms, 1min);
inline constexpr Backoff kNotificationBackoff(100ms, 3200ms);
inline constexpr Duration kMinAdmissionProbeInterval = 2min;
inline constexpr Duration kRecoveryInterval = 8s;
inline constexpr Duration kBootstrapVisitInterval = 1min;
inline constexpr Duration kSeedFailureLifetime = 3min;
inline constexpr Duration kRevocationPollInterval = 30s;
inline constexpr Duration kSnapshotLoadTimeout = 5s;
inline constexpr Backoff kSnapshotBackoff(2s, 10min);

// The self-check. Its timeouts grow by the path delays of the nodes involved.
inline constexpr Duration kSelfCheckInterval = 30s;
inline constexpr Duration kMaxSelfCheckAge = 50s;
inline constexpr Backoff kUndialableBackoff(5s, 1min);
inline constexpr Duration kWitnessDialTimeout = 5s;
inline constexpr Duration kSeedHedgeDelay = 1s;
// Dropped dials that few or slow witnesses report count only once they have lasted this long.
inline constexpr Duration kDropDeferral = 40s;
// How long a joining node waits for an uncontacted witness, such as another initial node.
inline constexpr Duration kWitnessWaitTime = 12s;
// How long it refuses to dial its last one. If two nodes wait for each other, one must yield.
inline constexpr Duration kWitnessReservationTime = 1500ms;
inline constexpr Duration kMaxNatTimeout = 10min;

// Relays.
inline constexpr Duration kRelayRenewalInterval = 20s;
inline constexpr Duration kMaxRelayRecoveryTime =
    add_max_jitter(kRelayRenewalInterval) + kProbeHedgeDelay;
// A relay that only times out is kept this long while another one works, or the node is overloaded.
inline constexpr Duration kSlowRelayGracePeriod = 100s;
inline constexpr Duration kRelayReservationLifetime = kMaxGracePeriod;
inline constexpr Duration kAddressPoolLifetime = 1h;

inline constexpr int kMaxGossipHopCount = 8;
inline constexpr Duration kMaxGossipTime = kMaxGossipHopCount * kRedialDelay;
inline constexpr Duration kMaxWitnessRoundTime = kWitnessDialTimeout + 3 * kSeedHedgeDelay;

// The reports reach the section, and for a relayed node so does a record that refutes them.
static_assert(kProbeInterval + std::max(kReportDelay + kProbeHedgeDelay, 2 * kProbeTimeout) +
                      2 * kMaxGossipTime + kProbeTimeout <=
                  kMaxFailureDetectionTime,
              "a dead or undialable node leaves the tables of its section in time");
static_assert(add_max_jitter(kSelfCheckInterval) + 2 * kMaxWitnessRoundTime + kMaxGossipTime <=
                  kMaxFailureDetectionTime,
              "a node that only its monitors can still dial withdraws in time");
static_assert(kKeepAliveInterval + kEvictionDelay + kProbeTimeout <= 2 * kMaxFailureDetectionTime,
              "a dead node leaves all buckets within two minutes");
static_assert(add_max_jitter(kRelayRenewalInterval) + kProbeHedgeDelay + 2 * kProbeTimeout <=
                  kRelayReservationLifetime,
              "a slow renewal ends before the reservation does");
static_assert(kProbeInterval + kProbeTimeout < kMaxSilence,
              "a node with one live peer never counts as cut off");
static_assert(kProbeInterval + kEvictionDelay < kMaxFailureDetectionTime,
              "the first report about a peer outlasts the arrival of the second");

}  // namespace larkspur::membership
