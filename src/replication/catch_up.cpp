#include "replication/catch_up.hpp"

#include <algorithm>

#include "core/coverage_probe.hpp"
#include "replication/timing.hpp"

namespace larkspur::replication {
namespace {

// The waits for too few peers to have all copies of a chunk, for a minority, and for anything.
constexpr Duration kStragglerTimeout = 2s;
constexpr Duration kMinorityTimeout = 20s;
constexpr Duration kStallTimeout = 5min;
static_assert(2 * kQueryTimeout + kMinPeerBackoff < kMinorityTimeout, "each peer is asked twice");
static_assert(kMaxDetectionDelay < kStallTimeout && kStallTimeout < kRepairDeadline);

}  // namespace

void CatchUp::await_peer(uint64_t peer, TimePoint now) {
  awaited_peers_[peer] = false;
  answer_time_ = progress_time_ = now;
}

void CatchUp::record_comparison(uint64_t peer, bool has_succeeded, TimePoint now) {
  if (!std::exchange(awaited_peers_.at(peer), true)) answer_time_ = progress_time_ = now;
  if (has_succeeded) remove_peer(peer);
}

uint64_t CatchUp::compute_pending_mask(TimePoint now, const Remainder& remainder, size_t peer_count,
                                       size_t majority) const {
  if (now - progress_time_ >= kStallTimeout) {
    record_coverage<"replication.catch_up_stalled">();
    return 0;
  }
  size_t tolerated_count =
      peer_count == 0 || now - answer_time_ < kStragglerTimeout ? 0 : (peer_count - 1) / 2;
  if (now - answer_time_ < kMinorityTimeout)
    tolerated_count = std::min(tolerated_count, majority - 1);

  uint64_t mask = remainder.corroborated_mask;
  uint64_t silent_mask = awaited_peers_.empty() ? 0 : ~uint64_t{0};
  size_t silent_count = awaited_peers_.size();
  for (const auto& [peer, peer_mask] : remainder.masks_by_peer) {
    const bool has_failed = failed_peers_.contains(peer);
    (has_failed ? silent_mask : mask) |= peer_mask;
    if (has_failed) ++silent_count;
  }
  if (silent_count > tolerated_count) return mask | silent_mask;
  if (silent_count > 0) record_coverage<"replication.silent_peer_skipped">();
  return mask;
}

}  // namespace larkspur::replication
