#include "protocol/placement.hpp"

#include <algorithm>
#include <tuple>

namespace larkspur {

std::optional<uint64_t> compute_distance(std::span<const Position> positions, Position target) {
  if (positions.empty()) return std::nullopt;
  uint64_t distance = std::numeric_limits<uint64_t>::max();
  for (const Position position : positions) distance = std::min(distance, position ^ target);
  return distance;
}

std::optional<uint64_t> compute_distance(const NodeRecord& record, Position target,
                                         PositionSet set) {
  const auto active = compute_distance(record.active_positions, target);
  if (set == PositionSet::kActive) return active;
  const auto syncing = compute_distance(record.syncing_positions, target);
  if (active && syncing) return std::min(active, syncing);
  return active ? active : syncing;
}

std::vector<RecordPtr> rank_nodes(std::span<const RecordPtr> candidates, Position target,
                                  size_t count, FailureDomain failure_domain, PositionSet set) {
  struct Entry {
    uint64_t distance;
    const RecordPtr* record;
  };
  std::vector<Entry> entries;
  entries.reserve(candidates.size());
  for (const RecordPtr& record : candidates) {
    if (const auto distance = compute_distance(*record, target, set)) {
      entries.push_back({*distance, &record});
    }
  }
  std::ranges::sort(entries, {}, [](const Entry& entry) {
    return std::tie(entry.distance, (*entry.record)->id);
  });

  std::vector<RecordPtr> ranking;
  for (const Entry& entry : entries) {
    if (ranking.size() == count) break;
    const auto shares_subnet = [&](const RecordPtr& nearer) {
      return nearer->endpoint.address.get_subnet() ==
             (*entry.record)->endpoint.address.get_subnet();
    };
    if (failure_domain == FailureDomain::kNode || std::ranges::none_of(ranking, shares_subnet)) {
      ranking.push_back(*entry.record);
    }
  }
  return ranking;
}

bool is_plausible_distance(uint64_t distance, const wire::Beacon& beacon) {
  // The number of positions within a distance is Poisson-distributed. With a mean of 128, fewer
  // than 9 has a probability of 1e-15 even if the beacon overestimates the density twofold.
  constexpr double kMaxExpectedPositionCount = 128;
  const double fraction = static_cast<double>(distance) * 0x1p-64;
  return beacon.node_count() < kMinPlausibilityNodeCount ||
         fraction * static_cast<double>(beacon.position_count()) <= kMaxExpectedPositionCount;
}

}  // namespace larkspur
