// Reads of chunks whose only holder has no rank.
#include "common/core/async.hpp"
#include "common/rpc/peer_transport.hpp"
#include "common/rpc/routing_rpc.hpp"
#include "node/replication/test_network.hpp"
#include "testing/cluster/delaying_transport.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

// As for a store so large that the handoff has not come to the chunk yet.
void disable_handoff(Machine& machine) {
  machine.wrapper = sim::make_delaying_wrapper(Rpc<wire::OfferChunksRequest>::kMethod, 24h);
}

void restart_node(Machine& machine) {
  machine.kill_node();
  machine.start_node();
}

ChunkAddress store_chunk(TestNetwork& network, const Machine& holder, AddressRange range = {},
                         size_t size = kMiB) {
  TestNetwork::Chunk chunk = network.make_chunk(size);
  while (!range.contains(chunk.address.get_prefix())) chunk = network.make_chunk(size);
  EXPECT_TRUE(network.world.run_task(holder.get_process().store.put_chunk(
      chunk.address, {chunk.payload, chunk.proof.SerializeAsString()})));
  return network.addresses.emplace_back(chunk.address);
}

// Reads with a new client, which has no peer cache.
testing::AssertionResult read_chunk(TestNetwork& network, const ChunkAddress& address) {
  const auto process =
      network.start_client({network.world.add_host(), network.world.generate_key_pair()});
  const auto payload = network.world.run_task(process->client.fetch_chunk(address));
  if (payload) return testing::AssertionSuccess();
  return testing::AssertionFailure() << payload.error().message;
}

// A network in which one leaving node has the only copy of a chunk.
class LeavingSource : public testing::TestWithParam<sim::Firewall> {
 protected:
  LeavingSource() {
    disable_handoff(holder);
    holder.host.firewall = GetParam();
    restart_node(holder);
    network.world.run_for(2min);
    holder.get_node()->start_leaving();
    address = store_chunk(network, holder);
    network.world.run_for(10s);
  }

  TestNetwork network{20};
  Machine& holder = network.nodes[9];
  ChunkAddress address;
};

TEST_P(LeavingSource, IsReadAndProbedButInNoTable) {
  EXPECT_TRUE(read_chunk(network, address));
  network.world.run_for(40min);
  EXPECT_TRUE(read_chunk(network, address));
  const auto process = network.start_client(network.add_user());
  const ChunkProbe probe = network.world.run_task(process->client.probe_chunk(address)).value();
  EXPECT_EQ(probe.holders, std::vector{holder.identity.id});
  for (const Machine& machine : network.nodes) {
    EXPECT_EQ(machine.has_chunk(address), &machine == &holder);
    EXPECT_FALSE(machine.get_node()->get_membership().find_peer(holder.identity.id));
  }
}

TEST_P(LeavingSource, IsReadAfterAllNodesHaveRestarted) {
  for (Machine& machine : network.nodes) restart_node(machine);
  network.world.run_for(2min);
  EXPECT_TRUE(read_chunk(network, address));
}

TEST_P(LeavingSource, IsReadAfterItsDirectoryNodesHaveRestartedOrFailed) {
  for (Machine* machine : network.rank_holders({})) restart_node(*machine);
  network.world.run_for(1min);
  EXPECT_TRUE(read_chunk(network, address));
  for (Machine* machine : network.rank_holders({})) {
    if (machine != &network.nodes.front()) TestNetwork::kill_node(*machine);
  }
  restart_node(network.nodes.front());
  network.world.run_for(2min);
  EXPECT_TRUE(read_chunk(network, address));
}

TEST_P(LeavingSource, IsReadWhileAllNodesAreLeaving) {
  for (const Machine& machine : network.nodes) machine.get_node()->start_leaving();
  network.world.run_for(5min);
  EXPECT_TRUE(read_chunk(network, address));
}

INSTANTIATE_TEST_SUITE_P(Firewalls, LeavingSource,
                         testing::Values(sim::Firewall::kOpen, sim::Firewall::kDrop));

TEST(Source, IsReadWhileNoNodeHasPositions) {
  TestNetwork network(8);
  for (const Machine& machine : network.nodes) machine.get_node()->start_leaving();
  const ChunkAddress address = store_chunk(network, network.nodes.back());
  network.world.run_for(2min);
  EXPECT_TRUE(read_chunk(network, address));
  for (Machine& machine : network.nodes) restart_node(machine);
  network.world.run_for(2min);
  EXPECT_TRUE(read_chunk(network, address));
}

