#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/inspection_rpc.hpp"
#include "common/rpc/ledger_command.hpp"
#include "ledger/services/network_fixture.hpp"

namespace larkspur::ledger {
namespace {

// Answers the census with `record`, unless that is empty.
class RecordReplacer final : public ForwardingTransport, RequestHandler {
 public:
  RecordReplacer(Transport& inner, const std::string& record)
      : ForwardingTransport(inner), record_(record) {}

  void set_handler(RequestHandler* handler) override {
    handler_ = handler;
    ForwardingTransport::set_handler(handler != nullptr ? this : nullptr);
  }

 private:
  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    CO_ASSIGN_OR_RETURN(Message response, co_await handler_->handle_request(request));
    if (request.method == Rpc<wire::GetUsageRequest>::kMethod && !record_.empty()) {
      auto usage = parse_message<wire::GetUsageResponse>(response.body).value();
      usage.set_record(record_);
      response.body = usage.SerializeAsString();
    }
    co_return response;
  }

  const std::string& record_;
  RequestHandler* handler_ = nullptr;
};

TEST_F(NetworkTest, CensusIgnoresOwnRecordWithAnotherSubnet) {
  std::string record;
  start_nodes(5);
  start_nodes(1, [&](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<RecordReplacer>(context.transport, record);
  });
  const sim::NodeHost& liar = hosts.back();
  NodeAnnouncement announcement = *liar.get_node()->get_membership().get_own_record();
  // The state shows which record the census has kept.
  announcement.state = NodeState::kLeaving;
  for (const bool is_true_subnet : {true, false}) {
    announcement.endpoint.address = (is_true_subnet ? liar : hosts.front()).host.address;
    record = sign_record(codec, liar.identity, announcement);
    world.run_for(8min);
    EXPECT_EQ(get_summary(liar.identity.id).state(), is_true_subnet ? "leaving" : "active");
  }
}

// Delays the census by minutes, as a large network does. One node exchanges no network file.
class StalledNodeTransport final : public ForwardingTransport {
 public:
  StalledNodeTransport(sim::Process& process, const PublicKey& stalled_key)
      : ForwardingTransport(process.transport), process_(process), stalled_key_(stalled_key) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message message,
                                CallOptions options) override {
    if (is_any_of<wire::GetUsageRequest>(method)) co_await sleep_for(process_.context.loop, 5min);
    if (is_any_of<wire::ExchangeNetworkFileRequest>(method) && destination.key == stalled_key_) {
      co_await sleep_for(process_.context.loop, options.timeout);
      co_return make_error(ErrorCode::kTimeout, "the node has stalled");
    }
    co_return co_await process_.transport.call(destination, method, std::move(message), options);
  }

 private:
  sim::Process& process_;
  PublicKey stalled_key_;
};

TEST_F(NetworkTest, RestartedLedgerPaysBeforeItsCensusDespiteAStalledNode) {
  start_nodes(5);
  world.run_for(1min);
  nodes.clear();
  for (const sim::NodeHost& host : hosts) nodes.push_back(host.identity);
  StalledNodeTransport transport(ledger_process, nodes.front().key_pair.public_key);
  const NetworkContext& context = ledger_process.context;
  ledger.reset();
  ledger.emplace(NetworkContext{context, context.network, transport, context.records},
                 world.get_ledger_key_pair(), database, ledger_options);
  const wire::PayRequest request = make_batch(1);
  const TimePoint deadline = context.loop.get_time() + 10s;
  Result<wire::PayResponse> response = call(payer, request);
  while (!response && context.loop.get_time() < deadline) response = call(payer, request);
  EXPECT_THAT(response, succeeds());
  EXPECT_TRUE(response && response->results(0).is_charged());
  ledger.reset();
}

// Five of eight nodes have just failed.
class LivenessTest : public NetworkTest {
 protected:
  LivenessTest() : NetworkTest(24h) {
    ledger_options.write_peer_cache = [this](std::string cache) {
      ledger_options.peer_cache = std::move(cache);
    };
    start_ledger();
    start_nodes(8);
    world.run_for(2min);
    for (size_t index = 3; index < hosts.size(); ++index) hosts[index].kill_node();
  }

  uint64_t count_live_nodes() {
    wire::CountLiveNodesRequest request;
    request.set_grace_period_s(300);
    return call(payer, request, {.timeout = 1min}).value().node_count();
  }

  void restart_ledger() {
    world.run_for(1s);
    start_ledger();
    world.run_for(30s);
  }
};

TEST_F(LivenessTest, GracePeriodFromProbeContinuesAfterRestart) {
  EXPECT_EQ(count_live_nodes(), 8);
  world.run_for(3min);
  restart_ledger();
  EXPECT_EQ(count_live_nodes(), 8);
  world.run_for(2min);
  EXPECT_EQ(count_live_nodes(), 3);
}

TEST_F(LivenessTest, NodesThatFailedCensusStayDeadAfterRestart) {
  world.run_for(20min);
  restart_ledger();
  EXPECT_EQ(count_live_nodes(), 3);
}

TEST_F(LivenessTest, AbsentOlderNodesBlockTheNewRankingAfterARestartWithoutCache) {
  world.run_for(20min);
  ledger_options.peer_cache.clear();
  start_ledger();
  world.run_for(30s);
  const auto publish_with_absent_version = [&](const std::string& version) {
    change_database(&sql::Connection::execute,
                    "UPDATE nodes SET version = $1 WHERE state = 'offline'", sql::Row{version});
    wire::PublishNetworkRequest request;
    request.add_assignments("extra_standby_count=1");
    return call(administrator, request, {.timeout = 1min});
  };
  EXPECT_THAT(publish_with_absent_version("0.3.0"), fails_with(ErrorCode::kPermissionDenied));
  EXPECT_THAT(publish_with_absent_version("0.4.0"), succeeds());
}

TEST_F(LivenessTest, NodeThatReturnedGetsNewGracePeriod) {
  world.run_for(20min);
  EXPECT_EQ(count_live_nodes(), 3);
  hosts.back().start_node();
  world.run_for(15min);
  hosts.back().kill_node();
  EXPECT_EQ(count_live_nodes(), 4);
  restart_ledger();
  EXPECT_EQ(count_live_nodes(), 4);
}

}  // namespace
}  // namespace larkspur::ledger
