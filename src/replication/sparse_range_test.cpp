// Repair of addresses that lie beyond the known range of some of their members.
#include "replication/test_network.hpp"

namespace larkspur::replication {
namespace {

// The upper half of the key space has as many nodes as the parameter. So the other members of its
// addresses are in the lower half, which has enough nodes to be their known range.
class SparseRange : public ::testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    network.add_nodes(36, AddressRange{}.get_half(0));
    network.add_nodes(GetParam(), AddressRange{}.get_half(1));
    ASSERT_TRUE(network.wait_until_active(60s));
    network.world.run_for(2min);
  }

  TestNetwork network{0, {.parameters = {.position_count = 1}}};
};

TEST_P(SparseRange, AllMembersGetTheChunksAfterFailures) {
  network.seed_chunks(400);
  for (size_t index = 4; index < 12; ++index) TestNetwork::kill_node(network.machines[index]);
  TestNetwork::kill_node(network.machines.back());
  ASSERT_GT(network.count_missing_member_replicas(), 0);
  EXPECT_TRUE(network.wait_until_repaired(10min));
}

TEST_P(SparseRange, AllMembersGetAChunkFromOneHolder) {
  network.seed_chunks(200, 1);
  EXPECT_TRUE(network.wait_until_repaired(10min));
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, SparseRange, ::testing::Values(0, 1, 4, 5));

}  // namespace
}  // namespace larkspur::replication
