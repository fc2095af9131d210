// Chunks that a node lacks although no list of its peers has changed.
#include <ranges>

#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

// Has the store unlist a corrupt copy in a read of which replication gets no result.
void remove_copy_unreported(TestNetwork& network, Machine& machine, ChunkAddress address) {
  machine.get_replicas().at(address).is_corrupt = true;
  ASSERT_FALSE(network.world.run_task(machine.get_process().store.get_chunk(address)));
}

bool attests_missing_chunk(const TestNetwork& network, const Machine& machine) {
  return std::ranges::any_of(network.addresses, [&](const ChunkAddress& address) {
    return !machine.has_chunk(address) && machine.get_replicator().check_attestation(address);
  });
}

class SeededAntiEntropy : public ::testing::TestWithParam<uint64_t> {
 protected:
  size_t generate_below(size_t limit) { return network.world.get_random().generate_below(limit); }
  Duration generate_duration(Duration limit) { return generate_below(limit / 1ms) * 1ms; }

  // Runs for `duration`, in which no node from `first_index` on may attest a chunk that it lacks.
  void run_without_early_attestation(size_t first_index, Duration duration) {
    EXPECT_FALSE(network.wait_until(
        [&] {
          return std::ranges::any_of(network.nodes | std::views::drop(first_index),
                                     std::bind_front(attests_missing_chunk, std::cref(network)));
        },
        duration));
  }

  TestNetwork network{7, {.seed = GetParam()}};
};

INSTANTIATE_TEST_SUITE_P(Seed, SeededAntiEntropy, ::testing::Range<uint64_t>(1, 9));

TEST_P(SeededAntiEntropy, RestoresCopiesThatWereRemovedUnreported) {
  network.seed_chunks(100);
  for (int round = 0; round < 4; ++round) {
    // A node reads its peers' lists only if it has lacked chunks.
    network.start_new_nodes(1);
    for (int step = 0; step < 6; ++step) {
      // Refusals make the nodes drop the needs of that time.
      const Misbehavior misbehavior =
          generate_below(3) == 0 ? Misbehavior::kRefusal : Misbehavior::kNone;
      for (HolderControl& control : network.controls) control.misbehavior = misbehavior;
      network.world.run_for(generate_duration(40s));
      Machine& holder = step % 2 == 0 ? network.nodes[generate_below(network.nodes.size())]
                                      : network.nodes.back();
      const ChunkAddress address = network.addresses[generate_below(network.addresses.size())];
      if (holder.has_chunk(address)) remove_copy_unreported(network, holder, address);
    }
    for (HolderControl& control : network.controls) control.misbehavior = Misbehavior::kNone;
    ASSERT_TRUE(network.wait_until([&] { return network.count_missing_replicas(7) == 0; }, 10min));
  }
}

TEST_P(SeededAntiEntropy, ReturnsToASourceThatRefusedOnceTheOtherHasLeft) {
  for (Machine& machine : network.nodes | std::views::drop(2)) machine.kill_node();
  network.seed_chunks(60);
  network.controls[0].misbehavior = Misbehavior::kRefusal;
  Machine& slow_source = network.nodes[1];
  slow_source.host.link.up_bytes_per_second = 400e3;
  for (Machine& machine : network.nodes | std::views::drop(2)) machine.start_node();
  run_without_early_attestation(2, 10s + generate_duration(20s));
  network.controls[0].misbehavior = Misbehavior::kNone;
  run_without_early_attestation(2, 1s + generate_duration(20s));
  slow_source.get_replicator().start_leaving();
  run_without_early_attestation(2, 1s);
  slow_source.kill_node();
  run_without_early_attestation(2, 2min);
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  EXPECT_TRUE(network.wait_until_active(10s));
}

TEST_P(SeededAntiEntropy, FindsLastCopiesThatDisappearAndReturnAtRandomTimes) {
  for (Machine& machine : network.nodes | std::views::drop(1)) machine.kill_node();
  network.seed_chunks(40);
  Machine& source = network.nodes.front();
  ChunkStore& store = source.get_process().store;
  const auto replicas = source.get_replicas();
  network.controls.front().misbehavior = Misbehavior::kRefusal;
  for (Machine& machine : network.nodes | std::views::drop(1)) machine.start_node();
  for (size_t round = generate_below(3); round < 3; ++round) {
    network.world.run_for(generate_duration(90s));
    for (const ChunkAddress& address : network.addresses)
      ASSERT_TRUE(network.world.run_task(store.remove_chunk(address)));
    network.world.run_for(generate_duration(2min));
    for (const auto& [address, replica] : replicas)
      ASSERT_TRUE(network.world.run_task(store.put_chunk(address, replica.chunk)));
  }
  network.controls.front().misbehavior = Misbehavior::kNone;
  EXPECT_TRUE(network.wait_until([&] { return network.count_missing_replicas(7) == 0; }, 10min));
}

TEST_P(SeededAntiEntropy, ActivatesNoBandWhileAllSourcesRefuse) {
  network.seed_chunks(60);
  for (HolderControl& control : network.controls) control.misbehavior = Misbehavior::kRefusal;
  network.start_new_nodes(1);
  run_without_early_attestation(7, 30s + generate_duration(3min));
  for (HolderControl& control : network.controls) control.misbehavior = Misbehavior::kNone;
  run_without_early_attestation(7, 2min);
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  EXPECT_TRUE(network.nodes.back().is_active());
}

