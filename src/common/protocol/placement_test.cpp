#include "common/protocol/placement.hpp"

#include <gmock/gmock.h>

#include <map>

#include "common/core/random.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;

// At this depth, the first byte of the id decides the order of the nodes.
RecordPtr make_record(uint8_t section, Bands bands = {.active_mask = 1}, uint32_t address = 0) {
  NodeRecord record{.id = {{section}}};
  record.endpoint.address = IpAddress::from_v4(address);
  bands.section_depth = 8;
  record.set_bands(bands);
  return std::make_shared<NodeRecord>(record);
}

TEST(Placement, RanksByTheXorDistanceOfTheNearestActivePosition) {
  constexpr Position kTarget = Position{8} << 56;
  const std::vector nodes = {make_record(7), make_record(15, {.parent_mask = 1}), make_record(9),
                             make_record(8, {.syncing_mask = 1})};
  EXPECT_THAT(rank_nodes(nodes, kTarget, 5, FailureDomain::kNode),
              ElementsAre(nodes[2], nodes[1], nodes[0]));
  EXPECT_THAT(rank_nodes(nodes, kTarget, 2, FailureDomain::kNode, PositionSet::kActiveAndSyncing),
              ElementsAre(nodes[3], nodes[2]));
}

TEST(Placement, SkipsANodeInTheSubnetOfANearerOne) {
  const std::vector nodes = {make_record(1, {1}, 0x7f000101), make_record(2, {1}, 0x7f000102),
                             make_record(3, {1}, 0x7f000201)};
  EXPECT_THAT(rank_nodes(nodes, 0, 2, FailureDomain::kSubnet), ElementsAre(nodes[0], nodes[2]));
}

TEST(Placement, RefusesADistantMemberOnlyInALargeNetwork) {
  wire::Beacon beacon;
  beacon.set_node_count(99);
  beacon.set_position_count(1 << 18);
  EXPECT_TRUE(is_plausible_distance(uint64_t{1} << 60, beacon));
  beacon.set_node_count(1 << 14);
  EXPECT_FALSE(is_plausible_distance(uint64_t{1} << 54, beacon));
  EXPECT_TRUE(is_plausible_distance(uint64_t{1} << 52, beacon));
}

TEST(Placement, ShareFollowsWeightInASectionOfMixedDisks) {
  SeededRandom random(1);
  std::vector<RecordPtr> nodes;
  for (size_t index = 0; index < 468; ++index) {
    NodeRecord record{.id = random.generate_id<NodeId>()};
    record.active_mask = make_position_mask(8UZ << index % 6);
    nodes.push_back(std::make_shared<const NodeRecord>(std::move(record)));
  }
  std::map<int, double> counts_by_weight;
  for (int sample = 0; sample < 3000; ++sample) {
    for (const RecordPtr& holder : rank_nodes(nodes, random(), 8, FailureDomain::kNode))
      ++counts_by_weight[holder->active_mask.count_bands()];
  }
  EXPECT_GE(counts_by_weight[256] / counts_by_weight[32], 7);
}

}  // namespace
}  // namespace larkspur