TEST(Source, RelayedMembersAreReadAfterTheirLeavingRelaysHaveRestarted) {
  TestNetwork network(3);
  for (int index = 0; index < 5; ++index)
    network.register_machine().host.firewall = sim::Firewall::kReject;
  network.start_nodes();
  for (size_t index = 0; index < 3; ++index) network.nodes[index].get_node()->start_leaving();
  network.world.run_for(1min);
  network.seed_chunks(1);
  for (const Duration downtime : {0min, 10min}) {
    for (size_t index = 0; index < 3; ++index) network.nodes[index].kill_node();
    network.world.run_for(downtime);
    for (size_t index = 0; index < 3; ++index) network.nodes[index].start_node();
    network.world.run_for(4min);
    EXPECT_TRUE(read_chunk(network, network.addresses.front())) << downtime / 1min;
  }
}

TEST(Source, TheLastNodeIsReadAlthoughItHasNoWitnessAndNoAddress) {
  TestNetwork network(5);
  for (Machine& machine : network.nodes) machine.kill_node();
  Machine& holder = network.nodes.front();
  holder.options.routing.listen_endpoint.address = {};
  holder.start_node();
  const ChunkAddress address = store_chunk(network, holder);
  network.world.run_for(1min);
  ASSERT_EQ(holder.get_record()->state, NodeState::kProbing);
  EXPECT_TRUE(read_chunk(network, address));
}

TEST(Source, BootstrapNodesThatRestartWithoutPositionsStillLeadToTheOthers) {
  TestNetwork network(10);
  for (size_t index = 0; index < 3; ++index) network.nodes[index].get_node()->start_leaving();
  network.world.run_for(10s);
  for (size_t index = 0; index < 3; ++index) restart_node(network.nodes[index]);
  network.world.run_for(1min);
  EXPECT_TRUE(read_chunk(network, store_chunk(network, network.nodes.back())));
}

TEST(Source, AnActiveNodeOfAnotherSectionIsRead) {
  TestNetwork network(100,
                      {.parameters = {.section_depth = 1, .failure_domain = FailureDomain::kNode}});
  Machine& holder = network.nodes[50];
  disable_handoff(holder);
  restart_node(holder);
  const auto other_section = AddressRange::from_prefix(~holder.identity.id.get_prefix(), 1);
  const ChunkAddress address = store_chunk(network, holder, other_section);
  network.world.run_for(1min);
  for (const Machine& machine : network.nodes)
    ASSERT_EQ(machine.get_node()->get_sibling_range().prefix_length, 1);
  EXPECT_TRUE(read_chunk(network, address));
}

TEST(Source, IsReadInAllSectionsThatAFewNodesShare) {
  TestNetwork network(8, {.parameters = {.section_depth = 6}});
  Machine& holder = network.nodes.back();
  disable_handoff(holder);
  restart_node(holder);
  holder.get_node()->start_leaving();
  for (int index = 0; index < 60; ++index) store_chunk(network, holder);
  network.world.run_for(3min);
  for (const ChunkAddress& address : network.addresses) EXPECT_TRUE(read_chunk(network, address));
}

TEST(Source, IsListedOnlyIfItsRecordLeadsToIt) {
  TestNetwork network(3);
  const Machine& sender = network.register_machine();
  sim::Process process(network.world, sender.host, sender.identity.key_pair.public_key,
                       std::nullopt);
  wire::AnnounceSourceRequest request;
  request.set_sender_record(sign_record(process.context.get_codec(), sender.identity,
                                        {sim::get_endpoint(sender.host), NodeState::kLeaving}));
  const auto announce_source = [&] {
    return network.world.run_task(call_rpc(process.transport,
                                           get_destination(*network.nodes.front().get_record()),
                                           request, {.timeout = 1min}));
  };
  EXPECT_FALSE(announce_source().value().body.is_listed());
  request.set_part_bitmap("short");
  EXPECT_EQ(announce_source().error().code, ErrorCode::kInvalidArgument);
}

TEST(Source, AnUnreachableNodePushesASearchedChunkFirst) {
  TestNetwork network(
      8, {.parameters = {.failure_domain = FailureDomain::kNode, .allows_relayed_nodes = false}});
  Machine& holder = network.nodes.back();
  holder.host.firewall = sim::Firewall::kDrop;
  holder.host.link.up_bytes_per_second = 1e6;
  restart_node(holder);
  for (int index = 0; index < 2000; ++index) store_chunk(network, holder);
  const ChunkAddress address = std::ranges::max(network.addresses);
  network.world.run_for(1min);
  ASSERT_EQ(holder.get_record()->state, NodeState::kUnreachable);
  std::ignore = read_chunk(network, address);
  network.world.run_for(30s);
  EXPECT_TRUE(read_chunk(network, address));
}

