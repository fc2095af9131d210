// No copy is given up on proofs that have become old or false.
#include "node/replication/test_network.hpp"
#include "node/replication/timing.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

// A node that has deleted the first chunk of a proved batch.
class RunningDeletion : public ::testing::Test {
 protected:
  void SetUp() override {
    network.seed_chunks(300);
    machine.host.disk.sync_latency = 500ms;
    set_fullness(machine, 0.99);
    ASSERT_TRUE(
        network.world.run_until([&] { return machine.get_replicas().size() < 300; }, 1min, 50ms));
  }

  TestNetwork network{7};
  Machine& machine = network.nodes[6];
};

TEST_F(RunningDeletion, EndsAfterAPause) {
  machine.host.loop.set_paused(true);
  for (size_t index = 0; index < 6; ++index) TestNetwork::kill_node(network.nodes[index]);
  network.world.run_for(2min);
  machine.host.loop.set_paused(false);
  network.world.run_for(2min);
  EXPECT_GE(machine.get_replicas().size(), 298);
}

TEST_F(RunningDeletion, EndsAfterASuspendThatStopsMonotonicTime) {
  for (size_t index = 0; index < 5; ++index) TestNetwork::kill_node(network.nodes[index]);
  machine.host.loop.set_clock_offset(1h);
  network.world.run_for(2min);
  EXPECT_GE(machine.get_replicas().size(), 298);
}

TEST_F(RunningDeletion, EndsAfterAStallOfTheDisk) {
  machine.host.disk.is_stalled = true;
  for (size_t index = 3; index < 6; ++index) TestNetwork::kill_node(network.nodes[index]);
  network.world.run_for(3min);
  machine.host.disk.is_stalled = false;
  network.world.run_for(2min);
  EXPECT_GE(machine.get_replicas().size(), 298);
}

// A node with a slow uplink that may switch off.
class LeaveVerdict : public ::testing::Test {
 protected:
  void SetUp() override {
    network.seed_chunks(1000);
    leaver.host.link.up_bytes_per_second = 2e6;
    leaver.get_replicator().start_leaving();
    ASSERT_TRUE(wait_for_verdict(true, 5min));
  }

  bool wait_for_verdict(bool expected, Duration timeout) {
    return network.world.run_until([&] { return is_safe_to_switch_off(leaver) == expected; },
                                   timeout, 100ms);
  }

  // Expects that the verdict is withdrawn, and returns only with five intact copies of each chunk.
  void expect_new_handoff() {
    ASSERT_TRUE(wait_for_verdict(false, 50s));
    ASSERT_TRUE(wait_for_verdict(true, 3h));
    for (const ChunkAddress& address : network.addresses) {
      ASSERT_GE(std::ranges::count_if(network.rank_holders(address),
                                      [&](const Machine* holder) {
                                        return holder->has_chunk(address) &&
                                               !holder->get_replicas().at(address).is_corrupt;
                                      }),
                5);
    }
  }

  // The latency makes full checks slow, and thus rare, as a large store does.
  bool reacts_to_single_loss(bool do_holders_notice) {
    leaver.host.link.latency = 1s;
    network.world.run_for(1min);
    EXPECT_TRUE(is_safe_to_switch_off(leaver));
    for (size_t index = 0; index < 6; ++index) {
      EXPECT_EQ(network.nodes[index].get_replicas().erase(network.addresses.front()), 1);
      if (do_holders_notice) ++network.nodes[index].host.disk.recovery_count;
    }
    return wait_for_verdict(false, 50s) || network.nodes[0].has_chunk(network.addresses.front());
  }

  void restart_other_nodes(const std::function<void(Machine&)>& change_disk) {
    for (size_t index = 0; index < 6; ++index) {
      network.nodes[index].kill_node();
      change_disk(network.nodes[index]);
      network.nodes[index].start_node();
    }
  }

  TestNetwork network{7};
  Machine& leaver = network.nodes[6];
};

TEST_F(LeaveVerdict, IsWithdrawnIfTheHoldersRestartWithEmptyDisks) {
  restart_other_nodes([](Machine& machine) { machine.get_replicas().clear(); });
  expect_new_handoff();
}

