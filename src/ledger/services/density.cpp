#include "ledger/services/density.hpp"

#include "common/protocol/placement.hpp"

namespace larkspur::ledger {

Density estimate_density(std::span<const GroupSample> samples, size_t group_size) {
  double covered_fraction = 0;
  double position_count = 0;
  double node_count = 0;
  for (const auto& [target, group] : samples) {
    if (group.size() < group_size) return {};
    const uint64_t distance = *compute_distance(*group.back(), target, PositionSet::kActive);
    covered_fraction += static_cast<double>(distance) * 0x1p-64;
    for (const RecordPtr& member : group) {
      position_count += 1;
      // A node is sampled in proportion to its positions.
      node_count += 1 / static_cast<double>(count_active_positions(*member));
    }
  }
  if (covered_fraction == 0) return {};
  return {static_cast<uint64_t>(node_count / covered_fraction),
          static_cast<uint64_t>(position_count / covered_fraction)};
}

}  // namespace larkspur::ledger
