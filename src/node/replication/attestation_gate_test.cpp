#include <ranges>

#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

bool attests_any_of(const Machine& machine, const std::vector<ChunkAddress>& addresses) {
  return std::ranges::any_of(addresses, [&](const ChunkAddress& address) {
    return machine.get_replicator().check_attestation(address).has_value();
  });
}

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
    return attests_any_of(machine, network.addresses);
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

// 5 nodes join 3 of 8 that are cut off with the bootstrap nodes. The parameter says whether the
// ledger is reachable from the start.
class GrowingMinority : public ::testing::TestWithParam<bool> {
 protected:
  static constexpr size_t kOldNodeCount = 8;

  GrowingMinority() {
    network.seed_chunks(50);
    network.world.run_for(11min);  // The census of an idle ledger finds all nodes.
    network.world.get_network().set_partition(
        [this](const sim::Host& source, const sim::Host& target) {
          const sim::Host* ledger = &network.get_ledger_host();
          return &source != ledger && &target != ledger &&
                 is_in_majority(source) != is_in_majority(target);
        });
    network.world.run_for(90s);
    for (int count = 0; count < 5; ++count) network.register_machine();
    network.get_ledger_host().is_online = GetParam();
    for (Machine& joiner : network.nodes | std::views::drop(kOldNodeCount)) joiner.start_node();
  }

  bool is_in_majority(const sim::Host& host) const {
    return host.index >= network.nodes[3].host.index &&
           host.index <= network.nodes[kOldNodeCount - 1].host.index;
  }

  size_t count_attesting_minority_nodes() const {
    return std::ranges::count_if(network.nodes, [&](const Machine& machine) {
      return !is_in_majority(machine.host) && attests_any_of(machine, network.addresses);
    });
  }

  TestNetwork network{kOldNodeCount};
};

INSTANTIATE_TEST_SUITE_P(Ledger, GrowingMinority, ::testing::Bool());

TEST_P(GrowingMinority, AttestsOnlyAfterHealing) {
  const auto attests = [&] { return count_attesting_minority_nodes() > 0; };
  EXPECT_FALSE(network.wait_until(attests, 10min));
  network.get_ledger_host().is_online = true;
  EXPECT_FALSE(network.wait_until(attests, 20min));
  network.world.get_network().set_partition({});
  EXPECT_TRUE(network.wait_until([&] { return count_attesting_minority_nodes() == 8; }, 3min));
}

TEST_P(GrowingMinority, RecoversIfTheOthersAreLost) {
  network.world.run_for(7min);
  for (size_t index = 3; index < kOldNodeCount; ++index)
    TestNetwork::kill_node(network.nodes[index]);
  network.get_ledger_host().is_online = true;
  EXPECT_TRUE(network.wait_until([&] { return count_attesting_minority_nodes() == 8; }, 7min));
}

// While 7 of 20 nodes are off, 8 others restart. Those 8 are then cut off, and the 7 return.
TEST(MajorityCheck, NodesThatWereAbsentAtAStartCountLater) {
  for (const bool erases_disks : {false, true}) {
    TestNetwork network(20);
    network.seed_chunks(50);
    network.world.run_for(11min);
    const auto minority = network.nodes | std::views::drop(5) | std::views::take(8);
    const auto absent_nodes = network.nodes | std::views::drop(13);
    std::ranges::for_each(absent_nodes, TestNetwork::kill_node);
    network.world.run_for(6min);
    for (Machine& machine : minority) {
      machine.kill_node();
      if (erases_disks) machine.host.disk.content = {};
      machine.start_node();
      network.world.run_for(30s);
    }
    network.world.run_for(4min);
    const auto is_in_minority = [&](const sim::Host& host) {
      return host.index >= minority.front().host.index && host.index <= minority.back().host.index;
    };
    const sim::Host* ledger = &network.get_ledger_host();
    network.world.get_network().set_partition([&](const sim::Host& left, const sim::Host& right) {
      return &left != ledger && &right != ledger && is_in_minority(left) != is_in_minority(right);
    });
    const auto attests = [&] { return attests_any_of(minority.front(), network.addresses); };
    network.world.run_for(2min);
    EXPECT_TRUE(attests());
    std::ranges::for_each(absent_nodes, TestNetwork::start_node);
    network.world.run_for(3min);
    EXPECT_FALSE(network.wait_until(attests, 10min)) << erases_disks;
    network.world.get_network().set_partition({});
    EXPECT_TRUE(network.wait_until(attests, 3min));
  }
}

