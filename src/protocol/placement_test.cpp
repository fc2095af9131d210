#include "protocol/placement.hpp"

#include <gmock/gmock.h>

namespace larkspur {
namespace {

using testing::ElementsAre;

RecordPtr make_record(uint32_t address, std::vector<Position> active,
                      std::vector<Position> syncing = {}) {
  NodeRecord record;
  record.id = compute_node_id({}, encode_big_endian(address));
  record.endpoint.address = IpAddress::from_v4(address);
  record.active_positions = std::move(active);
  record.syncing_positions = std::move(syncing);
  return std::make_shared<NodeRecord>(record);
}

TEST(Placement, RanksByTheXorDistanceOfTheNearestActivePosition) {
  const std::vector nodes = {make_record(1, {7}), make_record(2, {64, 15}), make_record(3, {9}),
                             make_record(4, {}, {8})};
  EXPECT_THAT(rank_nodes(nodes, 8, 5, FailureDomain::kNode),
              ElementsAre(nodes[2], nodes[1], nodes[0]));
  EXPECT_THAT(rank_nodes(nodes, 8, 2, FailureDomain::kNode, PositionSet::kActiveAndSyncing),
              ElementsAre(nodes[3], nodes[2]));
}

TEST(Placement, SkipsANodeInTheSubnetOfANearerOne) {
  const std::vector nodes = {make_record(0x7f000101, {1}), make_record(0x7f000102, {2}),
                             make_record(0x7f000201, {3})};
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

}  // namespace
}  // namespace larkspur
