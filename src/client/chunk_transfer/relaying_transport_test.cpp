#include "client/chunk_transfer/relaying_transport.hpp"

#include <gtest/gtest.h>

#include "common/rpc/relay_rpc.hpp"
#include "common/rpc/replication_rpc.hpp"
#include "testing/world/world.hpp"

namespace larkspur::chunk_transfer {
namespace {

// Has no dial budget, and is connected to every node but the target, which answers with an error.
class FakeTransport final : public ForwardingTransport {
 public:
  FakeTransport(NetworkContext context, KeyPair target_key_pair, std::string error_message)
      : ForwardingTransport(context.transport),
        codec_(context.get_codec()),
        target_key_pair_(target_key_pair),
        error_message_(std::move(error_message)) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions /*options*/) override {
    if (method != Rpc<wire::RelayRequest>::kMethod) co_return CallResult{{}, *destination.key};
    wire::RelayedAnswer answer;
    answer.set_request_digest(
        compute_request_digest(parse_message<wire::RelayRequest>(request.body)->request())
            .to_bytes());
    answer.set_error_code(std::to_underlying(ErrorCode::kUnavailable));
    answer.set_body(error_message_);
    wire::RelayResponse response;
    *response.mutable_answer() = codec_.sign(target_key_pair_, answer);
    co_return CallResult{{response.SerializeAsString(), {}}, *destination.key};
  }
  bool is_connected(const PublicKey& key) const override {
    return key != target_key_pair_.public_key;
  }
  double get_dial_budget() const override { return 0; }

 private:
  StatementCodec codec_;
  KeyPair target_key_pair_;
  std::string error_message_;
};

TEST(RelayingTransportTest, SanitizesTheMessageOfARelayedError) {
  sim::World world({});
  sim::Host& host = world.add_host();
  sim::Process process(world, host, world.generate_key_pair().public_key);
  const NodeIdentity target = world.issue_identity();
  FakeTransport inner(process.context, target.key_pair, "\x1b[2J\xff" + std::string(5000, 'x'));
  const NetworkContext context = world.make_context(host, inner);
  ClientStatistics statistics;
  RelayingTransport transport(context, statistics);
  const auto call_node = [&](const NodeIdentity& identity) {
    const RecordPtr record =
        *context.records.verify_record(sign_record(context.get_codec(), identity, {}));
    return world.run_task(
        call_rpc(transport, get_relayable_destination(record), wire::GetRepairStatusRequest()));
  };
  for (int relay_count = 0; relay_count < 10; ++relay_count) {
    ASSERT_TRUE(call_node(world.issue_identity()));
  }

  const auto reply = call_node(target);
  ASSERT_FALSE(reply);
  EXPECT_TRUE(reply.error().is_answer);
  EXPECT_EQ(reply.error().message, "?[2J?" + std::string(1019, 'x'));
}

}  // namespace
}  // namespace larkspur::chunk_transfer
