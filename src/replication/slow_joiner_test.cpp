#include "replication/test_network.hpp"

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

}  // namespace
}  // namespace larkspur::replication
