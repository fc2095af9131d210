// A node keeps only the bands whose chunks it can store, and takes back those that fit again.
#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

// A chunk can have had all seven copies on the failed nodes.
void forget_lost_chunks(TestNetwork& network) {
  std::erase_if(network.addresses, [&](const ChunkAddress& address) {
    return std::ranges::none_of(network.nodes, [&](const Machine& node) {
      return node.get_node() != nullptr && node.has_chunk(address);
    });
  });
}

class BandRelease : public ::testing::Test {
 protected:
  BandRelease() { network.seed_chunks(600); }

  int count_bands() const { return machine.get_record()->active_mask.count_bands(); }

  // Sets the capacity so that the chunks of which `node` is a member take `fullness` of it.
  void set_member_fullness(const Machine& node, double fullness) {
    const auto count = std::ranges::count_if(network.addresses, [&](const ChunkAddress& address) {
      const std::vector<Machine*> holders = network.rank_holders(address);
      return std::ranges::find(holders, &node) - holders.begin() < 5;
    });
    node.host.disk.capacity_bytes =
        static_cast<uint64_t>(static_cast<double>(count) / fullness) * kMiB;
  }

  void restart_node(size_t position_count) {
    machine.kill_node();
    machine.options.replication.position_count = position_count;
    machine.start_node();
    network.world.run_for(1min);
  }

  // Adds chunks that `machine` has to fetch.
  void seed_other_nodes() {
    const bool was_over_quota = std::exchange(machine.host.disk.is_over_quota, true);
    network.seed_chunks(100);
    machine.host.disk.is_over_quota = was_over_quota;
    ASSERT_GT(network.count_missing_member_replicas(), 0);
  }

  TestNetwork network{16};
  Machine& machine = network.nodes[15];
};

TEST_F(BandRelease, CompletesTheGroupsOfANodeThatFailuresFill) {
  set_member_fullness(machine, 0.78);
  network.world.run_for(2min);
  ASSERT_EQ(count_bands(), 16);
  for (size_t index = 3; index < 11; ++index) TestNetwork::kill_node(network.nodes[index]);
  forget_lost_chunks(network);
  EXPECT_TRUE(network.wait_until_repaired(9min));
  network.world.run_for(10min);
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  EXPECT_GE(count_bands(), 4);
}

TEST_F(BandRelease, DoesNotSpreadIfFailuresFillAllNodes) {
  for (const Machine& node : network.nodes) set_fullness(node, 0.78);
  for (size_t index = 3; index < 11; ++index) TestNetwork::kill_node(network.nodes[index]);
  network.world.run_for(20min);
  for (const Machine& node : network.nodes) {
    if (node.get_node() != nullptr) EXPECT_GE(node.get_record()->active_mask.count_bands(), 14);
  }
}

TEST_F(BandRelease, NeedsNoDeletion) {
  for (const auto& [address, replica] : machine.get_replicas())
    machine.host.disk.unremovable_addresses.insert(address);
  set_fullness(machine, 1);
  seed_other_nodes();
  EXPECT_TRUE(network.wait_until_repaired(5min));
  machine.host.disk.capacity_bytes = 1024 * kGiB;
  EXPECT_TRUE(network.wait_until([&] { return count_bands() == 16; }, 2min));
}

TEST_F(BandRelease, UsesTheStandbySpaceOfNearlyFullNeighbors) {
  for (const Machine& node : network.nodes) set_fullness(node, 0.85);
  set_fullness(machine, 3);
  seed_other_nodes();
  EXPECT_TRUE(network.wait_until_repaired(9min));
}

TEST_F(BandRelease, FollowsALackOfSpaceThatTheCapacityDoesNotShow) {
  machine.host.disk.is_over_quota = true;
  seed_other_nodes();
  network.world.run_for(9min);
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  EXPECT_LT(get_counters(machine).fetched_bytes, 100 * kMiB);
  machine.host.disk.is_over_quota = false;
  EXPECT_TRUE(network.wait_until_active(20min));
}

TEST_F(BandRelease, IsDroppedIfSpaceReturnsWhileThePeersAreAsked) {
  machine.host.link.latency = 200ms;
  const size_t request_count = network.count_requests<wire::GetRepairStatusRequest>();
  set_fullness(machine, 4);
  ASSERT_TRUE(network.world.run_until(
      [&] { return network.count_requests<wire::GetRepairStatusRequest>() > request_count; }, 5min,
      50ms));
  machine.host.disk.capacity_bytes = 1024 * kGiB;
  EXPECT_FALSE(network.world.run_until([&] { return count_bands() < 16; }, 30s, 50ms));
}