TEST(AntiEntropy, ReplacesAnUnreadableCopyAfterAllSourcesHaveRefused) {
  TestNetwork network(7);
  // So many that the scrubber does not find the copy again.
  network.seed_chunks(2000);
  const ChunkAddress address = network.addresses.front();
  Machine& machine = network.nodes[4];
  machine.get_replicas().at(address).is_unreadable = true;
  for (HolderControl& control : network.controls) control.misbehavior = Misbehavior::kRefusal;
  ASSERT_FALSE(network.world.run_task(machine.get_replicator().verify_stored_chunk(address)));
  network.world.run_for(90s);
  for (HolderControl& control : network.controls) control.misbehavior = Misbehavior::kNone;
  EXPECT_TRUE(
      network.wait_until([&] { return !machine.get_replicas().at(address).is_unreadable; }, 2min));
}

TEST(AntiEntropy, NewBandsFetchTheChunksThatTheNodeDeclinedAsAStandby) {
  TestNetwork network(
      7, {.parameters = {.max_position_count = 64, .failure_domain = FailureDomain::kNode}});
  network.seed_chunks(300);
  Machine& machine = network.nodes[4];
  set_fullness(machine, 0.93);
  // Standby copies are taken again only below 70%.
  ASSERT_TRUE(network.wait_until([&] { return machine.get_replicas().size() < 290; }, 2min));
  network.world.run_for(3min);
  const size_t declined_count = network.count_missing_replicas(7);
  ASSERT_GT(declined_count, 10);
  set_fullness(machine, 0.75);
  machine.get_replicator().set_position_count(24);
  EXPECT_FALSE(network.wait_until([&] { return attests_missing_chunk(network, machine); }, 2min));
  EXPECT_EQ(machine.get_record()->active_mask.count_bands(), 24);
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
}

// The first node has the only copies, in a segment that disappears and returns.
class ReturningSegment : public ::testing::Test {
 protected:
  void start_network(size_t node_count) {
    network.emplace(node_count);
    while (chunks.size() < 40) {
      chunks.push_back(network->make_chunk());
      network->addresses.push_back(chunks.back().address);
    }
  }
  ChunkStore& get_store() { return network->nodes.front().get_process().store; }
  void add_chunks() {
    for (const TestNetwork::Chunk& chunk : chunks) {
      ASSERT_TRUE(network->world.run_task(
          get_store().put_chunk(chunk.address, {chunk.payload, chunk.proof.SerializeAsString()})));
    }
  }
  void report_recovery() { ++network->nodes.front().host.disk.recovery_count; }
  // Has the peers see the lists, fail to fetch the chunks, and then see an empty store.
  void announce_and_remove_chunks() {
    network->controls.front().misbehavior = Misbehavior::kRefusal;
    add_chunks();
    network->world.run_for(2min);
    for (const ChunkAddress& address : network->addresses)
      ASSERT_TRUE(network->world.run_task(get_store().remove_chunk(address)));
    network->world.run_for(3min);
    network->controls.front().misbehavior = Misbehavior::kNone;
  }

  std::optional<TestNetwork> network;
  std::vector<TestNetwork::Chunk> chunks;
};

TEST_F(ReturningSegment, IsAnnouncedToPeersThatHaveSeenTheEmptyStore) {
  start_network(7);
  announce_and_remove_chunks();
  add_chunks();
  EXPECT_TRUE(network->wait_until_repaired(90s));
}

// In turn, a section of 470 nodes would take over an hour.
TEST_F(ReturningSegment, IsAnnouncedToAllPeersAtOnce) {
  start_network(24);
  add_chunks();
  report_recovery();
  EXPECT_TRUE(network->wait_until_repaired(30s));
}

// One node is unreachable, and has the only copy of a chunk that the members lack.
class LateHandoff : public ::testing::Test {
 protected:
  LateHandoff() {
    network.seed_chunks(20);
    source.host.firewall = sim::Firewall::kDrop;
    network.world.run_for(6min);
    EXPECT_FALSE(source.get_replicator().get_status().is_handing_off);
  }

  TestNetwork network{
      8, {.parameters = {.failure_domain = FailureDomain::kNode, .allows_relayed_nodes = false}}};
  Machine& source = network.nodes[5];
};

TEST_F(LateHandoff, OffersAChunkThatReturnsAfterTheFirstScan) {
  const TestNetwork::Chunk chunk = network.make_chunk();
  network.addresses.push_back(chunk.address);
  ASSERT_TRUE(network.world.run_task(source.get_process().store.put_chunk(
      chunk.address, {chunk.payload, chunk.proof.SerializeAsString()})));
  EXPECT_TRUE(network.wait_until_repaired(2min));
}

TEST_F(LateHandoff, OffersAChunkThatAllMembersHaveLost) {
  const ChunkAddress address = source.get_replicas().begin()->first;
  for (Machine& machine : network.nodes) {
    if (&machine != &source && machine.has_chunk(address))
      remove_copy_unreported(network, machine, address);
  }
  EXPECT_TRUE(network.wait_until_repaired(3min));
}

}  // namespace
}  // namespace larkspur::replication
