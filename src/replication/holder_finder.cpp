#include "replication/holder_finder.hpp"

#include <algorithm>

#include "dht/group_finder.hpp"

namespace larkspur::replication {
namespace {

constexpr Duration kMaxLookupAge = 20s;

}  // namespace

Task<Result<std::vector<RecordPtr>>> HolderFinder::find_other_holders(ChunkAddress address) {
  const Position target = address.get_prefix();
  if (auto ranking = rank_neighbors(target); is_exact(target, ranking)) co_return ranking;

  const size_t count = std::min(3 * context_.get_parameters().get_copy_count(), kMaxLookupCount);
  CO_ASSIGN_OR_RETURN(
      neighbors_, co_await context_.membership.find_nearest(target, count, PositionSet::kActive));
  ++lookup_count_;
  lookup_target_ = target;
  lookup_time_ = context_.get_time();
  radius_ = neighbors_.size() < count
                ? std::numeric_limits<uint64_t>::max()
                : *compute_distance(*neighbors_.back(), target, PositionSet::kActive);
  std::erase_if(neighbors_, [own_id = context_.get_own_id()](const RecordPtr& peer) {
    return peer->id == own_id;
  });
  co_return rank_neighbors(target);
}

std::vector<RecordPtr> HolderFinder::rank_neighbors(Position target) const {
  const NetworkParameters& parameters = context_.get_parameters();
  return rank_nodes(neighbors_, target, parameters.get_copy_count(), parameters.failure_domain);
}

bool HolderFinder::is_exact(Position target, const std::vector<RecordPtr>& ranking) const {
  if (!lookup_time_ || context_.get_time() - *lookup_time_ > kMaxLookupAge) return false;
  if (radius_ == std::numeric_limits<uint64_t>::max()) return true;
  if (ranking.size() < context_.get_parameters().get_copy_count()) return false;
  // Every nearer node lies in the subtree that spans both targets and the farthest holder.
  const uint64_t distance = *compute_distance(*ranking.back(), target, PositionSet::kActive);
  return std::bit_width(distance | (target ^ lookup_target_)) < std::bit_width(radius_);
}

}  // namespace larkspur::replication
