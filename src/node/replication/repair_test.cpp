// Repair after failures, and the life cycle of positions.
#include "node/replication/comparison_fixture.hpp"
#include "node/replication/test_network.hpp"
#include "testing/cluster/file_transfer.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

ErrorCode read_error(TestNetwork& network, Machine& machine, const ChunkAddress& address) {
  const auto chunk =
      network.world.run_task(machine.get_replicator().read_chunk(address, {}, Priority::kClient));
  return chunk ? ErrorCode::kAlreadyExists : chunk.error().code;
}

// Runs until `predicate` holds, and returns how often a node could attest on a chunk that it
// lacked.
size_t count_premature_attestations(TestNetwork& network, const std::function<bool()>& predicate,
                                    Duration timeout) {
  size_t attestation_count = 0;
  const TimePoint deadline = network.world.get_time() + timeout;
  while (!predicate() && network.world.get_time() < deadline) {
    network.world.run_for(300ms);
    for (size_t sample = 0; sample < 10; ++sample) {
      const ChunkAddress& address =
          network.addresses[network.world.get_random().generate_below(network.addresses.size())];
      for (Machine* holder : network.rank_holders(address)) {
        if (holder->get_replicas().contains(address)) continue;
        attestation_count += holder->get_replicator().check_attestation(address) ? 1 : 0;
      }
    }
  }
  EXPECT_TRUE(predicate());
  return attestation_count;
}

TEST(Positions, ANewNetworkIsActiveWithinSeconds) {
  TestNetwork network(50, {}, {.latency = 100us});
  EXPECT_LE(network.startup_duration, 5s);
  const ChunkAddress address = network.make_chunk().address;
  const std::vector<Machine*> holders = network.rank_holders(address);
  for (Machine& machine : network.nodes) {
    const size_t rank = std::ranges::find(holders, &machine) - holders.begin();
    EXPECT_EQ(machine.get_replicator().check_attestation(address).has_value(), rank < 5);
    EXPECT_EQ(machine.get_replicator().should_hold(address), rank < 7);
    EXPECT_EQ(read_error(network, machine, address), ErrorCode::kUnavailable);
    EXPECT_EQ(machine.get_replicator().get_status().state_reason, "");
  }
}

TEST(Repair, OneFailureCostsNoTransferUntilTheStandbyRefill) {
  TestNetwork network(
      20, {.parameters = {.failure_domain = FailureDomain::kNode, .standby_refill_delay = 10min}});
  network.seed_chunks(500);
  TestNetwork::kill_node(network.nodes[7]);
  const size_t missing_count = network.count_missing_replicas(7);
  network.world.run_for(9min);
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  EXPECT_EQ(network.count_transfers(), 0);
  network.world.run_for(5min);
  EXPECT_EQ(network.count_missing_replicas(7), 0);
  EXPECT_EQ(network.count_transfers(), missing_count);
}

TEST(Repair, EachMissingReplicaIsTransferredOnceAndOnlyToHolders) {
  TestNetwork network(40);
  network.seed_chunks(2000);
  for (size_t index = 5; index < 17; ++index) TestNetwork::kill_node(network.nodes[index]);
  const size_t missing_count = network.count_missing_member_replicas();
  ASSERT_GT(missing_count, 500);
  EXPECT_TRUE(network.wait_until_repaired());
  network.world.run_for(120s);
  EXPECT_LE(network.count_transfers(), 1.1 * missing_count);
  EXPECT_EQ(network.count_surplus_replicas(), 0);
}

TEST(Repair, ChunksWithFewerCopiesGoFirst) {
  TestNetwork network(12, {}, {.down_bytes_per_second = 2e6});
  network.seed_chunks(600);
  Machine& machine = network.nodes[5];
  TestNetwork::kill_node(machine);
  machine.host.disk.content = {};
  network.seed_chunks(150, 1);
  const auto rare_addresses = std::span(network.addresses).last(150);
  TestNetwork::start_node(machine);
  ASSERT_TRUE(network.wait_until([&] { return machine.get_replicas().size() >= 50; }, 100s));
  const auto rare_count = std::ranges::count_if(rare_addresses, [&](const auto& address) {
    return machine.get_replicas().contains(address);
  });
  EXPECT_GE(rare_count, 40);
}

