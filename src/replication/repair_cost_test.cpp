// The work that repair does when no chunk has to move.
#include "replication/source_tracker.hpp"
#include "replication/test_network.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

size_t count_comparisons(TestNetwork& network, Duration duration) {
  const size_t initial_count = network.count_requests<wire::SummarizePatternsRequest>();
  network.world.run_for(duration);
  return network.count_requests<wire::SummarizePatternsRequest>() - initial_count;
}

uint64_t get_dial_count(const Machine& machine) {
  return machine.node->process.transport.get_statistics().dial_count;
}

// Counts the comparisons whose caller had no open connection to `machine`.
class DialCounter final : public sim::RequestObserver {
 public:
  DialCounter(const TestNetwork& network, const Machine& machine)
      : network_(network), machine_(machine) {
    machine.host.observer = this;
  }
  ~DialCounter() override { machine_.host.observer = nullptr; }

  void observe_request(const IncomingRequest& request) override {
    if (request.method != Rpc<wire::SummarizePatternsRequest>::kMethod) return;
    for (const Machine& caller : network_.machines) {
      if (caller.identity.key_pair.public_key != request.peer_key) continue;
      const Transport& transport = caller.node->process.transport;
      dial_count += transport.is_connected(machine_.identity.key_pair.public_key) ? 0 : 1;
    }
  }

  size_t dial_count = 0;

 private:
  const TestNetwork& network_;
  const Machine& machine_;
};

TEST(RepairCost, ASilentHolderCausesNoFurtherComparisonsWithTheOthers) {
  TestNetwork network(30);
  network.seed_chunks(1000);
  network.machines[4].node->misbehavior = Misbehavior::kSilence;
  TestNetwork::kill_node(network.machines[7]);
  network.world.run_for(3min);
  // The routine comparisons are 29 in every 10 s.
  EXPECT_LE(count_comparisons(network, 5min), 1.2 * 29 * 30);
}

TEST(RepairCost, StandbysThatAwaitTheirRefillDoNotRaiseTheCostOfADeath) {
  TestNetwork network(40);
  network.seed_chunks(3000);
  std::vector<size_t> comparison_counts;
  for (size_t index = 10; index < 14; ++index) {
    TestNetwork::kill_node(network.machines[index]);
    comparison_counts.push_back(count_comparisons(network, 90s));
  }
  EXPECT_LE(comparison_counts.back(), 2 * comparison_counts.front());
}

TEST(RepairCost, MostRoutineComparisonsNeedNoDial) {
  TestNetwork network(40);
  network.world.run_for(5min);
  std::deque<DialCounter> counters;
  for (const Machine& machine : network.machines) counters.emplace_back(network, machine);
  const size_t comparison_count = count_comparisons(network, 10min);
  size_t dial_count = 0;
  for (const DialCounter& counter : counters) dial_count += counter.dial_count;
  EXPECT_GT(dial_count, 0);
  EXPECT_LT(dial_count, comparison_count / 6);
}

TEST(RepairCost, TheScrubberOfASmallStoreYieldsToWrites) {
  TestNetwork network(7);
  const Replicator& replicator = network.machines[4].node->replicator;
  for (int step = 0; step < 30; ++step) {
    network.seed_chunks(1);
    network.world.run_for(4s);
  }
  EXPECT_EQ(replicator.get_status().counters.scrubbed_bytes, 0);
  network.world.run_for(1min);
  EXPECT_GT(replicator.get_status().counters.scrubbed_bytes, 0);
}

TEST(RepairCost, RoutingDialsAPeerOnlyAfterATimeoutWithoutAConnection) {
  TestNetwork network(8);
  const Machine& machine = network.machines[4];
  ReplicationCounters counters;
  SourceTracker sources({machine.node->process.context, machine.node->router, counters});
  for (const CallPhase phase : {CallPhase::kRequest, CallPhase::kHandshake, CallPhase::kConnect}) {
    const uint64_t initial_count = get_dial_count(machine);
    sources.record_failure(network.machines[5].identity.id,
                           {.code = ErrorCode::kTimeout, .timeout_phase = phase});
    network.world.run_for(1ms);
    EXPECT_EQ(get_dial_count(machine) > initial_count, phase == CallPhase::kConnect);
  }
}

}  // namespace
}  // namespace larkspur::replication
