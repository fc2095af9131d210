#pragma once

#include "common/core/backoff.hpp"

// All timers of membership, and the bounds that follow from them.
namespace larkspur::membership {

// Returns the longest result of Random::add_jitter.
constexpr Duration add_max_jitter(Duration duration) { return duration * 5 / 4; }

// The promised bound. Evidence about a peer, such as a report or an overload, expires after it.
inline constexpr Duration kMaxFailureDetectionTime = 60s;
// How long overload, or the node's own outage, may explain that a peer does not answer.
inline constexpr Duration kMaxGracePeriod = 3min;
// The same for a relay that only times out, which must be replaced within that time.
inline constexpr Duration kSlowRelayGracePeriod = 100s;
// How long a node remembers an eviction, or that its address comes from a pool.
inline constexpr Duration kHistoryLifetime = 1h;
inline constexpr Duration kMaxNatTimeout = 10min;
// After this time without a contact, a witness can reveal a new NAT with a usual timeout.
inline constexpr Duration kMinWitnessSilence = 2min;
// How long an announced activation ranks without news of its node. That awaits the acknowledgements
// for kMaxGracePeriod, and uses them within kMaxFailureDetectionTime.
inline constexpr Duration kActivationLifetime = 2 * kMaxGracePeriod;

// The intervals of routine requests. Jitter only shortens those of probes.
inline constexpr Duration kAdmissionInterval = 80ms;
// While peers are evicted, a bucket is empty or the node is overloaded.
inline constexpr Duration kRecoveryInterval = 10s;
inline constexpr Duration kProbeInterval = 16s;
inline constexpr Duration kRelayRenewalInterval = 20s;
// A node tests whether it is dialable, can make handshakes, and is revoked.
inline constexpr Duration kSelfCheckInterval = 30s;
inline constexpr Duration kMaxUndialableCheckInterval = 40s;
// For bucket entries and bootstrap nodes. It is below the idle timeout of a connection.
inline constexpr Duration kKeepAliveInterval = 56s;

// One call. The timeout is three round trips between two satellite links, with slack.
inline constexpr Duration kProbeTimeout = 12s;
// It grows by the path delays of the nodes involved.
inline constexpr Duration kWitnessDialTimeout = 5s;
// A probe, gossip or a read of the disk is late after this time. TCP's backoff can stall one
// handshake past any timeout, while a new one gets through.
inline constexpr Duration kProbeHedgeDelay = 4s;
// The same where any other node can answer instead.
inline constexpr Duration kSeedHedgeDelay = 1s;
inline constexpr Duration kMaxQueueingDelay = 1500ms;
inline constexpr Duration kRedialDelay = 500ms;

// A peer whose probes time out is reported after the first time. After the second it is evicted
// even if no other node reports it, so a node that has heard nothing for as long is cut off.
inline constexpr Duration kReportDelay = 19s;
inline constexpr Duration kEvictionDelay = 30s;
// Dropped dials that few or slow witnesses report count only once they have lasted this long.
inline constexpr Duration kDropDeferral = 40s;

inline constexpr Backoff kCandidateBackoff(20s, 40s);
inline constexpr Backoff kJoinBackoff(100ms, 8s);
inline constexpr Backoff kRefreshBackoff(250ms, 1min);
inline constexpr Backoff kUndialableBackoff(5s, kMaxUndialableCheckInterval);
inline constexpr Backoff kNotificationBackoff(100ms, 3200ms);
inline constexpr Backoff kSnapshotBackoff(2s, 10min);

inline constexpr int kMaxGossipHopCount = 8;

static_assert(kMaxGossipHopCount * kRedialDelay <= kProbeHedgeDelay, "paced gossip is not late");
static_assert(add_max_jitter(kRelayRenewalInterval) + kProbeHedgeDelay <= kEvictionDelay,
              "a node returns to a restarted relay before it is evicted");
// The reports reach the section, and for a relayed node so does a record that refutes them.
static_assert(kProbeInterval + std::max(kReportDelay + kProbeHedgeDelay, 2 * kProbeTimeout) +
                      2 * kProbeHedgeDelay + kProbeTimeout <=
                  kMaxFailureDetectionTime,
              "a dead or undialable node leaves the tables of its section in time");
static_assert(add_max_jitter(kSelfCheckInterval) + 2 * (kWitnessDialTimeout + 3 * kSeedHedgeDelay) +
                      kProbeHedgeDelay <=
                  kMaxFailureDetectionTime,
              "a node that only its monitors can still dial withdraws in time");
static_assert(2 * (add_max_jitter(kMaxUndialableCheckInterval) + kWitnessDialTimeout) <=
                  2 * kMaxFailureDetectionTime,
              "a node notices its open port within two minutes, although one witness fails");
static_assert(kKeepAliveInterval + kEvictionDelay + kProbeTimeout <= 2 * kMaxFailureDetectionTime,
              "a dead node leaves all buckets within two minutes");
static_assert(add_max_jitter(kRelayRenewalInterval) + kProbeHedgeDelay + 2 * kProbeTimeout <=
                  kMaxGracePeriod,
              "a slow renewal ends before the reservation does");
static_assert(kProbeInterval + kProbeTimeout < kEvictionDelay,
              "a node with one live peer never counts as cut off");
static_assert(kProbeInterval + kEvictionDelay < kMaxFailureDetectionTime,
              "the first report about a peer outlasts the arrival of the second");

}  // namespace larkspur::membership
