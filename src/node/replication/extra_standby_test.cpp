// A network that raises extra_standby_count while it has chunks.
#include <ranges>

#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

class ExtraStandby : public testing::Test {
 protected:
  // The refill then takes about 20 minutes.
  void start_slow_refill() {
    network.seed_chunks(2400);
    for (const TestNetwork::Machine& node : network.nodes)
      node.host.link.down_bytes_per_second = 100e3;
    network.world.get_config().parameters.extra_standby_count = 1;
    network.world.run_for(8min);
    ASSERT_GT(network.count_transfers(), 100);
  }

  TestNetwork network{24};
};

TEST_F(ExtraStandby, IsFetchedOnceAndThenOwed) {
  network.seed_chunks(600);
  network.world.get_config().parameters.extra_standby_count = 1;
  ASSERT_TRUE(network.wait_until([&] { return network.count_transfers() >= 600; }, 10min));
  network.world.run_for(1min);
  EXPECT_EQ(network.count_missing_replicas(8), 0);
  EXPECT_EQ(network.count_transfers(), 600);
  for (const TestNetwork::Machine& node : network.nodes)
    EXPECT_EQ(node.get_replicator().get_status().owed_bytes, node.get_replicas().size() * kMiB);

  const size_t request_count = network.count_requests<wire::ListChunksRequest>();
  network.seed_chunks(200);
  network.world.run_for(15min);
  EXPECT_EQ(network.count_requests<wire::ListChunksRequest>(), request_count);
}

TEST_F(ExtraStandby, RefillYieldsToMemberCopies) {
  start_slow_refill();
  for (size_t index = 19; index < 24; ++index) network.nodes[index].kill_node();
  std::map<const TestNetwork::Machine*, int> missing_counts;
  int max_missing_count = 0;
  for (const ChunkAddress& address : network.addresses) {
    for (const TestNetwork::Machine* member : network.rank_holders(address) | std::views::take(5)) {
      if (!member->has_chunk(address))
        max_missing_count = std::max(max_missing_count, ++missing_counts[member]);
    }
  }
  ASSERT_GT(max_missing_count, 10);
  // Four refills may be running, and the detection takes 20 s.
  EXPECT_TRUE(network.wait_until_repaired((max_missing_count + 4) * 10'500ms + 20s));
}

TEST_F(ExtraStandby, RefillDoesNotDelayARestart) {
  start_slow_refill();
  network.nodes[20].kill_node();
  network.nodes[20].start_node();
  EXPECT_TRUE(network.wait_until_active(1min));
}

}  // namespace
}  // namespace larkspur::replication
