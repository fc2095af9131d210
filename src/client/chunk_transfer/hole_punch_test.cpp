#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/peer_transport.hpp"
#include "common/rpc/punch_rpc.hpp"
#include "testing/cluster/cluster_fixture.hpp"

namespace larkspur::sim {
namespace {

constexpr size_t kDialableCount = 4;

class FaultyPunchTransport final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (destination.is_punched && breaks_punched_calls) {
      ++broken_call_count;
      disconnect(*destination.key);
    }
    if (method == Rpc<wire::RequestPunchRequest>::kMethod) {
      ++request_count;
      if (has_old_relays) method = 0;
    }
    return ForwardingTransport::call(destination, method, std::move(request), options);
  }
  Task<Result<>> punch_hole(HolePunch punch) override {
    ++punch_count;
    return ForwardingTransport::punch_hole(punch);
  }

  bool has_old_relays = false;
  bool breaks_punched_calls = false;
  size_t request_count = 0;
  size_t punch_count = 0;
  size_t broken_call_count = 0;
};

class HolePunchTest : public ClusterTest {
 protected:
  void start_network(size_t relayed_count = 3) {
    for (size_t index = 0; index < kDialableCount + relayed_count; ++index) {
      NodeHost& node = cluster.register_node();
      if (index >= kDialableCount) node.host.firewall = Firewall::kDrop;
    }
    cluster.start_nodes();
    upload(*cluster.start_client(user), {"file", 4 * relayed_count});
    world.run_for(3min);
  }

  // Fetches a chunk once a second, and returns the longest duration.
  Duration fetch_chunks(const NodeHost& holder, int count) {
    wire::FetchChunkRequest request;
    request.set_address(holder.get_replicas().begin()->first.to_bytes());
    Duration max_duration{};
    for (; count > 0; --count) {
      const TimePoint start_time = world.get_time();
      EXPECT_TRUE(world.run_task(call_rpc(transport, get_destination(*holder.get_record()), request,
                                          {.priority = Priority::kClient,
                                           .max_response_payload_size = kMaxChunkSize,
                                           .is_idle_timeout = true})));
      max_duration = std::max(max_duration, world.get_time() - start_time);
      world.run_for(1s);
    }
    return max_duration;
  }

  uint64_t count_relayed_chunks() const {
    uint64_t byte_count = 0;
    for (const NodeHost& node : cluster.nodes)
      byte_count += node.get_node()->get_status().routing.relayed_payload_bytes;
    return byte_count / kMaxChunkSize;
  }

  NodeHost& get_target() { return cluster.nodes.back(); }

  Host& host = world.add_host({}, Firewall::kDrop);
  Process process{world, host, world.generate_key_pair().public_key, std::nullopt};
  FaultyPunchTransport faults{process.transport};
  PeerTransport transport{world.make_context(host, faults)};
};

TEST_F(HolePunchTest, TransfersAfterTheSecondBypassTheRelays) {
  start_network();
  const uint64_t initial_count = count_relayed_chunks();
  fetch_chunks(get_target(), 1);
  EXPECT_EQ(faults.request_count, 0);
  fetch_chunks(get_target(), 300);
  EXPECT_EQ(count_relayed_chunks() - initial_count, 2);
  EXPECT_EQ(faults.punch_count, 1);
  EXPECT_TRUE(get_target().get_record()->is_relayed());
}

TEST_F(HolePunchTest, FailuresBackOffAndDelayNoTransfer) {
  start_network();
  get_target().host.has_symmetric_nat = true;
  const Duration first_duration = fetch_chunks(get_target(), 1);
  EXPECT_LE(fetch_chunks(get_target(), 600), first_duration);
  EXPECT_EQ(faults.punch_count, 5);
}

TEST_F(HolePunchTest, ACallerBehindSymmetricNatStopsTryingFurtherNodes) {
  start_network(20);
  host.has_symmetric_nat = true;
  for (size_t index = kDialableCount; index < cluster.nodes.size(); ++index)
    fetch_chunks(cluster.nodes[index], 3);
  EXPECT_EQ(faults.punch_count, 8);
}

TEST_F(HolePunchTest, RelaysWithoutTheMethodStillCarryTransfers) {
  start_network();
  faults.has_old_relays = true;
  fetch_chunks(get_target(), 60);
  EXPECT_EQ(faults.request_count, 2);
  EXPECT_EQ(faults.punch_count, 0);
}

TEST_F(HolePunchTest, ABrokenPathFallsBackToRelaysAndBacksOff) {
  start_network();
  faults.breaks_punched_calls = true;
  fetch_chunks(get_target(), 600);
  EXPECT_EQ(faults.broken_call_count, 5);
}

TEST_F(HolePunchTest, ACallerCannotNameTheEndpointThatTheTargetDials) {
  start_network();
  const RecordPtr target = get_target().get_record();
  wire::PunchRequest punch;
  punch.set_caller_key(target->key.to_bytes());
  punch.set_ip_address(user.host.address.to_bytes());
  punch.set_port(kListenPort);
  punch.set_delay_ms(0);
  EXPECT_EQ(get_outcome_name(world.run_task(call_rpc(transport, get_destination(*target), punch))),
            "timeout");
  get_target().host.firewall = Firewall::kOpen;
  const Destination direct{get_endpoint(get_target().host), target->key};
  EXPECT_EQ(get_outcome_name(world.run_task(call_rpc(transport, direct, punch))),
            "permission_denied");

  // The target's relay would take the forwarding node for the caller.
  const auto& relays = target->route.relays;
  const auto relay = std::ranges::find(cluster.nodes, relays[0].key,
                                       [](const NodeHost& node) { return node.get_record()->key; });
  wire::RequestPunchRequest request;
  request.set_target_key(target->key.to_bytes());
  const RelayedCall call{get_relayable_destination(relay->get_record()),
                         Rpc<wire::RequestPunchRequest>::kMethod,
                         {request.SerializeAsString(), {}},
                         {}};
  EXPECT_EQ(get_outcome_name(world.run_task(
                call_through_relay(process.context, {relays[1].endpoint, relays[1].key}, call))),
            "invalid_argument");
}

TEST_F(HolePunchTest, RepairBetweenRelayedNodesBypassesTheRelays) {
  constexpr size_t kChunkCount = 400;
  start_network(2);
  upload(*cluster.start_client(user), {"large", kChunkCount});
  world.run_for(3min);
  // Only one relayed node keeps the chunks, and only the other one has space for them.
  for (NodeHost& node : cluster.nodes) {
    if (&node == &get_target()) continue;
    node.kill_node();
    node.get_replicas().clear();
    if (node.host.firewall == Firewall::kOpen) node.set_fullness(100);
    node.start_node();
  }
  const NodeHost& receiver = cluster.nodes[kDialableCount];
  ASSERT_TRUE(
      world.run_until([&] { return receiver.get_replicas().size() >= kChunkCount; }, 20min));
  EXPECT_LT(count_relayed_chunks(), kChunkCount / 20);
}

}  // namespace
}  // namespace larkspur::sim
