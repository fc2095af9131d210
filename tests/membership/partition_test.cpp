#include <ranges>

#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

class PartitionTest : public RouterFixture {
 protected:
  // Cuts off every fourth host.
  void start_partition() {
    world.get_network().set_partition([](const sim::Host& source, const sim::Host& target) {
      return (source.index % 4 == 0) != (target.index % 4 == 0);
    });
  }

  static bool ranks_node(const Member& observer, const Member& node) {
    return std::ranges::count(observer.get_router().rank_nearest(0, 16, PositionSet::kActive),
                              node.identity.id, &NodeRecord::id) > 0;
  }

  static bool is_direct(const Member& member) {
    const RecordPtr record = member.get_router().get_own_record();
    return record->has_positions() && !record->is_relayed();
  }

  // Closes 4 ports during a partition of 75 nodes on one core. Returns how many of those nodes are
  // still direct 120 s later, and expects that all nodes with open ports are.
  int64_t count_late_withdrawals(Duration handshake_time) {
    constexpr std::array<size_t, 4> kClosedIndexes = {4, 6, 10, 12};
    world.get_config().parameters.allows_relayed_nodes = true;
    for (size_t index = 0; index < 75; ++index)
      network.start_new_member(index % 3 == 2 ? sim::Firewall::kReject : sim::Firewall::kOpen);
    EXPECT_TRUE(network.wait_until_converged(1min));
    sim::Processor& core = world.add_processor({.handshake = handshake_time, .message = 200us});
    for (Member& member : network.members) member.host.loop.set_processor(core);
    start_partition();
    world.run_for(25s);
    for (const size_t index : kClosedIndexes)
      network.members[index].host.firewall = sim::Firewall::kDrop;
    world.run_for(45s);
    world.get_network().set_partition({});
    world.run_for(75s);
    for (const Member& member : network.members) {
      if (member.host.firewall == sim::Firewall::kOpen)
        EXPECT_TRUE(is_direct(member)) << member.host.index;
    }
    return std::ranges::count_if(kClosedIndexes,
                                 [&](size_t index) { return is_direct(network.members[index]); });
  }
};

TEST_F(PartitionTest, RankingsAreExactBeforeBusyNodesHaveDialledTheOtherSide) {
  for (int index = 0; index < 80; ++index) network.start_new_member();
  ASSERT_TRUE(network.wait_until_converged(1min));
  start_partition();
  world.run_for(70s);
  sim::Processor& core = world.add_processor({.handshake = 5ms, .message = 100us});
  for (Member& member : network.members) member.host.loop.set_processor(core);
  world.get_network().set_partition({});
  world.run_for(20s);
  EXPECT_TRUE(std::ranges::any_of(
      network.members, [&](const Member& member) { return network.count_holders(member) < 70; }));
  EXPECT_GT(network.measure_view_accuracy(500), 0.95);
  EXPECT_TRUE(network.wait_until_converged(2min));
}

TEST_F(PartitionTest, AllNodesKeepTheirRanksAlthoughDialsTimeOutAfterTheHealing) {
  constexpr size_t kNodeCount = 80;
  world.get_config().parameters.allows_relayed_nodes = true;
  for (size_t index = 0; index < kNodeCount; ++index)
    network.start_new_member(index % 3 == 2 ? sim::Firewall::kReject : sim::Firewall::kOpen);
  ASSERT_TRUE(network.wait_until_converged(1min));
  world.run_for(20s);
  start_partition();
  world.run_for(70s);
  sim::Processor& core = world.add_processor({.handshake = 5ms, .message = 100us});
  for (Member& member : network.members) member.host.loop.set_processor(core);
  world.get_network().set_partition({});
  world.run_for(30s);
  for (const Member& member : network.members)
    EXPECT_EQ(member.get_router().rank_nearest(0, kNodeCount, PositionSet::kActive).size(),
              kNodeCount);
}

TEST_F(PartitionTest, NodesOnASaturatedCoreWithdrawWithinTwoMinutesOnceTheirPortsClose) {
  EXPECT_EQ(count_late_withdrawals(7ms), 0);
}

TEST_F(PartitionTest, NodesWithdrawWithinTwoMinutesAlthoughAllWitnessesAreDelayed) {
  EXPECT_EQ(count_late_withdrawals(10ms), 0);
}

TEST_F(PartitionTest, ReplayedRecordOfADeadPeerRanksOnlyUntilItsDialFails) {
  start_network(12);
  Member& dead = network.members[5];
  const Member& observer = network.members[6];
  wire::GossipRequest request;
  request.add_records(dead.get_router().get_own_record()->encoded);
  RouterNetwork::power_off(dead);
  world.run_for(3min);
  for (int second = 0; second < 50; ++second) {
    ASSERT_TRUE(world.run_task(call_rpc(network.members[7].running->process.transport,
                                        get_destination(*observer.get_router().get_own_record()),
                                        request)));
    world.run_for(1s);
    ASSERT_EQ(network.count_holders(dead), 0);
    ASSERT_TRUE(second < 15 || !ranks_node(observer, dead)) << second;
  }
}

TEST_F(PartitionTest, MinorityWidensItsTablesOnlyAfterTheGracePeriod) {
  world.get_config().parameters.section_depth = 1;
  for (int index = 0; index < 110; ++index) network.start_new_member();
  world.run_for(3min);
  const auto count_wide_tables = [&] {
    return std::ranges::count_if(network.members, [](const Member& member) {
      return member.host.index % 4 == 0 &&
             member.get_router().get_sibling_range().prefix_length == 0;
    });
  };
  ASSERT_EQ(count_wide_tables(), 0);
  start_partition();
  world.run_for(2min);
  EXPECT_EQ(count_wide_tables(), 0);
  world.run_for(4min);
  EXPECT_GT(count_wide_tables(), 20);
}

TEST_F(PartitionTest, RelayedNodeReplacesStoppedRelaysBeforeItIsEvicted) {
  world.get_config().parameters.allows_relayed_nodes = true;
  start_network(40);
  for (int index = 0; index < 16; ++index) network.start_new_member(sim::Firewall::kReject);
  world.run_for(2min);
  for (Member& member : network.members | std::views::take(40) | std::views::drop(12))
    member.host.loop.set_paused(true);
  const auto is_one_evicted = [&] {
    return std::ranges::any_of(network.members | std::views::drop(40), [&](const Member& member) {
      return network.count_holders(member) < 55;
    });
  };
  EXPECT_FALSE(world.run_until(is_one_evicted, 2min, 250ms));
}

}  // namespace
}  // namespace larkspur::membership_sim
