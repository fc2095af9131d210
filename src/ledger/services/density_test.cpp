#include "ledger/services/density.hpp"

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "common/protocol/placement.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kGroupSize = 5;

// Nodes with 1 to 64 bands.
class DensityTest : public testing::Test {
 protected:
  // One node in `subnet_divisor` is outside the one subnet that all others share.
  void add_nodes(uint32_t count, uint32_t subnet_divisor = 1) {
    for (uint32_t index = 0; index < count; ++index) {
      NodeRecord record{.id = random.generate_id<NodeId>()};
      record.endpoint.address = IpAddress::from_v4(index % subnet_divisor == 0 ? index << 8 : 0);
      record.active_mask = make_position_mask(size_t{1} << random.generate_below(7));
      nodes.push_back(std::make_shared<const NodeRecord>(std::move(record)));
    }
  }

  std::vector<GroupSample> sample_groups(size_t count) {
    std::vector<GroupSample> samples(count);
    for (auto& [target, group] : samples) {
      target = random();
      group = rank_nodes(nodes, target, kGroupSize, FailureDomain::kSubnet);
    }
    return samples;
  }

  Density estimate() { return estimate_density(sample_groups(16), kGroupSize); }

  int count_implausible_groups(const Density& density) {
    wire::Beacon beacon;
    beacon.set_node_count(density.node_count);
    beacon.set_position_count(density.position_count);
    int count = 0;
    for (const auto& [target, group] : sample_groups(200)) {
      const uint64_t distance = *compute_distance(*group.back(), target, PositionSet::kActive);
      if (!is_plausible_distance(distance, beacon)) ++count;
    }
    return count;
  }

  SeededRandom random{1};
  std::vector<RecordPtr> nodes;
};

TEST_F(DensityTest, EstimatesPositionsWithinFactorOfTwo) {
  add_nodes(2000);
  size_t position_count = 0;
  for (const RecordPtr& node : nodes) position_count += count_active_positions(*node);
  for (int round = 0; round < 20; ++round) {
    const Density density = estimate();
    EXPECT_GT(density.position_count, position_count / 2);
    EXPECT_LT(density.position_count, position_count * 2);
  }
}

TEST_F(DensityTest, StaleEstimateSurvivesLossOfThreeQuarters) {
  add_nodes(2000);
  const Density density = estimate();
  nodes.resize(500);
  EXPECT_EQ(count_implausible_groups(density), 0);
}

TEST_F(DensityTest, CrowdedSubnetDoesNotInflateEstimate) {
  add_nodes(4000, 20);
  EXPECT_EQ(count_implausible_groups(estimate()), 0);
}

TEST_F(DensityTest, GroupsOfFewColludersAreImplausible) {
  add_nodes(2000);
  const Density density = estimate();
  nodes.resize(10);
  EXPECT_GT(count_implausible_groups(density), 190);
}

TEST_F(DensityTest, IncompleteGroupTurnsCheckOff) {
  add_nodes(4);
  EXPECT_EQ(estimate().node_count, 0);
}

}  // namespace
}  // namespace larkspur::ledger