TEST(Repair, AJoinerReportsItsBacklogAndItsDuration) {
  TestNetwork network(10, {}, {.down_bytes_per_second = 2e6});
  network.seed_chunks(600);
  network.start_new_nodes(1);
  network.world.run_for(30s);
  const Machine& joiner = network.nodes.back();
  const ReplicationStatus status = joiner.get_replicator().get_status();
  const size_t stored_count = joiner.get_replicas().size();
  const TimePoint start = network.world.get_time();
  // Concurrent transfers end together, so a single estimate depends on its phase between them.
  constexpr int kSampleCount = 40;
  std::vector<double> estimates_s;
  for (int index = 0; index < kSampleCount; ++index) {
    estimates_s.push_back(
        to_seconds(network.world.get_time() - start +
                   joiner.get_replicator().get_status().backlog_duration.value()));
    network.world.run_for(250ms);
  }
  ASSERT_TRUE(network.wait_until_active(600s));
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  ASSERT_TRUE(network.wait_until(
      [&] { return joiner.get_replicator().get_status().backlog_chunk_count == 0; },
      start + 600s - network.world.get_time()));
  EXPECT_NEAR(status.backlog_chunk_count, joiner.get_replicas().size() - stored_count, 4);
  EXPECT_EQ(status.backlog_bytes, status.backlog_chunk_count * kMiB);
  const double duration_s = to_seconds(network.world.get_time() - start);
  double estimate_sum_s = 0;
  for (const double estimate_s : estimates_s) {
    EXPECT_NEAR(estimate_s, duration_s, 45);
    estimate_sum_s += estimate_s;
  }
  EXPECT_NEAR(estimate_sum_s / kSampleCount, duration_s, 15);
  EXPECT_EQ(joiner.get_replicator().get_status().backlog_bytes, 0);
}

TEST(Repair, CorruptReplicasAreFoundByReadsAndByTheScrubber) {
  TestNetwork network(8);
  network.seed_chunks(20);
  Machine& machine = network.nodes[4];
  for (auto& [address, replica] : machine.get_replicas()) replica.is_corrupt = true;
  const size_t replica_count = machine.get_replicas().size();
  EXPECT_EQ(read_error(network, machine, machine.get_replicas().begin()->first),
            ErrorCode::kUnavailable);
  network.world.run_for(5min);
  EXPECT_EQ(machine.get_replicator().get_status().counters.corrupt_chunk_count, replica_count);
  EXPECT_EQ(network.count_missing_replicas(7), 0);
}

// It would otherwise attest for them without having asked for the uploads that it missed.
TEST(Split, ANodeThatWasCutOffWithdrawsItsParentBands) {
  sim::Link link;
  link.up_bytes_per_second = 125'000;
  TestNetwork network(40, {}, link);
  network.seed_chunks(600);
  const TestNetwork::Machine& machine = network.nodes[20];
  ++network.world.get_config().parameters.section_depth;
  network.world.run_for(30s);
  EXPECT_NE(machine.get_record()->parent_mask, 0);

  machine.host.is_online = false;
  network.world.run_for(90s);
  machine.host.is_online = true;
  EXPECT_EQ(machine.get_record()->parent_mask, 0);
  EXPECT_NE(network.nodes[21].get_record()->parent_mask, 0);
}

