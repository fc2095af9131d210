#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

TEST(SlowJoiner, IsActiveWithinTwoMinutesIfItsMemberCopiesTakeLess) {
  TestNetwork network(13);
  network.seed_chunks(290);
  TestNetwork::Machine& joiner = network.register_machine();
  joiner.host.link.down_bytes_per_second = kMiB;
  joiner.start_node();
  const bool is_active_in_time = network.wait_until_active(120s);
  ASSERT_TRUE(network.wait_until_active(120s));
  ASSERT_EQ(network.count_missing_member_replicas(), 0);
  const auto member_count =
      std::ranges::count_if(network.addresses, [&](const ChunkAddress& address) {
        const auto holders = network.rank_holders(address);
        return std::ranges::find(holders, &joiner) - holders.begin() < 5;
      });
  ASSERT_LT(member_count, 115) << "each member copy takes one second";
  EXPECT_TRUE(is_active_in_time) << member_count << " member copies";
}

TEST(SlowJoiner, GetsItsMemberCopiesAlthoughAnotherJoinerWillDisplaceIt) {
  TestNetwork network(12);
  network.seed_chunks(2000);
  TestNetwork::Machine& joiner = network.register_machine();
  TestNetwork::Machine& slower_joiner = network.register_machine();
  joiner.host.link.down_bytes_per_second = 150e3;
  slower_joiner.host.link.down_bytes_per_second = 5e3;
  joiner.start_node();
  slower_joiner.start_node();
  const auto count_active_bands = [](const TestNetwork::Machine& machine) {
    return machine.get_node()->get_membership().get_own_record()->active_mask.count_bands();
  };
  ASSERT_TRUE(network.wait_until([&] { return count_active_bands(joiner) >= 4; }, 1h));
  EXPECT_TRUE(network.wait_until_repaired(10min));
  EXPECT_LT(count_active_bands(joiner), 16);
  EXPECT_LT(count_active_bands(slower_joiner), 2);
}

TEST(SlowJoiner, ResumesAfterARestartWithoutItsStandbyCopies) {
  TestNetwork network(13);
  network.seed_chunks(1000);
  TestNetwork::Machine& joiner = network.register_machine();
  joiner.host.link.down_bytes_per_second = 200e3;
  joiner.start_node();
  ASSERT_TRUE(network.wait_until_active(1h));
  joiner.kill_node();
  network.world.run_for(1min);
  joiner.start_node();
  EXPECT_TRUE(network.wait_until_active(2min));
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  EXPECT_GT(network.count_missing_replicas(7), 50);
  EXPECT_TRUE(network.wait_until([&] { return network.count_missing_replicas(7) == 0; }, 20min));
}

}  // namespace
}  // namespace larkspur::replication
