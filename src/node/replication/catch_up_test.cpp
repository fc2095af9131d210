// No timeout lets a node attest that does not know whether it has its chunks.
#include "node/replication/catch_up.hpp"

#include "node/replication/persistent_state.hpp"
#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

// 4 of 20 nodes and the ledger are cut off from the others. Further nodes start on their side.
class Minority : public ::testing::Test {
 protected:
  Minority() {
    network.seed_chunks(100);
    const auto is_majority = [first = network.nodes[4].host.index,
                              last = network.nodes[19].host.index](const sim::Host& host) {
      return host.index >= first && host.index <= last;
    };
    network.world.get_network().set_partition(
        [=](const sim::Host& source, const sim::Host& target) {
          return is_majority(source) != is_majority(target);
        });
  }

  void expect_activation_only_after_healing(const Machine& machine) {
    EXPECT_FALSE(network.wait_until([&] { return machine.get_record()->active_mask != 0; }, 3min));
    EXPECT_TRUE(machine.get_replicator().get_status().state_reason.starts_with("isolated"));
    network.world.get_network().set_partition({});
    EXPECT_TRUE(network.wait_until_active(3min));
    EXPECT_TRUE(network.wait_until_repaired());
  }

  TestNetwork network{20};
};

TEST_F(Minority, IsolatesJoinersThatOutnumberIt) {
  network.world.run_for(90s);
  network.start_new_nodes(12);
  expect_activation_only_after_healing(network.nodes.back());
}

TEST_F(Minority, IsolatesJoinersBeforeItHasNoticedThePartition) {
  network.start_new_nodes(3);
  expect_activation_only_after_healing(network.nodes.back());
}

TEST_F(Minority, IsolatesANodeThatRestartsWithAnEmptyDisk) {
  network.world.run_for(90s);
  Machine& machine = network.nodes[3];
  machine.kill_node();
  machine.host.disk.content = {};
  machine.start_node();
  expect_activation_only_after_healing(machine);
}

TEST_F(Minority, IsNotIsolatedAgainByALaterRestart) {
  network.world.run_for(20min);
  Machine& machine = network.nodes[3];
  machine.kill_node();
  machine.start_node();
  EXPECT_TRUE(network.wait_until([&] { return machine.is_active(); }, 2min));
}

// Lets every FetchChunk of its node time out while `is_blocked`, as a path MTU black hole does.
class BlockedFetchTransport final : public ForwardingTransport {
 public:
  BlockedFetchTransport(NetworkContext context, const bool& is_blocked,
                        const Priority& min_priority)
      : ForwardingTransport(context.transport),
        loop_(context.loop),
        is_blocked_(is_blocked),
        min_priority_(min_priority) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (!is_blocked_ || options.priority < min_priority_ ||
        method != Rpc<wire::FetchChunkRequest>::kMethod) {
      co_return co_await ForwardingTransport::call(std::move(destination), method,
                                                   std::move(request), options);
    }
    co_await sleep_for(loop_, options.timeout);
    Error error{ErrorCode::kTimeout, "no byte has arrived"};
    error.timeout_phase = CallPhase::kRequest;
    co_return std::unexpected(error);
  }

 private:
  EventLoop& loop_;
  const bool& is_blocked_;
  const Priority& min_priority_;
};

class BlockedFetches : public ::testing::Test {
 protected:
  BlockedFetches() {
    network.seed_chunks(20);
    machine.wrapper = [this](NetworkContext context, const NodeIdentity&) {
      return std::make_unique<BlockedFetchTransport>(context, is_blocked, min_blocked_priority);
    };
  }

  void expect_recovery() {
    EXPECT_TRUE(machine.get_replicator().get_status().is_fetching_stalled);
    is_blocked = false;
    EXPECT_TRUE(network.wait_until_active(5min));
    EXPECT_FALSE(machine.get_replicator().get_status().is_fetching_stalled);
    EXPECT_EQ(network.count_missing_member_replicas(), 0);
  }

  bool is_blocked = false;
  Priority min_blocked_priority = Priority::kControl;
  TestNetwork network{20};
  Machine& machine = network.register_machine();
};

TEST_F(BlockedFetches, KeepAJoinerOutOfTheGroupsOfItsChunks) {
  is_blocked = true;
  machine.start_node();
  EXPECT_FALSE(
      network.wait_until([&] { return network.count_missing_member_replicas() > 0; }, 20min));
  EXPECT_EQ(machine.get_record()->active_mask, 0);
  expect_recovery();
}

