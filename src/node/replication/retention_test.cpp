// Surplus copies: what they cost, when they are needed again, and when they may go.
#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

// Kills every node but `survivor` that has the chunk, and checks only that chunk from then on.
void kill_other_holders(TestNetwork& network, const Machine& survivor, ChunkAddress address) {
  for (Machine& machine : network.nodes) {
    if (&machine != &survivor && machine.has_chunk(address)) TestNetwork::kill_node(machine);
  }
  network.addresses = {address};
}

TEST(SurplusCopy, RepairsItsGroupAsSoonAsTheHoldersFail) {
  TestNetwork network(8);
  network.seed_chunks(1600);
  for (const size_t joiner_count : {8, 16, 32}) {
    network.start_new_nodes(joiner_count);
    ASSERT_TRUE(network.wait_until_active(10min));
  }
  network.world.run_for(6min);
  const Machine& signer = network.nodes[5];
  const ChunkAddress farthest = std::ranges::max(network.addresses, {}, [&](const auto& address) {
    if (!signer.has_chunk(address)) return uint64_t{0};
    return *compute_distance(*signer.get_record(), address.get_prefix(), PositionSet::kActive);
  });
  kill_other_holders(network, signer, farthest);
  EXPECT_TRUE(network.wait_until_repaired(90s));
}

TEST(SurplusCopy, OfAnUnreachableNodeRepairsItsGroupAsSoonAsTheHoldersFail) {
  TestNetwork network(20, {.parameters = {.allows_relayed_nodes = false}});
  network.seed_chunks(6000);
  Machine& signer = network.nodes[9];
  signer.host.firewall = sim::Firewall::kDrop;
  network.world.run_for(6min);
  ASSERT_EQ(signer.get_record()->state, NodeState::kUnreachable);
  kill_other_holders(network, signer, signer.get_replicas().begin()->first);
  EXPECT_TRUE(network.wait_until_repaired(150s));
}

TEST(SurplusCopy, DoesNotRaiseThePrice) {
  TestNetwork network(7);
  network.seed_chunks(300);
  for (Machine& machine : network.nodes) set_fullness(machine, 0.82);
  ASSERT_EQ(network.nodes[0].get_node()->get_status().price, Amount{676});
  network.start_new_nodes(14);
  network.world.run_for(2min);
  for (const Machine& machine : network.nodes) {
    EXPECT_EQ(machine.get_node()->get_status().price.value, 100);
  }
}

TEST(SurplusCopy, DoesNotMakeAOnceFullNodeRefuseStandbyCopies) {
  TestNetwork network(7);
  network.seed_chunks(300);
  for (Machine& machine : network.nodes) set_fullness(machine, 0.93);
  network.world.run_for(2min);
  ASSERT_GT(network.count_missing_replicas(7), 0);
  network.start_new_nodes(14);
  network.world.run_for(3min);
  for (int index = 0; index < 50; ++index) {
    const ChunkAddress address = network.make_chunk().address;
    for (const Machine* holder : network.rank_holders(address)) {
      ASSERT_TRUE(holder->get_replicator().should_hold(address));
    }
  }
  EXPECT_EQ(network.count_missing_replicas(7), 0);
}

TEST(SurplusCopy, IsReclaimedAfterANodeOfTheSameSubnetHasDisplacedIt) {
  TestNetwork network(7, {.parameters = {.failure_domain = FailureDomain::kSubnet}});
  network.seed_chunks(300);
  Machine& displaced = network.nodes[5];
  for (int index = 0; index < 7; ++index) {
    Machine& neighbor = network.register_machine();
    network.world.get_network().assign_address_in_subnet(neighbor.host, displaced.host);
    TestNetwork::start_node(neighbor);
  }
  ASSERT_TRUE(network.wait_until_active(3min));
  set_fullness(displaced, 4);
  network.world.run_for(5min);
  EXPECT_TRUE(displaced.get_replicator().check_free_space());
  EXPECT_EQ(displaced.get_record()->active_mask.count_bands(), 16);
  EXPECT_EQ(network.count_missing_replicas(7), 0);
}

TEST(Leaving, ReplacesTheCorruptCopiesOfTheOtherHolders) {
  TestNetwork network(10);
  network.seed_chunks(200);
  Machine& leaver = network.nodes[6];
  const ChunkAddress address = leaver.get_replicas().begin()->first;
  for (Machine& machine : network.nodes) {
    if (&machine == &leaver || !machine.has_chunk(address)) continue;
    machine.get_replicas().at(address).is_corrupt = true;
  }
  leaver.get_replicator().start_leaving();
  ASSERT_TRUE(network.wait_until([&] { return is_safe_to_switch_off(leaver); }, 3min));
  EXPECT_GE(std::ranges::count_if(network.rank_holders(address),
                                  [&](const Machine* holder) {
                                    return holder->has_chunk(address) &&
                                           !holder->get_replicas().at(address).is_corrupt;
                                  }),
            5);
}

TEST(Leaving, NeedsAWholeGroupOfOtherNodes) {
  TestNetwork network(5);
  network.seed_chunks(20);
  Machine& leaver = network.nodes[4];
  leaver.get_replicator().start_leaving();
  EXPECT_FALSE(network.wait_until([&] { return is_safe_to_switch_off(leaver); }, 3min));
  network.start_new_nodes(1);
  EXPECT_TRUE(network.wait_until([&] { return is_safe_to_switch_off(leaver); }, 3min));
}

TEST(Leaving, FinishesAlthoughTheOwnCopiesAreUnreadable) {
  TestNetwork network(10);
  network.seed_chunks(40);
  Machine& leaver = network.nodes[6];
  for (auto& [address, replica] : leaver.get_replicas()) replica.is_unreadable = true;
  leaver.get_replicator().start_leaving();
  EXPECT_TRUE(network.wait_until([&] { return is_safe_to_switch_off(leaver); }, 3min));
}

TEST(UnknownCaller, GetsNoRepairPriorityAndNoAddresses) {
  TestNetwork network(7);
  network.seed_chunks(20);
  const Machine& holder = network.nodes[4];
  sim::Process unknown_peer(network.world, network.world.add_host(),
                            network.world.generate_key_pair().public_key, std::nullopt);
  const Destination destination = get_destination(*holder.get_record());
  wire::FetchChunkRequest fetch;
  fetch.set_address(network.addresses.front().to_bytes());
  EXPECT_TRUE(network.world.run_task(
      call_rpc(unknown_peer.transport, destination, fetch,
               {.priority = Priority::kUrgentRepair, .max_response_payload_size = kMiB})));
  EXPECT_EQ(get_counters(holder).served_bytes, 0);
  EXPECT_FALSE(network.world.run_task(
      call_rpc(unknown_peer.transport, destination, wire::ListChunksRequest())));
}

TEST(Leaving, VerdictIsWithdrawnIfTheOtherHoldersFailLater) {
  TestNetwork network(8);
  network.seed_chunks(40);
  Machine& leaver = network.nodes[7];
  leaver.get_replicator().start_leaving();
  const auto is_safe = [&] { return is_safe_to_switch_off(leaver); };
  ASSERT_TRUE(network.wait_until(is_safe, 3min));
  EXPECT_FALSE(network.wait_until(std::not_fn(is_safe), 3min));

  for (size_t index = 1; index < 7; ++index) TestNetwork::kill_node(network.nodes[index]);
  EXPECT_TRUE(network.wait_until(std::not_fn(is_safe), 2min));
  network.start_new_nodes(6);
  EXPECT_TRUE(network.wait_until(is_safe, 15min));
}

}  // namespace
}  // namespace larkspur::replication
