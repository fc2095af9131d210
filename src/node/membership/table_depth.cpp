#include "node/membership/table_depth.hpp"

#include <set>

namespace larkspur::membership {
namespace {

// A shared table splits only above the minimum, so that one node's restart does not toggle it.
constexpr size_t kHysteresisCount = 4;
// From this size a subtree is dense even while its nodes are syncing. Otherwise every node of a
// restarting network would dial all others.
constexpr size_t kAlwaysDenseSize = 4 * kMinSectionSize;

bool is_dense(AddressRange range, std::span<const RecordPtr> members,
              const NetworkParameters& parameters, size_t min_size) {
  // Buckets and lookups lead only to dialable nodes, so other nodes must list a subtree without
  // any.
  if (std::ranges::none_of(members, [&](const RecordPtr& member) {
        return !member->is_relayed() && range.contains(member->id.get_prefix());
      })) {
    return false;
  }
  const size_t min_active_count = 2 * parameters.get_copy_count();
  size_t node_count = 0;
  size_t active_count = 0;
  std::set<IpAddress> active_domains;
  for (const RecordPtr& member : members) {
    if (!range.contains(member->id.get_prefix())) continue;
    if (member->has_active_positions() &&
        (parameters.failure_domain == FailureDomain::kNode ||
         active_domains.insert(get_failure_domain(*member)).second)) {
      ++active_count;
    }
    if (++node_count >= (active_count >= min_active_count ? min_size : kAlwaysDenseSize))
      return true;
  }
  return false;
}

}  // namespace

DepthChoice choose_depth(const dht::PeerTable& table, std::span<const RecordPtr> members,
                         const NetworkParameters& parameters, int max_depth,
                         bool follows_siblings) {
  // During a split, both halves keep the parent's table while a node has bands in it.
  const bool is_splitting = std::ranges::any_of(members, [&](const RecordPtr& member) {
    return get_section(*member).prefix_length < parameters.section_depth;
  });
  const int old_depth = table.get_depth();
  const auto has_enough_nodes = [&](AddressRange range) {
    const size_t margin =
        range.prefix_length > old_depth && !follows_siblings ? kHysteresisCount : 0;
    return is_dense(range, members, parameters, kMinSectionSize + margin);
  };
  // The table says nothing about a larger subtree than its own, so it widens one step at a time.
  int dense_depth = parameters.section_depth - (is_splitting ? 1 : 0);
  while (dense_depth >= std::max(old_depth, 1) &&
         !has_enough_nodes(table.get_own_subtree(dense_depth))) {
    --dense_depth;
  }
  max_depth = std::min(max_depth, dense_depth);
  int depth = std::min(old_depth, max_depth);
  while (depth < max_depth && has_enough_nodes(table.get_bucket_range(depth))) ++depth;
  return {depth, dense_depth};
}

}  // namespace larkspur::membership
