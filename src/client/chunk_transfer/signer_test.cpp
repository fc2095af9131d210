// Only the close group signs, however late the nodes are, and uploads finish all the same.
#include <ranges>

#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/routing_rpc.hpp"
#include "testing/cluster/cluster_fixture.hpp"
#include "testing/cluster/delaying_transport.hpp"

namespace larkspur::sim {
namespace {

// Lets the handshake of each admission dial and probe to `late_keys` time out.
class LateDialTransport final : public ForwardingTransport {
 public:
  LateDialTransport(NetworkContext context, const std::set<PublicKey>& late_keys)
      : ForwardingTransport(context.transport), loop_(context.loop), late_keys_(late_keys) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method != Rpc<wire::PingRequest>::kMethod || !late_keys_.contains(*destination.key)) {
      co_return co_await ForwardingTransport::call(std::move(destination), method,
                                                   std::move(request), options);
    }
    co_await sleep_for(loop_, options.timeout);
    co_return std::unexpected(Error{.code = ErrorCode::kTimeout,
                                    .message = "the handshake is late",
                                    .timeout_phase = CallPhase::kHandshake});
  }

 private:
  EventLoop& loop_;
  const std::set<PublicKey>& late_keys_;
};

class SignerTest : public ClusterTest {
 protected:
  void register_nodes_with_late_dials(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      cluster.register_node({}, [this](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<LateDialTransport>(context, late_keys);
      });
    }
  }

  bool is_member(const NodeId& id, const ChunkAddress& address) {
    return std::ranges::any_of(cluster.rank_holders(address) | std::views::take(5),
                               [&](const NodeHost* node) { return node->identity.id == id; });
  }

  size_t count_wrong_receipts(const Chunks& chunks) {
    size_t count = 0;
    for (const UploadedChunk& chunk : chunks) {
      for (const NodeStatement& receipt : chunk.saved.receipts)
        count += is_member(receipt.signer->id, chunk.address) ? 0 : 1;
    }
    return count;
  }

  // Returns how often a node outside the group of one of 100 addresses would sign for it.
  size_t count_wrong_attestations() {
    size_t count = 0;
    for (int index = 0; index < 100; ++index) {
      const auto address = world.get_random().generate_id<ChunkAddress>();
      count += std::ranges::count_if(cluster.nodes, [&](const NodeHost& node) {
        return node.get_replicator().check_attestation(address) &&
               !is_member(node.identity.id, address);
      });
    }
    return count;
  }

  std::set<PublicKey> late_keys;
};

TEST_F(SignerTest, NodesThatAdmitJoinersLateDoNotSignInTheirPlace) {
  cluster.add_nodes(8);
  register_nodes_with_late_dials(7);
  cluster.start_nodes();
  for (int index = 0; index < 6; ++index)
    late_keys.insert(cluster.register_node().identity.key_pair.public_key);
  cluster.start_nodes();
  world.run_for(5s);
  EXPECT_EQ(count_wrong_attestations(), 0);
  const Chunks chunks = upload(*cluster.start_client(user), {"file", 100});
  EXPECT_EQ(chunks.size(), 100);
  EXPECT_EQ(count_wrong_receipts(chunks), 0);
}

TEST_F(SignerTest, JoinersDoNotSignInPlaceOfListedNodesWhoseDialsAreLate) {
  cluster.add_nodes(14);
  for (const NodeHost& node : cluster.nodes | std::views::drop(9))
    late_keys.insert(node.identity.key_pair.public_key);
  register_nodes_with_late_dials(4);
  cluster.start_nodes();
  for (int step = 0; step < 30; ++step) {
    ASSERT_EQ(count_wrong_attestations(), 0) << step;
    world.run_for(10s);
  }
}

TEST_F(SignerTest, StarvedNodesDoNotSignInPlaceOfJoinersWhoseActivationIsLate) {
  for (int index = 0; index < 15; ++index)
    cluster.register_node({}, make_delaying_wrapper(Rpc<wire::GossipRequest>::kMethod, 1min));
  cluster.start_nodes();
  for (NodeHost& node : cluster.nodes)
    node.host.loop.set_processor(world.add_processor({.handshake = 500ms, .message = 200ms}));
  world.run_for(3min);
  for (int index = 0; index < 2; ++index)
    cluster.register_node({}, make_delaying_wrapper(Rpc<wire::GossipRequest>::kMethod, 1min))
        .start_node();
  for (int step = 0; step < 60; ++step) {
    ASSERT_EQ(count_wrong_attestations(), 0) << step;
    world.run_for(4s);
  }
  EXPECT_TRUE(std::ranges::all_of(cluster.nodes, &NodeHost::is_active));
}

class StarvedSignerTest : public SignerTest, public testing::WithParamInterface<int> {};

// The parameter is the CPU time of a handshake, in ms.
TEST_P(StarvedSignerTest, NoNodeSignsInPlaceOfManyConcurrentJoiners) {
  for (int index = 0; index < 15; ++index)
    cluster.register_node({}, make_delaying_wrapper(Rpc<wire::GossipRequest>::kMethod, 1min));
  cluster.start_nodes();
  for (NodeHost& node : cluster.nodes) {
    node.host.loop.set_processor(
        world.add_processor({.handshake = GetParam() * 1ms, .message = 200ms}));
  }
  world.run_for(3min);
  for (int index = 0; index < 8; ++index)
    cluster.register_node({}, make_delaying_wrapper(Rpc<wire::GossipRequest>::kMethod, 1min))
        .start_node();
  for (int step = 0; step < 150; ++step) {
    ASSERT_EQ(count_wrong_attestations(), 0) << step;
    world.run_for(2s);
  }
  EXPECT_TRUE(std::ranges::all_of(cluster.nodes, &NodeHost::is_active));
}

