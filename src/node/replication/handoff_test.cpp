// Chunks that only a push can bring to their members.
#include "node/replication/test_network.hpp"
#include "testing/cluster/delaying_transport.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

sim::WorldOptions make_options_without_relays() {
  return {.parameters = {.failure_domain = FailureDomain::kNode, .allows_relayed_nodes = false}};
}

bool is_handing_off(const Machine& machine) {
  return machine.get_replicator().get_status().is_handing_off;
}

TEST(Handoff, RepeatsItsOffersToMembersThatWereFull) {
  TestNetwork network(8, make_options_without_relays());
  network.seed_chunks(1, 1);
  Machine& signer = *network.rank_holders(network.addresses.front()).front();
  for (Machine& machine : network.nodes) {
    if (&machine != &signer) machine.host.disk.capacity_bytes = 0;
  }
  signer.host.firewall = sim::Firewall::kDrop;
  network.world.run_for(4min);
  ASSERT_EQ(signer.get_record()->state, NodeState::kUnreachable);
  ASSERT_EQ(network.count_missing_member_replicas(), 5);
  EXPECT_TRUE(is_handing_off(signer));

  for (Machine& machine : network.nodes) machine.host.disk.capacity_bytes = kGiB;
  EXPECT_TRUE(network.wait_until_repaired(2min));
  EXPECT_TRUE(network.wait_until([&] { return !is_handing_off(signer); }, 1min));
}

// The delay makes the offers of a small store take as long as those of a large one.
TEST(Handoff, FollowsFailuresBeforeItHasOfferedEveryChunkOnce) {
  TestNetwork network(20, make_options_without_relays());
  Machine& signer = network.nodes[9];
  const auto store_copies = [&](const TestNetwork::Chunk& chunk, std::vector<Machine*> holders) {
    holders.push_back(&signer);
    for (const Machine* holder : holders) {
      ASSERT_TRUE(network.world.run_task(holder->get_process().store.put_chunk(
          chunk.address, {chunk.payload, chunk.proof.SerializeAsString()})));
    }
  };
  const auto rank_others = [&](const TestNetwork::Chunk& chunk) {
    std::vector<Machine*> holders = network.rank_holders(chunk.address);
    return std::ranges::count(holders, &signer) == 0 ? holders : std::vector<Machine*>();
  };
  TestNetwork::Chunk last_chunk = network.make_chunk();
  while (last_chunk.address.bytes[0] != 0xff || rank_others(last_chunk).empty())
    last_chunk = network.make_chunk();
  const std::vector<Machine*> victims = rank_others(last_chunk);
  store_copies(last_chunk, victims);
  // As in a large section, the victims are members of few of the other chunks.
  while (signer.get_replicas().size() < 3000) {
    const TestNetwork::Chunk chunk = network.make_chunk();
    const std::vector<Machine*> holders = rank_others(chunk);
    if (std::ranges::find_first_of(holders, victims) - holders.begin() >= 5)
      store_copies(chunk, holders);
  }
  signer.kill_node();
  signer.wrapper = sim::make_delaying_wrapper(Rpc<wire::OfferChunksRequest>::kMethod, 20s);
  signer.host.firewall = sim::Firewall::kDrop;
  signer.start_node();
  network.world.run_for(2min);
  ASSERT_TRUE(is_handing_off(signer));

  network.addresses = {last_chunk.address};
  for (Machine* victim : victims) TestNetwork::kill_node(*victim);
  EXPECT_TRUE(network.wait_until_repaired(3min));
}

TEST(Handoff, PushesOverALinkThatNeedsMinutesForAChunk) {
  TestNetwork network(8, make_options_without_relays());
  network.seed_chunks(1, 1);
  Machine& signer = *network.rank_holders(network.addresses.front()).front();
  signer.host.link.up_bytes_per_second = 24e3;
  signer.kill_node();
  signer.host.firewall = sim::Firewall::kDrop;
  signer.start_node();
  EXPECT_TRUE(network.wait_until_repaired(10min));
}

}  // namespace
}  // namespace larkspur::replication
