#include "replication/join_deferral.hpp"

#include <algorithm>

namespace larkspur::replication {
namespace {

// Twice the interval at which a joiner activates its positions.
constexpr Duration kDeferralDuration = 60s;
// With one, a single failure could leave the active group without the chunk.
constexpr size_t kMinActiveCopyCount = 2;

}  // namespace

void JoinDeferral::record_own_activation() { end_time_ = context_.get_time() + kDeferralDuration; }

void JoinDeferral::record_group_change() {
  if (context_.get_time() < end_time_) end_time_ = context_.get_time() + kDeferralDuration;
}

TimePoint JoinDeferral::get_end_time() const {
  const bool is_syncing = context_.membership.get_own_record()->syncing_mask != 0;
  return is_syncing ? context_.get_time() + kDeferralDuration : end_time_;
}

bool JoinDeferral::is_deferred(const ChunkAddress& address) const {
  if (context_.get_time() >= get_end_time()) return false;
  const Position target = address.get_prefix();
  const auto own_distance = compute_distance(*context_.membership.get_own_record(), target,
                                             PositionSet::kActiveAndSyncing);
  const auto is_outranked = [&](size_t count, PositionSet set) {
    const std::vector<RecordPtr> nearest = context_.membership.rank_nearest(target, count, set);
    return nearest.size() == count && compute_distance(*nearest.back(), target, set) < own_distance;
  };
  return is_outranked(context_.get_parameters().get_copy_count(), PositionSet::kActiveAndSyncing) &&
         is_outranked(kMinActiveCopyCount, PositionSet::kActive);
}

}  // namespace larkspur::replication