// A failure defers the refill of standbys in slots that also have chunks of the own share.
TEST(Repair, CorruptReplicasDoNotWaitForTheStandbyRefill) {
  TestNetwork network(20);
  network.seed_chunks(500);
  for (size_t index = 7; index < 10; ++index) TestNetwork::kill_node(network.nodes[index]);
  network.world.run_for(3min);
  Machine& machine = network.nodes[4];
  const size_t replica_count = machine.get_replicas().size();
  const uint64_t transfer_count = network.count_transfers();
  for (const ChunkAddress& address : network.addresses) {
    if (!machine.get_replicas().contains(address)) continue;
    machine.get_replicas().at(address).is_corrupt = true;
    EXPECT_EQ(read_error(network, machine, address), ErrorCode::kUnavailable);
    network.world.run_for(1s);
  }
  network.world.run_for(60s);
  EXPECT_EQ(machine.get_replicas().size(), replica_count);
  EXPECT_EQ(network.count_transfers() - transfer_count, replica_count);
}

// Bad sectors, and any corruption on Btrfs or ZFS, appear as EIO and not as wrong bytes.
TEST(Repair, UnreadableReplicasAreReplacedAndNeverRemoved) {
  TestNetwork network(8);
  network.seed_chunks(20);
  auto& replicas = network.nodes[4].get_replicas();
  for (auto& [address, replica] : replicas) replica.is_unreadable = true;
  const size_t replica_count = replicas.size();
  const ChunkAddress last_copy = replicas.begin()->first;
  for (Machine& machine : network.nodes) {
    const auto replica = machine.get_replicas().find(last_copy);
    if (replica != machine.get_replicas().end()) replica->second.is_unreadable = true;
  }
  network.world.run_for(15min);
  EXPECT_EQ(replicas.size(), replica_count);
  for (const auto& [address, replica] : replicas) {
    EXPECT_EQ(replica.is_unreadable, address == last_copy);
  }
}