// 5 of 8 nodes are off while 8 others join, and return cut off from those and from the ledger.
TEST(MajorityCheck, NodesWithAnOldHistoryDoNotAttestWithoutTheLedger) {
  TestNetwork network(8);
  network.seed_chunks(50);
  const auto minority = network.nodes | std::views::drop(3) | std::views::take(5);
  std::ranges::for_each(minority, &Machine::kill_node);
  network.start_new_nodes(8);
  ASSERT_TRUE(network.wait_until_active(10min));
  const auto is_in_minority = [&](const sim::Host& host) {
    return host.index >= network.nodes[3].host.index && host.index <= network.nodes[7].host.index;
  };
  network.world.get_network().set_partition([&](const sim::Host& left, const sim::Host& right) {
    return is_in_minority(left) != is_in_minority(right);
  });
  for (size_t index = 3; index < 8; ++index) network.nodes[index].start_node();
  const auto attests = [&] { return attests_any_of(network.nodes[4], network.addresses); };
  EXPECT_FALSE(network.wait_until(attests, 10min));
  EXPECT_TRUE(network.nodes[4].is_active());
  network.world.get_network().set_partition({});
  EXPECT_TRUE(network.wait_until(attests, 5min));
}

// The relayed nodes join while only the 18 nodes of the later minority can be their relays.
TEST(MajorityCheck, RelayedNodesCountAfterTheyHaveChangedAllTheirRelays) {
  constexpr size_t kMinorityCount = 18;
  for (const uint64_t seed : {1, 2}) {
    TestNetwork network(kMinorityCount, {.seed = seed});
    for (int count = 0; count < 23; ++count) {
      Machine& relayed = network.register_machine();
      relayed.host.firewall = sim::Firewall::kReject;
      relayed.start_node();
    }
    ASSERT_TRUE(network.wait_until_active(3min));
    network.start_new_nodes(5);
    network.world.run_for(11min);
    network.seed_chunks(50);
    const sim::Host* ledger = &network.get_ledger_host();
    const size_t last_index = network.nodes[kMinorityCount - 1].host.index;
    network.world.get_network().set_partition([&](const sim::Host& left, const sim::Host& right) {
      // In a large network, few relayed nodes have a connection to the ledger.
      if (&left == ledger || &right == ledger) return left.firewall != right.firewall;
      return (left.index <= last_index) != (right.index <= last_index);
    });
    network.world.run_for(2min);
    EXPECT_FALSE(network.wait_until(
        [&] { return attests_any_of(network.nodes[4], network.addresses); }, 25min))
        << seed;
    network.world.get_network().set_partition({});
  }
}

// 5 of 8 nodes are away while 8 others join, and are then cut off from those, but not from the
// ledger. They either were paused, or have kept each other as peers.
TEST(MajorityCheck, NodesThatHaveMissedTheGrowthOfTheirSectionDoNotAttest) {
  for (const bool is_paused : {true, false}) {
    TestNetwork network(8);
    network.seed_chunks(50);
    const sim::Host* ledger = &network.get_ledger_host();
    bool reaches_ledger = false;
    const auto is_in_minority = [&](const sim::Host& host) {
      return host.index >= network.nodes[3].host.index && host.index <= network.nodes[7].host.index;
    };
    const auto set_paused = [&](bool value) {
      for (size_t index = 3; index < 8; ++index) network.nodes[index].host.loop.set_paused(value);
    };
    network.world.get_network().set_partition([&](const sim::Host& left, const sim::Host& right) {
      return is_in_minority(left) != is_in_minority(right) &&
             (!reaches_ledger || (&left != ledger && &right != ledger));
    });
    set_paused(is_paused);
    network.world.run_for(7min);
    network.start_new_nodes(8);
    ASSERT_TRUE(network.wait_until_active(10min));
    network.world.run_for(1min);
    reaches_ledger = true;
    set_paused(false);
    if (!is_paused) network.world.run_for(7min);
    const auto attests = [&] { return attests_any_of(network.nodes[4], network.addresses); };
    EXPECT_FALSE(network.wait_until(attests, 10min)) << is_paused;
    network.world.get_network().set_partition({});
    EXPECT_TRUE(network.wait_until(attests, 5min));
  }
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
