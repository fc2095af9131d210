// The work that repair does when no chunk has to move.
#include "node/replication/source_tracker.hpp"
#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

size_t count_comparisons(TestNetwork& network, Duration duration) {
  const size_t initial_count = network.count_requests<wire::CompareListsRequest>();
  network.world.run_for(duration);
  return network.count_requests<wire::CompareListsRequest>() - initial_count;
}

uint64_t get_dial_count(const Machine& machine) {
  return machine.get_process().transport.get_statistics().dial_count;
}

TEST(RepairCost, ASilentHolderCausesNoFurtherComparisonsWithTheOthers) {
  TestNetwork network(30);
  network.seed_chunks(1000);
  network.controls[4].misbehavior = Misbehavior::kSilence;
  TestNetwork::kill_node(network.nodes[7]);
  network.world.run_for(3min);
  // The routine comparisons are 29 in every 10 s.
  EXPECT_LE(count_comparisons(network, 5min), 1.2 * 29 * 30);
}

TEST(RepairCost, StandbysThatAwaitTheirRefillDoNotRaiseTheCostOfADeath) {
  TestNetwork network(40);
  network.seed_chunks(3000);
  std::vector<size_t> comparison_counts;
  for (size_t index = 10; index < 14; ++index) {
    TestNetwork::kill_node(network.nodes[index]);
    comparison_counts.push_back(count_comparisons(network, 90s));
  }
  EXPECT_LE(comparison_counts.back(), 2 * comparison_counts.front());
}

TEST(RepairCost, AnIdleNodeComparesOnceAMinute) {
  TestNetwork network(40);
  network.seed_chunks(500);
  network.world.run_for(7min);
  EXPECT_NEAR(count_comparisons(network, 10min), 40 * 10, 20);
}

TEST(RepairCost, TheScrubberOfASmallStoreYieldsToWrites) {
  TestNetwork network(7);
  const Replicator& replicator = network.nodes[4].get_replicator();
  for (int step = 0; step < 30; ++step) {
    network.seed_chunks(1);
    network.world.run_for(4s);
  }
  EXPECT_EQ(replicator.get_status().counters.scrubbed_bytes, 0);
  network.world.run_for(1min);
  EXPECT_GT(replicator.get_status().counters.scrubbed_bytes, 0);
}

TEST(RepairCost, RoutingDialsAPeerOnlyAfterATimeoutWithoutAConnection) {
  TestNetwork network(40);
  network.world.run_for(2min);
  const Machine& machine = network.nodes[4];
  const Machine& peer = *std::ranges::find_if(network.nodes, [&](const Machine& other) {
    return &other != &machine &&
           !machine.get_process().transport.is_connected(other.identity.key_pair.public_key);
  });
  ReplicationCounters counters;
  SourceTracker sources(
      {machine.get_process().context, machine.get_node()->get_membership(), counters});
  for (const CallPhase phase : {CallPhase::kRequest, CallPhase::kHandshake, CallPhase::kConnect}) {
    const uint64_t initial_count = get_dial_count(machine);
    sources.record_failure(peer.identity.id, {.code = ErrorCode::kTimeout, .timeout_phase = phase});
    network.world.run_for(1ms);
    EXPECT_EQ(get_dial_count(machine) > initial_count, phase == CallPhase::kConnect);
  }
}

}  // namespace
}  // namespace larkspur::replication
