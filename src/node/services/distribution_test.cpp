#include "common/rpc/forwarding_transport.hpp"
#include "node/services/node_fixture.hpp"

namespace larkspur::sim {
namespace {

TEST_F(NodeTest, AHolderForwardsFromItsDiskOnRequest) {
  wire::StoreChunkRequest store_request;
  *store_request.mutable_proof() = proof;
  ASSERT_TRUE(call_node(*holders[2], store_request, payload));
  wire::CollectReceiptsRequest request;
  request.set_wait_ms(1000);
  const wire::CollectReceiptsResponse response = call_node(*holders[2], request).value().body;
  EXPECT_GE(response.attestations_size(), 2);
  EXPECT_GE(response.credit_kib(), 1024);
}

TEST_F(NodeTest, ACoordinatorAdmitsItsCreditAndThenRefusesAtOnce) {
  NodeHost& coordinator = *holders[0];
  coordinator.host.link.up_bytes_per_second = 100e3;
  uint32_t credit_kib =
      call_node(coordinator, wire::GetAttestationRequest()).value().body.attestation().credit_kib();
  ASSERT_GE(credit_kib, 2 * 1024);
  const auto offer_chunk = [&] {
    const std::string content = std::to_string(credit_kib);
    address = compute_chunk_address(content);
    wire::StoreChunkRequest request;
    *request.mutable_proof() = world.issue_payment_proof(address, {250});
    request.set_should_forward(true);
    request.set_allows_transit(true);
    request.set_uses_credit(true);
    return call_node(coordinator, request, Payload::make_size_only(content, kMaxChunkSize));
  };
  while (credit_kib >= 1024) {
    // A coordinator that is no holder sends seven copies instead of six.
    const uint32_t old_kib = std::exchange(credit_kib, offer_chunk().value().body.credit_kib());
    ASSERT_GE(old_kib - credit_kib, 1024);
    ASSERT_LE(old_kib - credit_kib, 1024 * 7 / 6 + 1);
  }
  const TimePoint start_time = world.get_time();
  EXPECT_EQ(get_outcome_name(offer_chunk()), "busy");
  EXPECT_LT(world.get_time() - start_time, 100ms);
}

// Its table lacks nearer nodes, so it would take itself and others for holders.
TEST_F(NodeTest, ANodeWithAnIncompleteViewCoordinatesNoUpload) {
  NodeHost& outsider = *std::ranges::find_if(
      cluster.nodes, [&](NodeHost& node) { return std::ranges::count(holders, &node) == 0; });
  outsider.kill_node();
  outsider.host.disk.content = {};
  outsider.host.link.latency = 200ms;
  outsider.start_node();
  ASSERT_TRUE(world.run_until([&] { return outsider.get_record()->has_positions(); }, 60s, 10ms));
  outsider.host.link.latency = 1ms;
  ASSERT_FALSE(outsider.get_node()->get_membership().has_complete_view());
  EXPECT_EQ(get_outcome_name(store(outsider, proof, payload)), "syncing");
  expect_no_copy();
}

TEST_F(NodeTest, CountsForwardsThatSucceedAndFail) {
  holders[3]->kill_node();
  ASSERT_TRUE(store(*holders[0], proof, payload));
  world.run_for(60s);
  const ChunkServiceStatistics statistics = holders[0]->get_node()->get_status().chunk_service;
  EXPECT_EQ(statistics.forwarded_chunk_count, 5);
  EXPECT_EQ(statistics.failed_forward_count, 1);
}

TEST_F(NodeTest, ASlowReceiverGetsItsCopyByTheForward) {
  holders[6]->host.link.down_bytes_per_second = 120e3;
  ASSERT_TRUE(store(*holders[0], proof, payload));
  world.run_for(60s);
  EXPECT_EQ(holders[0]->get_node()->get_status().chunk_service.forwarded_chunk_count, 6);
}

TEST_F(NodeTest, AnOverdueForwardEndsOnceItsReceiverIsDisplaced) {
  holders[6]->host.link.down_bytes_per_second = 10e3;
  ASSERT_TRUE(store(*holders[0], proof, payload));
  world.run_for(1s);
  while (std::ranges::count(cluster.rank_holders(address), holders[6]) > 0) cluster.add_nodes(1);
  world.run_for(30s);
  EXPECT_EQ(holders[0]->get_node()->get_status().chunk_service.failed_forward_count, 1);
}

TEST_F(NodeTest, SlowDelegatedCopiesLeaveThePoolToOthers) {
  holders[6]->host.link.down_bytes_per_second = 10e3;
  wire::StoreChunkRequest store_request;
  *store_request.mutable_proof() = proof;
  ASSERT_TRUE(call_node(*holders[0], store_request, payload));
  Process coordinator(world, world.add_host(), holders[1]->identity.key_pair.public_key,
                      std::nullopt);
  wire::ForwardChunkRequest request;
  request.set_address(address.to_bytes());
  *request.mutable_beacon() = beacon;
  request.set_receiver_id(holders[6]->identity.id.to_bytes());
  std::vector<Task<Result<Reply<wire::ForwardChunkResponse>>>> calls(11);
  for (auto& call : calls) {
    call = call_rpc(coordinator.transport,
                    get_destination(*holders[0]->get_node()->get_status().record), request,
                    {.timeout = 10min});
    call.start();
  }
  world.run_for(25s);
  EXPECT_LE(holders[0]->get_node()->get_status().replication.pool_used_bytes, 5 * kMaxChunkSize);
}

TEST_F(NodeTest, OnlyPeersReserveTheUplinkOfANodeWithoutATrafficLimit) {
  EXPECT_EQ(get_outcome_name(call_node(*holders[0], wire::ReserveUplinkRequest())),
            "permission_denied");
  Process peer(world, world.add_host(), holders[1]->identity.key_pair.public_key, std::nullopt);
  const auto reserve_uplink = [&] {
    wire::ReserveUplinkRequest request;
    request.set_address(address.to_bytes());
    return world.run_task(
        call_rpc(peer.transport, get_destination(*holders[0]->get_record()), request));
  };
  EXPECT_TRUE(reserve_uplink());
  holders[0]->options.is_metered = true;
  holders[0]->start_node();
  world.run_for(1min);
  EXPECT_EQ(get_outcome_name(reserve_uplink()), "unavailable");
}

TEST_F(NodeTest, TheCoordinatorSendsACopyAgainAfterAFailedForward) {
  // The last holder refuses the forward, and its predecessor cannot offer it the chunk.
  world.get_network().set_partition([&](const Host& source, const Host& target) {
    return &target == &holders[6]->host && &source == &holders[5]->host;
  });
  holders[6]->host.disk.is_over_quota = true;
  ASSERT_TRUE(store(*holders[0], proof, payload));
  world.run_for(2s);
  ASSERT_FALSE(holders[6]->has_chunk(address));
  holders[6]->host.disk.is_over_quota = false;
  world.run_for(20s);
  EXPECT_EQ(holders[0]->get_node()->get_status().replication.counters.served_bytes, kMaxChunkSize);
  EXPECT_TRUE(holders[6]->has_chunk(address));
}

// Sends no StoreChunk request, and reports its success after `delay`.
class NonForwardingTransport final : public ForwardingTransport {
 public:
  NonForwardingTransport(const NetworkContext& context, Duration delay)
      : ForwardingTransport(context.transport), context_(context), delay_(delay) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method != Rpc<wire::StoreChunkRequest>::kMethod)
      co_return co_await context_.transport.call(destination, method, std::move(request), options);
    co_await sleep_for(context_.loop, delay_);
    wire::StoreChunkResponse response;
    response.set_is_complete(true);
    co_return CallResult{{response.SerializeAsString(), {}}, *destination.key};
  }