TEST_F(LeaveVerdict, IsWithdrawnForOneLostChunk) {
  leaver.host.link.up_bytes_per_second = 20e3;
  restart_other_nodes(
      [&](Machine& machine) { machine.get_replicas().erase(network.addresses.front()); });
  expect_new_handoff();
}

TEST_F(LeaveVerdict, IsWithdrawnForOneChunkThatRunningHoldersLose) {
  EXPECT_TRUE(reacts_to_single_loss(/*do_holders_notice=*/true));
}

TEST_F(LeaveVerdict, IsWithdrawnForALossThatNoHolderHasNoticed) {
  EXPECT_TRUE(reacts_to_single_loss(/*do_holders_notice=*/false));
}

// Only a read shows this, and the sweep reads one batch per check.
TEST_F(LeaveVerdict, IsWithdrawnWithinOneSweepForCorruptionThatNoHolderHasRead) {
  const ChunkAddress address = network.addresses.front();
  // A scrubber can get all copies repaired between two checks, which would make the verdict true.
  const auto corrupt_until_withdrawn = [&] {
    if (!is_safe_to_switch_off(leaver)) return true;
    for (size_t index = 0; index < 6; ++index) {
      if (network.nodes[index].has_chunk(address))
        network.nodes[index].get_replicas().at(address).is_corrupt = true;
    }
    return false;
  };
  const int64_t batch_count = std::ssize(network.addresses) / int64_t{kMaxProvedAddressCount} + 2;
  ASSERT_TRUE(
      network.world.run_until(corrupt_until_withdrawn, batch_count * kHandoffInterval, 100ms));
  expect_new_handoff();
}

TEST(LeaveVerdictOfOneBatch, IsWithdrawnAtTheNextCheckForCorruptionThatNoHolderHasRead) {
  TestNetwork network(7);
  network.seed_chunks(kMaxProvedAddressCount - 1);
  Machine& leaver = network.nodes[6];
  leaver.host.link.up_bytes_per_second = 2e6;
  leaver.get_replicator().start_leaving();
  for (const ChunkAddress& address : network.addresses) {
    ASSERT_TRUE(network.world.run_until([&] { return is_safe_to_switch_off(leaver); }, 5min));
    for (size_t index = 0; index < 6; ++index) {
      if (network.nodes[index].has_chunk(address))
        network.nodes[index].get_replicas().at(address).is_corrupt = true;
    }
    ASSERT_TRUE(
        network.world.run_until([&] { return !is_safe_to_switch_off(leaver); }, 50s, 100ms));
  }
}

TEST_F(LeaveVerdict, IsWithheldForALastCopyThatReadsAsCorrupt) {
  const ChunkAddress address = network.addresses.front();
  const auto replica = leaver.get_replicas().at(address);
  for (Machine& machine : network.nodes) machine.get_replicas().at(address).is_corrupt = true;
  for (Machine& machine : network.nodes)
    ASSERT_FALSE(network.world.run_task(machine.get_replicator().get_store().get_chunk(address)));
  ASSERT_TRUE(wait_for_verdict(false, 50s));
  EXPECT_FALSE(wait_for_verdict(true, 5min));
  EXPECT_TRUE(leaver.get_replicator().get_status().is_leave_blocked);

  leaver.get_replicas()[address] = replica;
  ++leaver.host.disk.recovery_count;
  ASSERT_TRUE(wait_for_verdict(true, 5min));
  EXPECT_TRUE(network.rank_holders(address).front()->has_chunk(address));
}

TEST_F(LeaveVerdict, IsGivenIfOtherNodesHaveTheCorruptChunks) {
  for (auto& [address, replica] : leaver.get_replicas()) replica.is_corrupt = true;
  ++leaver.host.disk.recovery_count;
  ASSERT_FALSE(is_safe_to_switch_off(leaver));
  EXPECT_TRUE(wait_for_verdict(true, 5min));
}