INSTANTIATE_TEST_SUITE_P(HandshakeDuration, StarvedSignerTest, testing::Values(500, 1500));

TEST_F(SignerTest, JoinersThatNoNodeHasAdmittedDoNotSignInPlaceOfEachOther) {
  register_nodes_with_late_dials(14);
  cluster.start_nodes();
  for (int index = 0; index < 6; ++index)
    late_keys.insert(cluster.register_node().identity.key_pair.public_key);
  cluster.start_nodes();
  EXPECT_EQ(count_wrong_attestations(), 0);
}

TEST_F(SignerTest, NoNodeSignsInPlaceOfAJoinerWhoseNewRecordIsStillInTransit) {
  for (int index = 0; index < 15; ++index) cluster.register_node().host.link.latency = 200ms;
  cluster.start_nodes();
  for (int index = 0; index < 4; ++index) cluster.register_node().start_node();
  const auto has_finished = [&] {
    EXPECT_EQ(count_wrong_attestations(), 0);
    return HasFailure() || std::ranges::all_of(cluster.nodes, &NodeHost::is_active);
  };
  EXPECT_TRUE(world.run_until(has_finished, 1min, 100ms));
}

TEST_F(SignerTest, StoppedSiblingsDelayAnActivationOnlyUntilTheirEviction) {
  cluster.add_nodes(15);
  NodeHost& joiner = cluster.register_node();
  joiner.start_node();
  ASSERT_TRUE(world.run_until(
      [&] { return joiner.get_node()->get_status().routing.peer_count == 15; }, 1min, 1ms));
  ASSERT_FALSE(joiner.is_active());
  cluster.nodes[7].host.loop.set_paused(true);
  cluster.nodes[8].host.is_online = false;
  EXPECT_TRUE(world.run_until([&] { return joiner.is_active(); }, 65s, 1s));
  cluster.nodes[7].host.loop.set_paused(false);
}

TEST_F(SignerTest, SiblingThatStoppedBeforeAJoinDelaysItByUnderOneMinute) {
  cluster.add_nodes(15);
  cluster.nodes[7].host.loop.set_paused(true);
  NodeHost& joiner = cluster.register_node();
  joiner.start_node();
  EXPECT_TRUE(world.run_until([&] { return joiner.is_active(); }, 1min, 1s));
  cluster.nodes[7].host.loop.set_paused(false);
}

TEST_F(SignerTest, OnePeerThatReplaysRecordsOfStoppedNodesStallsNoUpload) {
  cluster.add_nodes(30);
  wire::GossipRequest replay;
  for (NodeHost& node : cluster.nodes | std::views::drop(10)) {
    replay.add_records(node.get_record()->encoded);
    node.host.is_online = false;
    node.kill_node();
  }
  world.run_for(10min);
  const auto client = cluster.start_client(user);
  for (int round = 0; round < 20; ++round) {
    for (const NodeHost& node : cluster.nodes | std::views::take(9)) {
      ASSERT_TRUE(world.run_task(call_rpc(cluster.nodes[9].get_process().transport,
                                          get_destination(*node.get_record()), replay)));
    }
    const TimePoint start_time = world.get_time();
    ASSERT_EQ(count_wrong_receipts(upload(*client, {std::to_string(round), 10})), 0);
    ASSERT_LT(to_seconds(world.get_time() - start_time), 45) << round;
    world.run_for(10s);
  }
}

class ShutdownTest : public SignerTest, public testing::WithParamInterface<size_t> {};

TEST_P(ShutdownTest, UploadsResumeWithinThirtySeconds) {
  for (int index = 0; index < 60; ++index)
    cluster.register_node().host.firewall =
        index % 3 == 0 && index > 0 ? Firewall::kReject : Firewall::kOpen;
  cluster.start_nodes();
  const auto client = cluster.start_client(user);
  upload(*client, {"earlier", 50});
  world.run_for(1min);
  const auto stopping_nodes = cluster.nodes | std::views::drop(60 - GetParam());
  std::vector<Task<>> announcements;
  for (NodeHost& node : stopping_nodes)
    announcements.emplace_back(node.get_node()->announce_shutdown()).start();
  for (int step = 0; step <= 100; ++step) {
    world.run_for(10ms);
    for (size_t index = 0; NodeHost & node : stopping_nodes) {
      if (!announcements[index++].is_done()) continue;
      node.kill_node();
      node.host.is_online = false;
    }
  }
  ASSERT_TRUE(std::ranges::none_of(stopping_nodes, &NodeHost::get_node));

  const TimePoint start_time = world.get_time();
  auto task = upload_file(client->context.loop, client->client, {"later", 100}, variants);
  task.start();
  world.run_until([&] { return client->client.get_statistics().saved_chunk_count >= 50 + 90; },
                  1min);
  EXPECT_LT(to_seconds(world.get_time() - start_time), 29);
  RecordProperty("resume_s", std::to_string(to_seconds(world.get_time() - start_time)));
  EXPECT_TRUE(world.run_until(
      [&] { return client->client.get_statistics().saved_chunk_count == 150; }, 2min));
}

INSTANTIATE_TEST_SUITE_P(StoppedNodeCount, ShutdownTest, testing::Values(27, 36));

}  // namespace
}  // namespace larkspur::sim