 private:
  NetworkContext context_;
  Duration delay_;
};

// holders[0] coordinates more chunks than its uplink of 5 Mbit/s can forward.
class DelegationTest : public NodeTest {
 protected:
  static constexpr size_t kChunkCount = 12;

  void stop_forwards_of_others(Duration delay) {
    for (NodeHost& node : cluster.nodes) {
      if (&node == holders[0]) continue;
      node.wrapper = [delay](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<NonForwardingTransport>(context, delay);
      };
      node.start_node();
    }
    world.run_for(2min);
  }

  void store_chunks() {
    holders[0]->host.link.up_bytes_per_second = 625e3;
    holders[0]->host.link.congestion_control = CongestionControl::kBbr;
    for (int index = 0; addresses.size() < kChunkCount; ++index) {
      address = compute_chunk_address(std::to_string(index));
      if (std::ranges::count(cluster.rank_holders(address), holders[0]) == 0) continue;
      addresses.push_back(address);
      while (get_outcome_name(
                 store(*holders[0], world.issue_payment_proof(address, {250}),
                       Payload::make_size_only(std::to_string(index), kMaxChunkSize))) == "busy") {
      }
    }
    world.run_for(1min);
    for (const ChunkAddress& stored : addresses) {
      for (const NodeHost* holder : cluster.rank_holders(stored))
        EXPECT_TRUE(holder->has_chunk(stored));
    }
  }

  static size_t count_sent_copies(const NodeHost& node) {
    return node.get_node()->get_status().transport.sent_payload_bytes / kMaxChunkSize;
  }

  std::vector<ChunkAddress> addresses;
};

TEST_F(DelegationTest, OtherHoldersSendTheWaitingCopiesAndNoneIsSentTwice) {
  store_chunks();
  EXPECT_LE(count_sent_copies(*holders[0]), 4 * kChunkCount);
  size_t copy_count = 0;
  for (const NodeHost& node : cluster.nodes) copy_count += count_sent_copies(node);
  EXPECT_EQ(copy_count, 6 * kChunkCount);
}

TEST_F(DelegationTest, TheCoordinatorSendsTheCopiesThatADelegateOnlyClaims) {
  stop_forwards_of_others(1ms);
  store_chunks();
  // It may abandon an overdue forward for the next upload. Repair then supplies that copy.
  const auto statistics = holders[0]->get_node()->get_status().chunk_service;
  EXPECT_EQ(statistics.forwarded_chunk_count + statistics.failed_forward_count, 6 * kChunkCount);
  EXPECT_LE(statistics.failed_forward_count, 15);  // The maximum of 25 seeds.
  EXPECT_GT(count_sent_copies(*holders[0]), 5 * kChunkCount);
}

TEST_F(DelegationTest, ADelegateThatHangsCostsOnlyTime) {
  stop_forwards_of_others(1h);
  store_chunks();
  EXPECT_EQ(holders[0]->get_node()->get_status().replication.pool_used_bytes, 0);
}

}  // namespace
}  // namespace larkspur::sim