TEST(Repair, AnIdleNodeCostsLittleTraffic) {
  TestNetwork network(30);
  network.seed_chunks(20'000);
  network.world.run_for(60s);
  const Replicator& replicator = network.nodes[9].get_replicator();
  const ReplicationCounters before = replicator.get_status().counters;
  network.world.run_for(10min);
  const ReplicationCounters after = replicator.get_status().counters;
  ASSERT_GT(after.reconciliation_count, before.reconciliation_count);
  EXPECT_LT((after.reconciliation_bytes - before.reconciliation_bytes) / 600, 500);
  EXPECT_EQ(network.count_transfers(), 0);
}

TEST(CatchUp, AnIdenticalNeighborCostsAFewKilobytes) {
  EXPECT_LE(measure_comparison_bytes(5'000), 4 * kKiB);
}

TEST(CatchUp, ARestartTransfersOnlyWhatTheNodeMissed) {
  TestNetwork network(20);
  network.seed_chunks(3000);
  Machine& machine = network.nodes[6];
  TestNetwork::kill_node(machine);
  network.world.run_for(90s);
  network.seed_chunks(100);
  const size_t old_count = machine.get_replicas().size();
  TestNetwork::start_node(machine);
  EXPECT_EQ(count_premature_attestations(network, [&] { return machine.is_active(); }, 30s), 0);
  EXPECT_EQ(network.count_missing_replicas(7), 0);
  network.world.run_for(120s);
  EXPECT_EQ(network.count_transfers(), machine.get_replicas().size() - old_count);
  EXPECT_LE(network.count_transfers(), 100);
}

TEST(CatchUp, ANodeWithAnEmptyDiskAttestsOnlyAfterItIsRefilled) {
  TestNetwork network(15, {}, {.down_bytes_per_second = 10e6});
  network.seed_chunks(1000);
  Machine& machine = network.nodes[6];
  const size_t replica_count = machine.get_replicas().size();
  machine.kill_node();
  machine.host.disk.content = {};
  TestNetwork::start_node(machine);
  EXPECT_EQ(count_premature_attestations(network, [&] { return machine.is_active(); }, 120s), 0);
  EXPECT_EQ(machine.get_replicas().size(), replica_count);
  EXPECT_EQ(network.count_transfers(), replica_count);
}

TEST(CatchUp, TenfoldGrowthNeverHidesTheOnlyCopy) {
  TestNetwork network(6);
  network.seed_chunks(300, 1);
  const auto reader = network.start_client(network.add_user());
  network.start_new_nodes(54);
  std::deque<Task<Result<Payload>>> reads;
  const auto is_finished = [&] {
    for (const ChunkAddress& address : network.addresses) {
      const auto has_chunk = [&](const Machine* holder) { return holder->has_chunk(address); };
      if (std::ranges::none_of(network.rank_holders(address), has_chunk)) {
        reads.emplace_back(reader->client.fetch_chunk(address)).start();
      }
    }
    return std::ranges::all_of(network.nodes, &Machine::is_active) &&
           network.count_missing_replicas(7) == 0;
  };
  EXPECT_TRUE(network.wait_until(is_finished, 120s));
  ASSERT_TRUE(network.wait_until(
      [&] { return std::ranges::all_of(reads, &Task<Result<Payload>>::is_done); }, 60s));
  for (Task<Result<Payload>>& read : reads) EXPECT_TRUE(read.await_resume());
}

TEST(CatchUp, AMassJoinMakesFewCopiesForItsIntermediateGroups) {
  constexpr size_t kChunkCount = 200;
  TestNetwork network(8, {}, {.up_bytes_per_second = 5e6});
  network.seed_chunks(kChunkCount);
  network.start_new_nodes(72);
  ASSERT_TRUE(network.wait_until_active(600s));
  EXPECT_TRUE(network.wait_until([&] { return network.count_missing_replicas(7) == 0; }, 120s));
  // The final holders alone need 6.3 transfers per chunk.
  EXPECT_LE(network.count_transfers(), 10 * kChunkCount);
}

// 12 active nodes, and 36 joiners whose disks are so slow that their catch-up takes many minutes.
class SlowJoiners : public ::testing::Test {
 protected:
  SlowJoiners() {
    network.seed_chunks(2000);
    network.world.run_for(60s);
    network.start_new_nodes(36);
    for (size_t index = 12; index < network.nodes.size(); ++index) {
      network.nodes[index].host.disk.sync_latency = 25s;
    }
    network.world.run_for(10s);
  }

  TestNetwork network{
      12, {.parameters = {.position_count = 1, .failure_domain = FailureDomain::kNode}}};
};

TEST_F(SlowJoiners, DoNotDelayTheRepairOfFailures) {
  for (size_t index = 8; index < 12; ++index) TestNetwork::kill_node(network.nodes[index]);
  ASSERT_GT(network.count_missing_member_replicas(), 0);
  EXPECT_TRUE(network.wait_until_repaired(55s));
}

TEST_F(SlowJoiners, DelayTheLastCopiesOfAFastJoinerByAMinute) {
  network.start_new_nodes(1);
  ASSERT_TRUE(network.wait_until([&] { return network.nodes.back().is_active(); }, 30s));
  network.world.run_for(50s);
  ASSERT_GT(network.count_missing_member_replicas(), 0);
  EXPECT_TRUE(network.wait_until_repaired(30s));
}

TEST(CatchUp, RestartingAllNodesTransfersNothing) {
  TestNetwork network(30);
  network.seed_chunks(1000);
  for (Machine& machine : network.nodes) machine.kill_node();
  for (Machine& machine : network.nodes) {
    TestNetwork::start_node(machine);
    network.world.run_for(300ms);
  }
  const auto is_active = [&] { return std::ranges::all_of(network.nodes, &Machine::is_active); };
  EXPECT_EQ(count_premature_attestations(network, is_active, 60s), 0);
  network.world.run_for(120s);
  EXPECT_EQ(network.count_transfers(), 0);
}

TEST(CatchUp, AFewNodesThatRestartTogetherAreActiveWithinSeconds) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    TestNetwork network(5, {.seed = seed}, {.latency = 100us});
    for (Machine& machine : network.nodes) machine.kill_node();
    for (Machine& machine : network.nodes) TestNetwork::start_node(machine);
    EXPECT_TRUE(network.wait_until_active(10s)) << "seed " << seed;
  }
}

TEST(Isolation, AMinorityStopsAttestingAndTheHealedNetworkAgrees) {
  TestNetwork network(24);
  network.seed_chunks(500);
  network.world.get_network().set_partition([](const sim::Host& source, const sim::Host& target) {
    return (source.index <= 8) != (target.index <= 8);
  });
  network.world.run_for(100s);
  const Replicator& isolated = network.nodes[4].get_replicator();
  EXPECT_TRUE(isolated.get_status().state_reason.starts_with("isolated"));
  for (const ChunkAddress& address : network.addresses)
    EXPECT_FALSE(isolated.check_attestation(address));

  network.world.run_for(300s);
  EXPECT_EQ(isolated.get_status().state_reason, "");
  network.world.get_network().set_partition({});
  network.world.run_for(180s);
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  for (const ChunkAddress& address : network.addresses) {
    EXPECT_EQ(isolated.get_placement(address).members.front()->id,
              network.rank_holders(address).front()->identity.id);
  }
}

// A third of the nodes and the ledger are cut off from the others.
class PartitionedMinority : public ::testing::Test {
 protected:
  PartitionedMinority() {
    network.seed_chunks(100);
    network.world.get_network().set_partition([](const sim::Host& source, const sim::Host& target) {
      return is_in_minority(source) != is_in_minority(target);
    });
  }

  static bool is_in_minority(const sim::Host& host) { return host.index <= 8; }

  bool attests_any_chunk() {
    return std::ranges::any_of(network.addresses, [&](const ChunkAddress& address) {
      return network.nodes[4].get_replicator().check_attestation(address).has_value();
    });
  }

  TestNetwork network{24};
};

// No program on that side can tell the partition from a loss of the other nodes.
TEST_F(PartitionedMinority, SavesOnlyWhatIsReadableAtOnceAndReachesItsGroupAfterHealing) {
  sim::World& world = network.world;
  world.get_network().set_partition({});
  const sim::User user = network.add_user();
  world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
    return (is_in_minority(source) || &source == &user.host) !=
           (is_in_minority(target) || &target == &user.host);
  });
  world.run_for(1min);
  EXPECT_FALSE(network.wait_until([&] { return attests_any_chunk(); }, 4min));
  world.run_for(5min);
  sim::VariantChoices variants;
  const auto writer = network.start_client(user);
  const auto chunks =
      world.run_task(sim::upload_file(user.host.loop, writer->client, {"file", 100}, variants));
  ASSERT_TRUE(chunks) << chunks.error().message;
  const std::vector<ChunkAddress> addresses = sim::list_addresses(*chunks);
  std::ranges::copy(addresses, std::back_inserter(network.addresses));
  ASSERT_GT(network.count_missing_member_replicas(), 200);
  const auto read_chunks = [&](const sim::User& reader) {
    const auto process = network.start_client(reader);
    return world.run_task(sim::download_file(reader.host.loop, process->client, addresses));
  };
  EXPECT_TRUE(read_chunks(user));

  world.get_network().set_partition({});
  const TimePoint deadline = world.get_time() + 10min;
  // This reader starts from a node of the majority, which has yet to hear of the healing.
  const auto endpoints = std::exchange(world.get_config().bootstrap_endpoints,
                                       {sim::get_host_port(network.nodes.back().host)});
  EXPECT_TRUE(read_chunks({world.add_host(), world.generate_key_pair()}));
  world.get_config().bootstrap_endpoints = endpoints;
  EXPECT_TRUE(network.wait_until_repaired(deadline - world.get_time()));
}