TEST_F(LeaveVerdict, IsWithdrawnIfTheListedCopiesAreCorrupt) {
  for (size_t index = 0; index < 6; ++index) {
    for (auto& [address, replica] : network.nodes[index].get_replicas()) replica.is_corrupt = true;
  }
  expect_new_handoff();
}

TEST_F(LeaveVerdict, ExpiresDuringASuspend) {
  leaver.host.loop.set_clock_offset(1h);
  EXPECT_FALSE(is_safe_to_switch_off(leaver));
  EXPECT_TRUE(wait_for_verdict(true, 2min));
}

TEST_F(LeaveVerdict, IsCheckedAgainOnRequest) {
  network.world.run_for(5min);
  leaver.get_replicator().start_leaving();
  network.world.run_for(2s);
  EXPECT_LE(leaver.get_replicator().get_status().leave_verdict_age.value(), 2s);
}

// A removal changes no loss count, as no loss does in release 0.2.0.
TEST_F(LeaveVerdict, CoversEveryChunkAfterARequest) {
  leaver.host.link.latency = 1s;
  network.world.run_for(1min);
  const ChunkAddress address = network.addresses.front();
  for (size_t index = 0; index < 6; ++index) {
    ChunkStore& store = network.nodes[index].get_replicator().get_store();
    ASSERT_TRUE(network.world.run_task(store.remove_chunk(address)));
  }
  leaver.get_replicator().start_leaving();
  EXPECT_TRUE(wait_for_verdict(false, 50s));
}

TEST_F(LeaveVerdict, NamesALackOfOtherNodes) {
  for (size_t index = 4; index < 6; ++index) TestNetwork::kill_node(network.nodes[index]);
  network.world.run_for(3min);
  const ReplicationStatus status = leaver.get_replicator().get_status();
  EXPECT_TRUE(status.is_leave_blocked);
  EXPECT_TRUE(status.state_reason.contains("5 other failure domains, and there are 4"));
}

class LeavingNode : public ::testing::Test {
 protected:
  ReplicationStatus get_status() const { return leaver.get_replicator().get_status(); }
  bool wait_for_verdict(Duration timeout) {
    return network.wait_until([&] { return is_safe_to_switch_off(leaver); }, timeout);
  }
  void expect_blocked_by(std::string_view cause) {
    leaver.get_replicator().start_leaving();
    ASSERT_FALSE(wait_for_verdict(3min));
    EXPECT_TRUE(get_status().is_leave_blocked);
    EXPECT_TRUE(get_status().state_reason.contains(cause)) << get_status().state_reason;
  }
  uint64_t count_sibling_reads() const {
    uint64_t count = 0;
    for (const Machine& machine : network.nodes)
      count += &machine == &leaver ? 0 : machine.host.disk.chunk_read_count;
    return count;
  }

  TestNetwork network{7};
  Machine& leaver = network.nodes[6];
};

TEST_F(LeavingNode, IsBlockedByAnUnreadableLastCopyUntilItIsReadable) {
  network.seed_chunks(40);
  const ChunkAddress address = network.addresses.front();
  leaver.get_replicas().at(address).is_unreadable = true;
  for (size_t index = 0; index < 6; ++index) network.nodes[index].get_replicas().erase(address);
  expect_blocked_by("1 unreadable");
  // `leave --ignore-damaged` ends on this.
  EXPECT_TRUE(get_status().intact_handoff_age);
  leaver.get_replicas().at(address).is_unreadable = false;
  ASSERT_TRUE(wait_for_verdict(2min));
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
}

TEST_F(LeavingNode, IsBlockedByAnUnreadableIndexUntilItIsReadable) {
  network.seed_chunks(40);
  leaver.host.disk.has_unreadable_index = true;
  expect_blocked_by("the store cannot be read");
  leaver.host.disk.has_unreadable_index = false;
  EXPECT_TRUE(wait_for_verdict(2min));
}

