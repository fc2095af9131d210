#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/ledger_command.hpp"
#include "ledger/services/network_fixture.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kLongCall{.timeout = 1h};

// Holds back the network files that the ledger sends, as a pause of its host does.
class HeldFileTransport final : public ForwardingTransport {
 public:
  explicit HeldFileTransport(sim::Process& process)
      : ForwardingTransport(process.transport), process_(process) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message message,
                                CallOptions options) override {
    if (is_any_of<wire::ExchangeNetworkFileRequest>(method) &&
        !parse_message<wire::ExchangeNetworkFileRequest>(message.body)->file().empty()) {
      ++file_count;
      while (is_holding) co_await sleep_for(process_.context.loop, 1s);
    }
    co_return co_await process_.transport.call(destination, method, std::move(message), options);
  }

  bool is_holding = true;
  size_t file_count = 0;

 private:
  sim::Process& process_;
};

// A payout has polled the nodes, and is about to send them its file. Meanwhile, a copy of the
// database on another host is forced onto other replicas, and reconciled.
class PayoutDuringForceTest : public NetworkTest {
 protected:
  PayoutDuringForceTest() : NetworkTest(1000h) {
    start_nodes_with_earnings(7);
    const auto backup = copy_database(*database);
    ledger_options.background_transport = transport;
    start_with_own_file(ledger, ledger_process, first_network, database);
    get_status();

    calls.spawn(run_first_payout());
    EXPECT_TRUE(world.run_until([&] { return transport->file_count >= hosts.size(); }, 1min));
    set_partition(true);
    ledger_options.background_transport = nullptr;
    start_with_own_file(second_ledger, second_process, second_network, backup);
    wire::ChangeReplicasRequest force;
    for (const HostPort& address : successors.get_addresses())
      force.add_forced_addresses(address.to_text());
    EXPECT_THAT(call_second_ledger(force), succeeds());
    EXPECT_THAT(call_second_ledger(wire::RecoverPaymentsRequest()), succeeds());
    EXPECT_THAT(call_second_ledger(wire::FinishRestoreRequest()), succeeds());
  }

  ~PayoutDuringForceTest() override { ledger.reset(); }

  void start_with_own_file(std::optional<Ledger>& instance, sim::Process& process,
                           NetworkConfig& network, std::shared_ptr<Database> copy) {
    instance.reset();
    network = world.get_config();
    ledger_options.on_network_update = [&network](const NetworkConfig& update) {
      network = update;
    };
    const NetworkContext& context = process.context;
    instance.emplace(NetworkContext{context, network, context.transport, context.records},
                     world.get_ledger_key_pair(), std::move(copy), ledger_options);
  }

  // The second ledger never reaches the first set.
  void set_partition(bool isolates_first_ledger) {
    world.get_network().set_partition(
        [this, isolates_first_ledger](const sim::Host& source, const sim::Host& target) {
          const std::set endpoints = {&source, &target};
          const auto is_endpoint = [&](const auto& machine) {
            return endpoints.contains(&machine.host);
          };
          if (endpoints.contains(&second_host)) return std::ranges::any_of(replicas, is_endpoint);
          return isolates_first_ledger && endpoints.contains(&ledger_host) &&
                 std::ranges::any_of(hosts, is_endpoint);
        });
  }

  template <typename Request>
  Task<Result<Reply<ResponseOf<Request>>>> send_request(sim::Host& host, Request request) {
    sim::Process process(world, caller_host, administrator, std::nullopt);
    co_return co_await call_rpc(process.transport, {sim::get_endpoint(host), {}}, request,
                                kLongCall);
  }

  template <typename Request>
  Result<Reply<ResponseOf<Request>>> call_second_ledger(Request request) {
    return world.run_task(send_request(second_host, std::move(request)));
  }

  Task<> run_first_payout() {
    wire::RecordPayoutRequest request;
    request.set_reference("first");
    is_first_payout_confirmed = (co_await send_request(ledger_host, request)).has_value();
  }

  void resume_first_payout() {
    set_partition(false);
    transport->is_holding = false;
    ASSERT_TRUE(world.run_until([&] { return is_first_payout_confirmed.has_value(); }, 10min));
  }

  sim::LogReplicas successors{world};
  std::shared_ptr<HeldFileTransport> transport =
      std::make_shared<HeldFileTransport>(ledger_process);
  NetworkConfig first_network;
  NetworkConfig second_network;
  sim::Host& second_host = world.add_host();
  sim::Process second_process{world, second_host, world.get_ledger_key_pair().public_key};
  std::optional<Ledger> second_ledger;
  std::optional<bool> is_first_payout_confirmed;
  TaskScope calls{caller_host.loop};
};

TEST_F(PayoutDuringForceTest, FailsIfForcedCopyHasPaid) {
  wire::RecordPayoutRequest request;
  request.set_reference("second");
  ASSERT_GT(call_second_ledger(request).value().body.payout().total_amount(), 0);
  resume_first_payout();
  EXPECT_EQ(is_first_payout_confirmed, false);
}

// The forced copy may be just before its own publication, which then outranks this one.
TEST_F(PayoutDuringForceTest, FailsAlthoughItsFileDisplacesThatOfForce) {
  second_ledger.reset();
  resume_first_payout();
  EXPECT_EQ(is_first_payout_confirmed, false);
  wire::RecordPayoutRequest request;
  request.set_reference("first");
  for (sim::LogReplica& replica : successors) replica.kill_replica();
  EXPECT_FALSE(call(administrator, request, kLongCall)) << "the repetition";
}

}  // namespace
}  // namespace larkspur::ledger