TEST_F(PartitionedMinority, DoesNotAttestAfterItsStateIsLost) {
  for (Machine& machine : network.nodes) {
    if (is_in_minority(machine.host)) machine.kill_node();
  }
  for (Machine& machine : network.nodes) {
    if (!is_in_minority(machine.host)) continue;
    machine.host.disk.content = {};
    machine.start_node();
  }
  network.world.run_for(100s);
  EXPECT_FALSE(attests_any_chunk());
}

TEST(Handoff, AnUnreachableNodePushesTheOnlyCopy) {
  TestNetwork network(15, {.parameters = {.allows_relayed_nodes = false}});
  Machine& machine = network.nodes[8];
  TestNetwork::kill_node(machine);
  network.world.run_for(90s);
  for (int index = 0; index < 50; ++index) {
    const TestNetwork::Chunk chunk = network.make_chunk();
    network.addresses.push_back(chunk.address);
    machine.get_replicas()[chunk.address] = {{chunk.payload, chunk.proof.SerializeAsString()}};
  }
  machine.host.firewall = sim::Firewall::kDrop;
  TestNetwork::start_node(machine);
  EXPECT_TRUE(network.wait_until_repaired());
  EXPECT_EQ(machine.get_record()->state, NodeState::kUnreachable);
}

TEST(Handoff, ALeavingNodeIsSafeOnlyWhenEveryGroupHasItsChunks) {
  TestNetwork network(12,
                      {.parameters = {.standby_count = 0, .failure_domain = FailureDomain::kNode}},
                      {.up_bytes_per_second = 2e6});
  network.seed_chunks(300);
  Machine& machine = network.nodes[8];
  machine.get_replicator().start_leaving();
  network.world.run_for(1s);
  machine.kill_node();
  TestNetwork::start_node(machine);
  const auto is_safe = [&] { return machine.get_replicator().get_status().is_safe_to_switch_off; };
  ASSERT_TRUE(network.world.run_until(is_safe, 180s));
  EXPECT_EQ(machine.get_record()->state, NodeState::kLeaving);
  EXPECT_EQ(network.count_missing_member_replicas(), 0);

  machine.get_replicator().cancel_leaving();
  EXPECT_TRUE(network.wait_until_active(60s));
}

