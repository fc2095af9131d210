// The order of repair while many nodes are off for hours, and links are the limit.
#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

TEST(Night, ReturningNodeIsActiveBeforeItHasWhatItInherits) {
  TestNetwork network(16);
  network.seed_chunks(3000);
  TestNetwork::Machine& machine = network.nodes.back();
  TestNetwork::kill_node(machine);
  for (size_t index = 10; index < 15; ++index) TestNetwork::kill_node(network.nodes[index]);
  network.world.run_for(10min);
  // These stand for the uploads of the night, and take 262 s.
  auto& replicas = machine.get_replicas();
  replicas.erase(replicas.begin(), std::next(replicas.begin(), 50));
  machine.host.link.down_bytes_per_second = 200e3;
  TestNetwork::start_node(machine);
  EXPECT_TRUE(network.wait_until_active(7min));
  EXPECT_GT(network.count_missing_member_replicas(), 50);
  machine.host.link = {};
  EXPECT_TRUE(network.wait_until_repaired(5min));
}

TEST(Night, NextMemberIsRefilledBeforeLastStandby) {
  TestNetwork network(16, {.parameters = {.standby_refill_delay = 2min}});
  network.seed_chunks(1500);
  TestNetwork::Machine& machine = network.nodes[5];
  machine.host.link.down_bytes_per_second = 200e3;
  for (size_t index = 13; index < 16; ++index) TestNetwork::kill_node(network.nodes[index]);
  std::vector<ChunkAddress> addresses = network.addresses;
  std::erase_if(addresses, [&](const ChunkAddress& address) {
    return network.rank_holders(address)[5] != &machine || machine.has_chunk(address);
  });
  ASSERT_GT(addresses.size(), 30);
  const auto has_chunk = [&](const ChunkAddress& address) { return machine.has_chunk(address); };
  ASSERT_TRUE(network.wait_until([&] { return std::ranges::all_of(addresses, has_chunk); }, 1h));
  EXPECT_GT(network.count_missing_replicas(7), 30);
}

TEST(Night, GroupsNeedNoTransferInAnyOrderOfDeparturesAfterTheFirstNight) {
  TestNetwork network(14);
  network.seed_chunks(300);
  for (size_t index = 9; index < 14; ++index) TestNetwork::kill_node(network.nodes[index]);
  network.world.run_for(190min);
  for (size_t index = 9; index < 14; ++index) TestNetwork::start_node(network.nodes[index]);
  network.world.run_for(30min);
  for (size_t index = 9; index < 14; ++index) {
    TestNetwork::kill_node(network.nodes[index]);
    EXPECT_EQ(network.count_missing_member_replicas(), 0) << index;
  }
}

}  // namespace
}  // namespace larkspur::replication
