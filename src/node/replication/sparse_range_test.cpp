// Repair in a section that has fewer nodes than a group and its standbys.
#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

// The upper section has as many nodes as the parameter, so the other holders of its addresses are
// in the lower one, which has enough nodes for a table of its own.
class SparseRange : public ::testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    for (const unsigned section : {0, 1}) {
      while (machines.size() < 36 + section * GetParam()) {
        TestNetwork::Machine& machine = network.register_machine();
        if (machine.identity.id.get_prefix() >> 63 == section) machines.push_back(&machine);
      }
    }
    auto& endpoints = network.world.get_config().bootstrap_endpoints;
    for (size_t index = 0; index < endpoints.size(); ++index) {
      endpoints[index] = sim::get_host_port(machines[index]->host);
    }
    for (TestNetwork::Machine* machine : machines) machine->start_node();
    ASSERT_TRUE(network.wait_until_active(60s));
    network.world.run_for(2min);
  }

  TestNetwork network{0, {.parameters = {.position_count = 1, .section_depth = 1}}};
  std::vector<TestNetwork::Machine*> machines;
};

TEST_P(SparseRange, AllMembersGetTheChunksAfterFailures) {
  network.seed_chunks(400);
  for (size_t index = 4; index < 12; ++index) TestNetwork::kill_node(*machines[index]);
  TestNetwork::kill_node(*machines.back());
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