TEST(Handoff, ALeaveIsSavedOnceTheDiskWorksAgain) {
  TestNetwork network(8);
  Machine& machine = network.nodes[6];
  machine.host.disk.is_failing = true;
  machine.get_replicator().start_leaving();
  network.world.run_for(1min);
  machine.host.disk.is_failing = false;
  network.world.run_for(1min);
  machine.kill_node();
  TestNetwork::start_node(machine);
  network.world.run_for(1min);
  EXPECT_EQ(machine.get_record()->state, NodeState::kLeaving);
}

TEST(Handoff, LeavingNodesDoNotRelyOnEachOther) {
  TestNetwork network(7);
  network.seed_chunks(50);
  for (Machine& machine : network.nodes) machine.get_replicator().start_leaving();
  EXPECT_FALSE(network.wait_until(
      [&] { return std::ranges::any_of(network.nodes, is_safe_to_switch_off); }, 120s));
}

class DishonestHolder : public ::testing::TestWithParam<Misbehavior> {};

TEST_P(DishonestHolder, StallsNeitherRepairNorActivation) {
  TestNetwork network(14);
  network.seed_chunks(1500);
  network.controls[4].misbehavior = GetParam();
  for (size_t index = 8; index < 11; ++index) TestNetwork::kill_node(network.nodes[index]);
  EXPECT_TRUE(network.wait_until_repaired());
  network.start_new_nodes(1);
  EXPECT_TRUE(network.wait_until_active(90s));
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  for (const Machine& machine : network.nodes) {
    for (const auto& [address, replica] : machine.get_replicas()) {
      ASSERT_EQ(compute_chunk_address(replica.chunk.payload.get_bytes()), address);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, DishonestHolder,
                         ::testing::Values(Misbehavior::kWrongBytes, Misbehavior::kRefusal,
                                           Misbehavior::kEndlessBusy, Misbehavior::kSilentFetch,
                                           Misbehavior::kSilence, Misbehavior::kFalseKeys,
                                           Misbehavior::kFalseKeysBusy, Misbehavior::kHugeCounts));

}  // namespace
}  // namespace larkspur::replication
