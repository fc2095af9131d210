// A member whose firewall drops all its new outbound connections.
#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

TEST(OutboundBlock, MemberLosesItsRankAndItsLastCopiesAreRepaired) {
  for (const Duration delay : {0min, 2min, 20min}) {
    TestNetwork network(20);
    network.seed_chunks(100);
    const std::vector<TestNetwork::Machine*> holders = network.rank_holders(network.addresses[0]);
    const TestNetwork::Machine& blocked = *holders[0];
    network.world.get_network().set_dial_filter(
        [&](const sim::Host& source, const sim::Host&) { return &source == &blocked.host; });
    network.world.run_for(delay);
    for (size_t rank = 1; rank < holders.size(); ++rank) TestNetwork::kill_node(*holders[rank]);
    network.world.run_for(10min);
    EXPECT_FALSE(blocked.get_record()->has_active_positions()) << delay / 1min;
    EXPECT_EQ(network.count_missing_member_replicas(), 0) << delay / 1min;

    network.world.get_network().set_dial_filter({});
    EXPECT_TRUE(network.wait_until_active(10min)) << delay / 1min;
  }
}

TEST(OutboundBlock, LastCopiesOfARestartedMemberAreRepaired) {
  for (const Duration delay : {0s, 60s, 120s, 300s}) {
    TestNetwork network(14);
    network.seed_chunks(100);
    const std::vector<TestNetwork::Machine*> holders = network.rank_holders(network.addresses[0]);
    TestNetwork::Machine& blocked = *holders[0];
    network.world.get_network().set_dial_filter(
        [&](const sim::Host& source, const sim::Host&) { return &source == &blocked.host; });
    network.world.run_for(delay);
    blocked.kill_node();
    blocked.start_node();
    for (size_t rank = 1; rank < holders.size(); ++rank) TestNetwork::kill_node(*holders[rank]);
    network.world.run_for(10min);
    EXPECT_EQ(network.count_missing_member_replicas(), 0) << delay / 1s;
  }
}

}  // namespace
}  // namespace larkspur::replication