void check_handoff_duration(const sim::WorldOptions& options) {
  SCOPED_TRACE(options.seed);
  TestNetwork network(12, options);
  Machine& holder = network.nodes.back();
  holder.get_node()->start_leaving();
  network.world.run_for(10s);
  holder.host.is_online = false;
  for (int index = 0; index < 300; ++index) store_chunk(network, holder);
  holder.host.link.up_bytes_per_second = kMiB;
  holder.host.is_online = true;
  restart_node(holder);
  const TimePoint start_time = network.world.get_time();
  ASSERT_TRUE(network.wait_until_repaired(10min));
  const Duration duration = network.world.get_time() - start_time;
  EXPECT_LE(duration, 300s * 13 / 10 + 1min);
  EXPECT_LE(holder.get_process().transport.get_statistics().sent_payload_bytes, 360 * kMiB);
}

TEST(Source, ItsHandoffKeepsTheBandwidthBoundOfRepair) {
  for (uint64_t seed = 1; seed <= 4; ++seed) check_handoff_duration({.seed = seed});
}

// Returns whether the only holder of 200 chunks may switch off within `timeout`.
bool leave_beside_slow_node(size_t node_count, Duration timeout, size_t chunk_size = kMiB) {
  TestNetwork network(node_count);
  Machine& holder = network.nodes.back();
  holder.get_node()->start_leaving();
  network.world.run_for(10s);
  holder.host.is_online = false;
  for (int index = 0; index < 200; ++index) store_chunk(network, holder, {}, chunk_size);
  network.nodes[3].host.link.down_bytes_per_second = 128 * 1024;
  holder.host.is_online = true;
  restart_node(holder);
  return network.world.run_until([&] { return is_safe_to_switch_off(holder); }, timeout, 1s);
}

TEST(Source, LeavesWithoutWaitingForASlowMember) { EXPECT_TRUE(leave_beside_slow_node(7, 2min)); }

TEST(Source, LeavesWithSmallChunksWithoutWaitingForASlowMember) {
  EXPECT_TRUE(leave_beside_slow_node(7, 1min, 450 * kKiB));
  EXPECT_TRUE(leave_beside_slow_node(7, 1min, 100 * kKiB));
}

TEST(Source, LeavesAlthoughItNeedsASlowMember) { EXPECT_TRUE(leave_beside_slow_node(6, 40min)); }

// The rate of the holder's uplink in KiB/s.
class SlowRelayedSource : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    disable_handoff(holder);
    holder.host.firewall = sim::Firewall::kDrop;
    restart_node(holder);
    holder.get_node()->start_leaving();
    for (int index = 0; index < 6; ++index) store_chunk(network, holder);
    network.world.run_for(2min);
    ASSERT_TRUE(holder.get_record()->is_relayed());
    holder.host.link.up_bytes_per_second = GetParam() * 1024.0;
    process = network.start_client(network.add_user());
  }

  uint64_t count_sent_bytes() const {
    return holder.get_process().transport.get_statistics().sent_payload_bytes;
  }

  TestNetwork network{8};
  Machine& holder = network.nodes.back();
  std::unique_ptr<sim::ClientProcess> process;
};

TEST_P(SlowRelayedSource, SendsEachChunkOfAReadAboutOnce) {
  std::vector<Task<Result<Payload>>> fetches;
  fetches.reserve(network.addresses.size());
  for (const ChunkAddress& address : network.addresses)
    fetches.push_back(process->client.fetch_chunk(address));
  for (const auto& payload :
       network.world.run_task(gather(process->context.loop, std::move(fetches))))
    EXPECT_TRUE(payload) << payload.error().message;
  EXPECT_LT(count_sent_bytes(), 7 * kMiB);
}

TEST_P(SlowRelayedSource, SendsAWholeChunkOnceHoweverLongThatTakes) {
  PeerTransport transport(process->context);
  // Together they take over a minute.
  const size_t chunk_count = GetParam() / 16;
  std::vector<Task<Result<Reply<wire::FetchChunkResponse>>>> calls;
  for (const ChunkAddress& address : std::span(network.addresses).first(chunk_count)) {
    wire::FetchChunkRequest request;
    request.set_address(address.to_bytes());
    calls.push_back(call_rpc(transport, get_destination(*holder.get_record()), request,
                             {.priority = Priority::kClient,
                              .max_response_payload_size = kMaxChunkSize,
                              .is_idle_timeout = true}));
  }
  size_t success_count = 0;
  for (const auto& reply :
       network.world.run_task(gather(process->context.loop, std::move(calls)))) {
    if (reply) ++success_count;
    EXPECT_TRUE(reply || reply.error().code == ErrorCode::kBusy) << reply.error().message;
  }
  EXPECT_GT(success_count, 0);
  EXPECT_EQ(count_sent_bytes(), success_count * kMiB);
}

INSTANTIATE_TEST_SUITE_P(Rates, SlowRelayedSource, testing::Values(16, 64));

}  // namespace
}  // namespace larkspur::replication