TEST_F(LeavingNode, IsBlockedWhileItsLookupsFail) {
  network.seed_chunks(40);
  leaver.host.is_online = false;
  expect_blocked_by("the other holders cannot be found");
  leaver.host.is_online = true;
  EXPECT_TRUE(wait_for_verdict(5min));
  EXPECT_FALSE(get_status().is_leave_blocked);
}

TEST_F(LeavingNode, IsBlockedByADamagedChunkThatOthersListButCannotProve) {
  network.seed_chunks(40);
  const ChunkAddress address = network.addresses.front();
  for (size_t index = 0; index < 6; ++index)
    network.nodes[index].get_replicas().at(address).is_unreadable = true;
  leaver.get_replicas().at(address).is_corrupt = true;
  ASSERT_FALSE(network.world.run_task(leaver.get_replicator().get_store().get_chunk(address)));
  expect_blocked_by("1 unreadable, corrupt or missing");
}

TEST_F(LeavingNode, HasFiveSiblingsReadEachChunk) {
  network.seed_chunks(1000);
  const uint64_t initial_count = count_sibling_reads();
  leaver.get_replicator().start_leaving();
  ASSERT_TRUE(wait_for_verdict(1min));
  EXPECT_GE(count_sibling_reads() - initial_count, 5000);
  EXPECT_LE(count_sibling_reads() - initial_count, 5200);
}

TEST_F(LeavingNode, HasASiblingVerifyOnlyACopyWhoseProofIsWrong) {
  network.seed_chunks(200);
  Machine& sibling = network.nodes[0];
  const auto corrupt = std::ranges::find_if(network.addresses, [&](const ChunkAddress& address) {
    return network.rank_holders(address).front() == &sibling;
  });
  sibling.get_replicas().at(*corrupt).is_corrupt = true;
  leaver.get_replicator().start_leaving();
  ASSERT_TRUE(wait_for_verdict(1min));
  EXPECT_EQ(get_counters(sibling).corrupt_chunk_count, 1);
  EXPECT_LT(sibling.host.disk.verified_read_count, 10);
}

TEST_F(LeavingNode, ProvesBatchesConcurrently) {
  network.seed_chunks(1000);
  leaver.host.link.latency = 400ms;
  leaver.get_replicator().start_leaving();
  // 63 sequential batches would take 50 s.
  EXPECT_TRUE(wait_for_verdict(30s));
}

TEST_F(LeavingNode, IsDelayedOnlyOnceByASiblingWithASlowDisk) {
  network.seed_chunks(1000);
  network.nodes[0].host.disk.read_duration = 800ms;
  leaver.get_replicator().start_leaving();
  EXPECT_TRUE(wait_for_verdict(20s));
}

TEST(Leaving, IsBlockedWhileTheFifthReceiverIsFull) {
  TestNetwork network(6);
  network.nodes[4].host.disk.capacity_bytes = 20 * kMiB;
  network.nodes[5].get_replicator().start_leaving();
  network.seed_chunks(60);
  const auto get_status = [&] { return network.nodes[5].get_replicator().get_status(); };
  ASSERT_TRUE(network.wait_until([&] { return get_status().is_leave_blocked; }, 2min));
  EXPECT_FALSE(network.wait_until([&] { return !get_status().is_leave_blocked; }, 2min));
  EXPECT_TRUE(get_status().state_reason.contains("full"));
  network.nodes[4].host.disk.capacity_bytes = kGiB;
  EXPECT_TRUE(network.wait_until([&] { return get_status().is_safe_to_switch_off; }, 2min));
  EXPECT_FALSE(get_status().is_leave_blocked);
}

TEST(Leaving, IsNotDelayedByJoinersOnSlowLinks) {
  TestNetwork network(8);
  network.seed_chunks(200);
  for (int index = 0; index < 4; ++index) {
    Machine& joiner = network.register_machine();
    joiner.host.link.down_bytes_per_second = 65'536;
    joiner.start_node();
  }
  network.world.run_for(20s);
  network.nodes[7].get_replicator().start_leaving();
  EXPECT_TRUE(network.wait_until([&] { return is_safe_to_switch_off(network.nodes[7]); }, 40s));
}

}  // namespace
}  // namespace larkspur::replication