TEST_F(BandRelease, IsNotUndoneAgainAndAgain) {
  for (const size_t position_count : {2, 1}) {
    machine.host.disk.capacity_bytes = 1024 * kGiB;
    restart_node(position_count);
    set_member_fullness(machine, 0.92);
    network.world.run_for(10min);
    const uint64_t sequence = machine.get_record()->sequence;
    network.world.run_for(20min);
    EXPECT_EQ(machine.get_record()->sequence, sequence);
    EXPECT_EQ(count_bands(), position_count - 1);
  }
}

TEST_F(BandRelease, OfTheLastBandEndsOnceTheNetworkHasGrown) {
  restart_node(1);
  set_member_fullness(machine, 1);
  ASSERT_TRUE(network.wait_until([&] { return count_bands() == 0; }, 5min));
  network.start_new_nodes(16);
  network.world.run_for(70min);
  EXPECT_EQ(count_bands(), 1);
}

TEST_F(BandRelease, IsNotSubtractedFromALowerSetting) {
  set_fullness(machine, 4);
  network.world.run_for(10min);
  const int kept_count = count_bands();
  ASSERT_TRUE(kept_count > 1 && kept_count <= 8) << kept_count;
  restart_node(kept_count);
  EXPECT_EQ(count_bands(), kept_count);
}

// This disk makes the deletions take as long as those of terabytes.
TEST_F(BandRelease, DoesNotWaitForSlowDeletions) {
  machine.host.disk.sync_latency = 2500ms;
  network.seed_chunks(2400);
  set_fullness(machine, 4);
  seed_other_nodes();
  EXPECT_TRUE(network.wait_until_repaired(9min));
}

TEST(BandReleaseOfManyBands, CompletesTheGroupsInTime) {
  TestNetwork network(0, {.parameters = {.max_position_count = 256,
                                         .slot_count = 16,
                                         .failure_domain = FailureDomain::kNode}});
  for (int count = 0; count < 12; ++count)
    network.register_machine().options.replication.position_count = 256;
  network.start_nodes();
  network.seed_chunks(3000);
  set_fullness(network.nodes.back(), 4);
  network.seed_chunks(300);
  ASSERT_GT(network.count_missing_member_replicas(), 0);
  EXPECT_TRUE(network.wait_until_repaired(3min));
  EXPECT_GT(network.nodes.back().get_record()->active_mask.count_bands(), 16);
}

TEST(BandReleaseInSmallNetwork, NeedsAGroupOfOtherFailureDomains) {
  TestNetwork network(5, {.parameters = {.failure_domain = FailureDomain::kSubnet}});
  for (int index = 0; index < 2; ++index) {
    Machine& neighbor = network.register_machine();
    network.world.get_network().assign_address_in_subnet(neighbor.host, network.nodes[3].host);
    TestNetwork::start_node(neighbor);
  }
  ASSERT_TRUE(network.wait_until_active(3min));
  network.seed_chunks(100);
  set_fullness(network.nodes[4], 0.92);
  network.world.run_for(10min);
  EXPECT_EQ(network.nodes[4].get_record()->active_mask.count_bands(), 16);
}

// Nodes 0 and 1 are large, and the others are full once only `survivor_count` nodes remain.
void fill_small_nodes(TestNetwork& network, size_t survivor_count) {
  network.seed_chunks(600);
  for (size_t index = 2; index < network.nodes.size(); ++index)
    network.nodes[index].host.disk.capacity_bytes = 128 * kMiB;
  network.world.run_for(2min);
  for (size_t index = survivor_count; index < network.nodes.size(); ++index)
    TestNetwork::kill_node(network.nodes[index]);
  forget_lost_chunks(network);
}

TEST(BandReleaseAmongFullNodes, DoesNotCascade) {
  TestNetwork network(36);
  fill_small_nodes(network, 15);
  network.world.run_for(10min);
  for (size_t index = 0; index < 15; ++index)
    EXPECT_TRUE(network.nodes[index].get_record()->has_active_positions());
}

// Its report of spare space could be false.
TEST(BandReleaseAmongFullNodes, DoesNotFollowOneEmptyNode) {
  TestNetwork network(36);
  fill_small_nodes(network, 22);
  network.nodes[1].host.disk.capacity_bytes = 128 * kMiB;
  network.world.run_for(10min);
  for (size_t index = 2; index < 22; ++index)
    EXPECT_GE(network.nodes[index].get_record()->active_mask.count_bands(), 8) << index;
}

// With both large nodes in every group, the small ones would be 70% full.
TEST(BandReleaseAmongFullNodes, UsesTwoEmptyNodes) {
  TestNetwork network(36);
  fill_small_nodes(network, 22);
  EXPECT_TRUE(network.wait_until_repaired(10min));
}

}  // namespace
}  // namespace larkspur::replication
