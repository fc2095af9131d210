#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "common/rpc/replication_rpc.hpp"
#include "testing/cluster/cluster_fixture.hpp"
#include "testing/cluster/nat_limited_transport.hpp"

namespace larkspur::sim {
namespace {

enum class Fault { kForgedAnswer, kReplayedAnswer, kCorruptPayload, kSilence };

Payload corrupt_payload(const Payload& payload) {
  return payload.get_size() > 0 ? Payload::make_size_only("corrupt", payload.get_size()) : payload;
}

// Makes a node misbehave as a relay, and in nothing else.
class FaultyRelayTransport final : public ForwardingTransport {
 public:
  FaultyRelayTransport(NetworkContext context, KeyPair key_pair, Fault fault, size_t& fault_count)
      : ForwardingTransport(context.transport),
        context_(context),
        key_pair_(key_pair),
        fault_(fault),
        fault_count_(fault_count) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method != Rpc<wire::DeliverRequest>::kMethod) {
      co_return co_await context_.transport.call(destination, method, std::move(request), options);
    }
    ++fault_count_;
    if (fault_ == Fault::kSilence) co_await sleep_for(context_.loop, 1h);
    if (fault_ == Fault::kForgedAnswer) co_return forge_not_found(request);
    if (fault_ == Fault::kCorruptPayload) request.payload = corrupt_payload(request.payload);
    const auto delivered = *parse_message<wire::DeliverRequest>(request.body);
    if (fault_ == Fault::kReplayedAnswer) request.body = replace_address(delivered);
    CO_ASSIGN_OR_RETURN(CallResult result, co_await context_.transport.call(
                                               destination, method, std::move(request), options));
    result.message.payload = corrupt_payload(result.message.payload);
    co_return result;
  }

 private:
  CallResult forge_not_found(const Message& request) const {
    wire::RelayedAnswer answer;
    answer.set_request_digest(
        compute_request_digest(*parse_message<wire::DeliverRequest>(request.body)).to_bytes());
    answer.set_error_code(std::to_underlying(ErrorCode::kNotFound));
    wire::DeliverResponse response;
    *response.mutable_answer() = context_.get_codec().sign(key_pair_, answer);
    return {{response.SerializeAsString(), {}}, key_pair_.public_key};
  }

  // The target then signs a true error about a chunk that does not exist.
  static std::string replace_address(wire::DeliverRequest request) {
    wire::FetchChunkRequest fetch;
    fetch.set_address(ChunkAddress().to_bytes());
    request.set_method(Rpc<wire::FetchChunkRequest>::kMethod);
    request.set_body(fetch.SerializeAsString());
    return request.SerializeAsString();
  }

  NetworkContext context_;
  KeyPair key_pair_;
  Fault fault_;
  size_t& fault_count_;
};

class RelayTest : public ClusterTest {
 protected:
  static constexpr size_t kNodeCount = 70;
  static constexpr size_t kChunkCount = 500;

  // By default, the client may dial 30 nodes at once and then 0.75 a second.
  std::unique_ptr<ClientProcess> start_limited_client(NatLimits limits = {
                                                          .connection_count = 20,
                                                          .dial_count_per_window = 120}) {
    return cluster.start_client(user, {}, [limits](NetworkContext context, const NodeIdentity&) {
      return std::make_unique<NatLimitedTransport>(context.loop, context.transport, limits);
    });
  }

  // Returns the duration of an upload and a download.
  Duration expect_round_trip() {
    const TimePoint start_time = world.get_time();
    const auto uploader = start_limited_client();
    const Chunks chunks = upload(*uploader, {"file", kChunkCount});
    EXPECT_EQ(fetch_spent_amount(user), sum_prices(chunks));
    // Connected nodes coordinate for the uploader, so only its lookups and retries need relays.
    EXPECT_LT(uploader->context.transport.get_statistics().dial_count, kChunkCount / 5);
    // With the uploader's limits, a reader has a connected holder of nine chunks in ten.
    const auto reader = start_limited_client({.connection_count = 15, .dial_count_per_window = 90});
    EXPECT_EQ(get_outcome_name(world.run_task(
                  download_file(user.host.loop, reader->client, list_addresses(chunks)))),
              "success");
    EXPECT_GT(reader->client.get_statistics().relayed_call_count, kChunkCount / 10);
    return world.get_time() - start_time;
  }

