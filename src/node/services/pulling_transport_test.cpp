#include "common/rpc/forwarding_transport.hpp"
#include "node/services/node_fixture.hpp"

namespace larkspur::sim {
namespace {

// Passes each ticket that the node sends to `on_ticket`, which may change the request.
class TicketInterceptor final : public ForwardingTransport {
 public:
  using Callback = std::function<void(wire::StoreChunkRequest&)>;

  TicketInterceptor(Transport& inner, const Callback& on_ticket)
      : ForwardingTransport(inner), on_ticket_(on_ticket) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method == Rpc<wire::StoreChunkRequest>::kMethod) {
      auto store = parse_message<wire::StoreChunkRequest>(request.body).value();
      if (store.has_ticket() && on_ticket_) on_ticket_(store);
      request.body = store.SerializeAsString();
    }
    return ForwardingTransport::call(destination, method, std::move(request), options);
  }

 private:
  const Callback& on_ticket_;
};

// The first node forwards chunks to the last, which is behind NAT on a lossy path.
class PullTest : public NodeTest {
 protected:
  static constexpr size_t kChunkCount = 8;

  void SetUp() override {
    cluster
        .register_node({.congestion_control = CongestionControl::kReno},
                       [&](NetworkContext context, const NodeIdentity&) {
                         return std::make_unique<TicketInterceptor>(context.transport, on_ticket);
                       })
        .options.uplink_bytes_per_second = 100 * kMiB;
    for (int index = 0; index < 5; ++index) cluster.register_node();
    cluster.register_node({.latency = 45ms}).host.firewall = Firewall::kDrop;
    cluster.start_nodes();
    cluster.nodes.back().host.link.loss_fraction = 0.01;
    beacon = sign_beacon(7);
  }

  // Returns the time until the relayed node has all chunks. One flow needs about 6 s for each.
  Duration forward_chunks() {
    const TimePoint start_time = world.get_time();
    for (size_t index = 0; index < kChunkCount; ++index) {
      address = compute_chunk_address(std::to_string(index));
      EXPECT_TRUE(store(cluster.nodes[0], world.issue_payment_proof(address, {250}),
                        Payload::make_size_only(std::to_string(index), kMaxChunkSize)));
    }
    const auto has_all_chunks = [&] {
      return cluster.nodes.back().get_replicas().size() == kChunkCount;
    };
    EXPECT_TRUE(world.run_until(has_all_chunks, 2min));
    return world.get_time() - start_time;
  }

  TicketInterceptor::Callback on_ticket;
};

TEST_F(PullTest, ARelayedHolderReceivesOverSeveralFlows) { EXPECT_LT(forward_chunks() / 1s, 12); }

TEST_F(PullTest, AReceiverThatIgnoresTicketsGetsThePayloadByAPush) {
  size_t ticket_count = 0;
  on_ticket = [&](wire::StoreChunkRequest& request) {
    request.clear_ticket();
    ++ticket_count;
  };
  forward_chunks();
  EXPECT_GT(ticket_count, 0);
  EXPECT_EQ(cluster.nodes[0].get_node()->get_status().chunk_service.failed_forward_count, 0);
}

TEST_F(PullTest, OnlyTheReceiverCanPullAPayload) {
  std::vector<uint64_t> ticket_ids;
  on_ticket = [&](wire::StoreChunkRequest& request) {
    ticket_ids.push_back(request.ticket().id());
  };
  cluster.nodes.back().host.loop.set_paused(true);
  for (const char* content : {"first", "second"}) {
    address = compute_chunk_address(content);
    ASSERT_TRUE(store(cluster.nodes[0], world.issue_payment_proof(address, {250}),
                      Payload::make_size_only(content, kKiB)));
  }
  wire::PullPayloadRequest request;
  request.set_ticket_id(ticket_ids.at(0));
  EXPECT_EQ(get_outcome_name(world.run_task(
                call_rpc(process.transport, get_destination(*cluster.nodes[0].get_record()),
                         request, {.max_response_payload_size = kMaxChunkSize}))),
            "not_found");
}

TEST_F(PullTest, ATicketCannotNameAnotherSender) {
  wire::StoreChunkRequest request;
  *request.mutable_proof() = proof;
  request.mutable_ticket()->set_sender_id(cluster.nodes[0].identity.id.to_bytes());
  request.mutable_ticket()->set_payload_size(kMaxChunkSize);
  const auto reply = call_node(cluster.nodes[1], request);
  ASSERT_FALSE(reply);
  EXPECT_TRUE(reply.error().message.contains("is not the caller")) << reply.error().message;
}

}  // namespace
}  // namespace larkspur::sim