TEST_F(BlockedFetches, MakeAMemberLeaveItsRanksToOtherNodes) {
  machine.start_node();
  ASSERT_TRUE(network.wait_until_active(1min));
  is_blocked = true;
  network.seed_chunks(100, 5);
  for (auto& [address, replica] : machine.get_replicas()) replica.is_corrupt = true;
  ASSERT_TRUE(
      network.wait_until([&] { return network.count_missing_member_replicas() > 0; }, 2min));
  network.world.run_for(9min);
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  expect_recovery();
}

TEST_F(BlockedFetches, OfAnEarlierHourDoNotDeactivateANodeWhoseSourcesAreBusy) {
  machine.start_node();
  ASSERT_TRUE(network.wait_until_active(1min));
  const auto seed_other_nodes = [&] {
    machine.host.disk.is_over_quota = true;
    network.seed_chunks(100);
    machine.host.disk.is_over_quota = false;
  };
  is_blocked = true;
  seed_other_nodes();
  network.world.run_for(150s);
  ASSERT_TRUE(machine.get_replicator().get_status().is_fetching_stalled);
  // The chunks arrive without a fetch, as by a push.
  for (const Machine& holder : network.nodes) {
    for (const auto& [address, replica] : holder.get_replicas()) {
      if (&holder != &machine && std::ranges::count(network.rank_holders(address), &machine) > 0)
        ASSERT_TRUE(
            network.world.run_task(machine.get_process().store.put_chunk(address, replica.chunk)));
    }
  }
  is_blocked = false;
  network.world.run_for(1h);
  for (HolderControl& control : network.controls) control.misbehavior = Misbehavior::kEndlessBusy;
  seed_other_nodes();
  EXPECT_FALSE(network.wait_until([&] { return machine.get_record()->active_mask == 0; }, 8min));
}

TEST_F(BlockedFetches, OfBackgroundPriorityAloneDoNotDeactivateANode) {
  is_blocked = true;
  min_blocked_priority = Priority::kBackground;
  network.seed_chunks(300);
  machine.start_node();
  const auto blames_own_link = [&] {
    return machine.get_replicator().get_status().state_reason.starts_with("all downloads");
  };
  EXPECT_FALSE(network.wait_until(blames_own_link, 15min));
  EXPECT_FALSE(machine.get_replicas().empty());
}

TEST(CatchUp, WaitsForASilentMinorityThatHasAllCopiesOfSomeChunks) {
  TestNetwork network(21);
  network.seed_chunks(1000, 5);
  for (size_t index = 11; index < 21; ++index)
    network.controls[index].misbehavior = Misbehavior::kSilence;
  network.start_new_nodes(1);
  EXPECT_FALSE(
      network.wait_until([&] { return network.count_missing_member_replicas() > 0; }, 7min));
  for (HolderControl& control : network.controls) control.misbehavior = Misbehavior::kNone;
  EXPECT_TRUE(network.wait_until_active(5min));
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
}

TEST(CatchUp, EndsAlthoughThreeColludersListFalseChunks) {
  TestNetwork network(10);
  network.seed_chunks(100);
  for (size_t index = 4; index < 7; ++index)
    network.controls[index].misbehavior = Misbehavior::kFalseKeysBusy;
  network.start_new_nodes(1);
  EXPECT_TRUE(network.wait_until_active(7min));
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
}

TEST(CatchUp, WaitsFiveMinutesForARefusedChunkWhileOthersArrive) {
  const TimePoint start_time{};
  CatchUp catch_up(start_time);
  for (Duration elapsed = 0min; elapsed <= 7min; elapsed += 1min) {
    const TimePoint now = start_time + elapsed;
    for (const uint64_t source : {1, 2})
      catch_up.record_refusal({}, BandMask::from_band(3), source, now);
    catch_up.record_progress(1, now);
    EXPECT_EQ(catch_up.compute_pending_mask(now, {}, {}).has_band(3), elapsed < 5min);
  }
}

TEST(Absence, KeepsGrowingAcrossFrequentRestarts) {
  TestNetwork network(5);
  TestNetwork::kill_node(network.nodes[4]);
  Machine& machine = network.nodes[3];
  for (int restart = 0; restart < 4; ++restart) {
    network.world.run_for(40min);
    machine.kill_node();
    machine.start_node();
  }
  const auto values =
      network.world.run_task(PersistentState::read_values(machine.get_process().store));
  ASSERT_TRUE(values);
  EXPECT_GT(std::ranges::max(values->nodes, {}, &placement::RememberedNode::absence_duration)
                .absence_duration,
            100min);
}

}  // namespace
}  // namespace larkspur::replication
