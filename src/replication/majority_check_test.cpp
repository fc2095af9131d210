#include "replication/test_network.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

// 6 of 16 nodes are cut off from the others. The parameter says whether they reach the ledger.
class LongPartition : public ::testing::TestWithParam<bool> {
 protected:
  LongPartition() {
    network.seed_chunks(50);
    network.world.get_network().set_partition(
        [this](const sim::Host& source, const sim::Host& target) {
          const sim::Host* ledger = &network.get_ledger_host();
          return is_in_minority(source) != is_in_minority(target) &&
                 (!GetParam() || (&source != ledger && &target != ledger));
        });
  }

  bool is_in_minority(const sim::Host& host) const {
    return host.index >= network.nodes[1].host.index && host.index <= network.nodes[6].host.index;
  }

  bool attests_any_chunk(const Machine& machine) const {
    return std::ranges::any_of(network.addresses, [&](const ChunkAddress& address) {
      return machine.get_replicator().check_attestation(address).has_value();
    });
  }

  bool wait_for_attestation(Duration timeout) {
    return network.wait_until([&] { return attests_any_chunk(network.nodes[4]); }, timeout);
  }

  void restart_minority(bool erases_disks) {
    for (size_t index = 1; index <= 6; ++index) network.nodes[index].kill_node();
    for (size_t index = 1; index <= 6; ++index) {
      if (erases_disks) network.nodes[index].host.disk.content = {};
      network.nodes[index].start_node();
    }
  }

  TestNetwork network{16};
};

INSTANTIATE_TEST_SUITE_P(Ledger, LongPartition, ::testing::Bool(),
                         [](const auto& info) { return info.param ? "Reachable" : "Unreachable"; });

TEST_P(LongPartition, MinorityAttestsOnlyAfterHealing) {
  EXPECT_TRUE(attests_any_chunk(network.nodes[4]));
  network.world.run_for(90s);
  EXPECT_FALSE(wait_for_attestation(25min));
  EXPECT_TRUE(attests_any_chunk(network.nodes[10]));
  restart_minority(false);
  EXPECT_FALSE(wait_for_attestation(7min));
  network.world.get_network().set_partition({});
  EXPECT_TRUE(wait_for_attestation(3min));
}

TEST_P(LongPartition, MinorityWithoutStateDoesNotAttest) {
  for (const bool erases_disks : {true, false}) {
    restart_minority(erases_disks);
    EXPECT_FALSE(wait_for_attestation(7min));
  }
  network.world.get_network().set_partition({});
  EXPECT_TRUE(wait_for_attestation(5min));
}

TEST_P(LongPartition, MinorityDoesNotAttestAfterACensusThatReachedNoNode) {
  network.world.run_for(90s);
  network.get_ledger_host().is_online = false;
  network.world.run_for(15min);
  network.get_ledger_host().is_online = true;
  EXPECT_FALSE(wait_for_attestation(15min));
}

TEST_P(LongPartition, ConfirmedMinorityStopsOnceTheLedgerReachesTheOthers) {
  bool is_ledger_cut_off = true;
  const sim::Host* ledger = &network.get_ledger_host();
  network.world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
    if (&source != ledger && &target != ledger)
      return is_in_minority(source) != is_in_minority(target);
    return is_ledger_cut_off && !is_in_minority(source) && !is_in_minority(target);
  });
  network.world.run_for(10min);
  EXPECT_TRUE(attests_any_chunk(network.nodes[4]));
  is_ledger_cut_off = false;
  network.world.run_for(1min);
  EXPECT_FALSE(wait_for_attestation(10min));
  network.world.get_network().set_partition({});
}

TEST_P(LongPartition, MinorityRecoversIfTheOthersAreLost) {
  network.world.run_for(7min);
  for (Machine& machine : network.nodes) {
    if (!is_in_minority(machine.host)) TestNetwork::kill_node(machine);
  }
  network.world.get_network().set_partition({});
  EXPECT_TRUE(wait_for_attestation(7min));
}

TEST(MajorityCheck, RestartedNodeAttestsWhileTheLedgerIsDown) {
  TestNetwork network(5);
  network.seed_chunks(1);
  network.kill_ledger();
  Machine& machine = network.nodes[4];
  machine.kill_node();
  machine.start_node();
  for (const Duration duration : {5s, 60s}) {
    network.world.run_for(duration);
    EXPECT_TRUE(machine.get_replicator().check_attestation(network.addresses.front()));
  }
}

}  // namespace
}  // namespace larkspur::replication