  template <typename Request>
  std::string_view call_first_node(const Request& request, Payload payload = {}) {
    const auto process = cluster.start_client(user);
    const RecordPtr node = cluster.nodes[0].get_node()->get_membership().get_own_record();
    return get_outcome_name(world.run_task(call_rpc(
        process->context.transport, get_destination(*node), request, {}, std::move(payload))));
  }
};

TEST_F(RelayTest, TheDialLimitDoesNotBoundTheRate) {
  cluster.add_nodes(kNodeCount);
  // A fifth of the groups have no connected member, so dials alone would take over 100 s.
  EXPECT_LT(expect_round_trip(), 30s);
}

class FaultyRelayTest : public RelayTest, public testing::WithParamInterface<Fault> {};

TEST_P(FaultyRelayTest, CostsOnlyTime) {
  size_t fault_count = 0;
  const auto make_faulty = [&](NetworkContext context, const NodeIdentity& identity) {
    return std::make_unique<FaultyRelayTransport>(context, identity.key_pair, GetParam(),
                                                  fault_count);
  };
  for (size_t index = 0; index < kNodeCount; ++index) {
    cluster.register_node({}, index % 5 == 0 ? make_faulty : TransportWrapper());
  }
  cluster.start_nodes();
  EXPECT_LT(expect_round_trip(), 120s);
  EXPECT_GT(fault_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, FaultyRelayTest,
                         testing::Values(Fault::kForgedAnswer, Fault::kReplayedAnswer,
                                         Fault::kCorruptPayload, Fault::kSilence));

TEST_F(RelayTest, MethodsThatTrustTheirConnectionAreNotDelivered) {
  cluster.add_nodes(5);
  wire::DeliverRequest request;
  request.set_method(Rpc<wire::GetRepairStatusRequest>::kMethod);
  EXPECT_EQ(call_first_node(request), "success");
  for (const MethodId method :
       {Rpc<wire::ReserveRelayRequest>::kMethod, Rpc<wire::RelayRequest>::kMethod}) {
    request.set_method(method);
    EXPECT_EQ(call_first_node(request), "invalid_argument");
  }
}

TEST_F(RelayTest, TheTargetSignsNoAnswerIfARelayChangedThePayloadSize) {
  cluster.add_nodes(5);
  wire::DeliverRequest request;
  request.set_method(Rpc<wire::StoreChunkRequest>::kMethod);
  request.set_payload_digest(compute_sha256({std::string_view("chunk")}).to_bytes());
  request.set_payload_size(5);
  // The handler refuses the empty request without reading the payload.
  EXPECT_EQ(call_first_node(request, Payload::copy_from("chunk")), "success");
  EXPECT_EQ(call_first_node(request, Payload::copy_from("longer chunk")), "hash_mismatch");
}

TEST_F(RelayTest, TheTargetNeedsASignedRecord) {
  cluster.add_nodes(5);
  wire::RelayRequest request;
  request.mutable_request()->set_method(Rpc<wire::GetRepairStatusRequest>::kMethod);
  request.set_timeout_ms(1000);
  request.set_target_record(
      cluster.nodes[1].get_node()->get_membership().get_own_record()->encoded);
  EXPECT_EQ(call_first_node(request), "success");
  request.mutable_target_record()->back() ^= 1;
  EXPECT_NE(call_first_node(request), "success");
}

}  // namespace
}  // namespace larkspur::sim
