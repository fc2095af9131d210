#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/inspection_rpc.hpp"
#include "common/rpc/ledger_command.hpp"
#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/epochs.hpp"
#include "ledger/services/network_fixture.hpp"
#include "testing/support/known_bug.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kLongCall{.timeout = 1h};

// Delays the census's first request to each node, as a large network does.
class SlowCensusTransport final : public ForwardingTransport {
 public:
  explicit SlowCensusTransport(sim::Process& process)
      : ForwardingTransport(process.transport), process_(process) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message message,
                                CallOptions options) override {
    if (is_any_of<wire::GetUsageRequest>(method) && options.timeout > 1s)
      co_await sleep_for(process_.context.loop, 1min);
    co_return co_await process_.transport.call(destination, method, std::move(message), options);
  }

 private:
  sim::Process& process_;
};

// A forced set has paid out the earnings of a backup. Then the ledger serves that backup, and the
// dropped replicas return without having heard of the force.
class ForcedSetTest : public NetworkTest {
 protected:
  ForcedSetTest() : NetworkTest(1000h) {
    start_nodes_with_earnings(7);
    first_network = world.get_config();
    backup = copy_database(*database);

    set_online(replicas, false);
    serve_with_first_network_file(database);
    wire::ChangeReplicasRequest force;
    for (const HostPort& address : successors.get_addresses())
      force.add_forced_addresses(address.to_text());
    EXPECT_THAT(call(administrator, force, kLongCall), succeeds());
    EXPECT_THAT(call(administrator, wire::RecoverPaymentsRequest(), kLongCall), succeeds());
    EXPECT_THAT(call(administrator, wire::FinishRestoreRequest()), succeeds());
    EXPECT_GT(record_payout("january").value(), 0);
    ledger.reset();
    world.run_for(1min);
    set_online(replicas, true);
  }

  ~ForcedSetTest() override { ledger.reset(); }

  static void set_online(auto& machines, bool is_online) {
    for (auto& machine : machines) machine.host.is_online = is_online;
  }

  void serve_with_first_network_file(std::shared_ptr<Database> copy) {
    ledger.reset();
    database = std::move(copy);
    network = first_network;
    ledger_options.on_network_update = [this](const NetworkConfig& update) { network = update; };
    const NetworkContext& context = ledger_process.context;
    ledger.emplace(NetworkContext{context, network, context.transport, context.records},
                   world.get_ledger_key_pair(), database, ledger_options);
  }

  Result<int64_t> record_payout(const std::string& reference) {
    wire::RecordPayoutRequest request;
    request.set_reference(reference);
    ASSIGN_OR_RETURN(const auto response, call(administrator, request, kLongCall));
    return response.payout().total_amount();
  }

  void expect_no_second_payout() {
    for (int attempt = 0; attempt < 20; ++attempt) {
      ASSERT_EQ(record_payout("february").value_or(0), 0);
      world.run_for(attempt * 200ms);
    }
  }

  sim::LogReplicas successors{world};
  NetworkConfig first_network;
  NetworkConfig network;  // That of the ledger process.
  std::shared_ptr<Database> backup;
};

TEST_F(ForcedSetTest, NodesLeadOlderBackupToForcedSet) {
  serve_with_first_network_file(backup);
  expect_no_second_payout();
  EXPECT_GT(record_payout("january").value(), 0);
}

TEST_F(ForcedSetTest, DroppedReplicasConfirmNothingWhileForcedSetIsDown) {
  set_online(successors, false);
  serve_with_first_network_file(backup);
  expect_no_second_payout();
  const auto response = deposit(payer, 1, "bank");
  ASSERT_THAT(response, fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(response.error().message, testing::HasSubstr("replica force"));

  wire::ChangeReplicasRequest force;
  force.add_forced_addresses(replicas.get_addresses()[0].to_text());
  ASSERT_THAT(call(administrator, force, kLongCall), succeeds());
  EXPECT_THAT(deposit(payer, 1, "bank"), succeeds());
  EXPECT_THAT(record_payout("february"), fails_with(ErrorCode::kPermissionDenied));
}

TEST_F(ForcedSetTest, OlderBackupTakesNoPaymentBeforeItsFirstCensus) {
  set_online(successors, false);
  nodes.clear();
  for (size_t index = 0; index < 5; ++index) nodes.push_back(hosts[index].identity);
  const wire::PayRequest request = make_batch(1);
  ledger_options.background_transport = std::make_shared<SlowCensusTransport>(ledger_process);
  serve_with_first_network_file(backup);
  for (int attempt = 0; attempt < 20; ++attempt) {
    const auto response = call(payer, request);
    ASSERT_FALSE(response && response->results(0).has_proof()) << attempt;
    world.run_for(attempt * 10ms);
  }
}

TEST_F(ForcedSetTest, OlderBackupTakesNoPaymentAmongUninformedNodes) {
  set_online(successors, false);
  // The nodes on this side of the partition have missed the force.
  world.get_config() = first_network;
  nodes.clear();
  for (size_t index = 0; index < 5; ++index) nodes.push_back(hosts[index].identity);
  serve_with_first_network_file(backup);
  for (size_t index = 3; index < hosts.size(); ++index) hosts[index].kill_node();
  world.run_for(5min);
  const auto response = call(payer, make_batch(1, {100, 100, 100}));
  ASSERT_TRUE(response || response.error().code == ErrorCode::kUnavailable);
  EXPECT_KNOWN_BUG(!response || !response->results(0).has_proof());
}

TEST_F(ForcedSetTest, WaiverOfDepositFinishesNoRestore) {
  set_online(successors, false);
  serve_with_first_network_file(backup);
  expect_no_second_payout();
  wire::ChangeReplicasRequest force;
  force.add_forced_addresses(replicas.get_addresses()[0].to_text());
  ASSERT_THAT(call(administrator, force, kLongCall), succeeds());
  ASSERT_THAT(call(administrator, wire::RecoverPaymentsRequest(), kLongCall), succeeds());
  set_online(hosts, false);
  wire::FinishRestoreRequest finish;
  finish.set_discards_missing_payouts(true);
  wire::WaiveNodePollRequest waiver;
  ASSERT_THAT(call(administrator, waiver, kLongCall), succeeds());
  EXPECT_THAT(call(administrator, finish, kLongCall), fails_with(ErrorCode::kUnavailable));
  waiver.set_includes_restore(true);
  ASSERT_THAT(call(administrator, waiver, kLongCall), succeeds());
  EXPECT_THAT(call(administrator, finish, kLongCall), succeeds());
}

TEST_F(ForcedSetTest, FilesThatOlderBackupPublishesDoNotHideForcedSet) {
  set_online(hosts, false);
  serve_with_first_network_file(backup);
  for (const char* assignment : {"price_floor=101", "price_floor=102"}) {
    wire::PublishNetworkRequest request;
    request.add_assignments(assignment);
    ASSERT_THAT(call(administrator, request, kLongCall), succeeds());
  }
  set_online(hosts, true);
  world.run_for(10min);
  expect_no_second_payout();
  EXPECT_GT(get_totals().payouts(), 0);
}

TEST_F(ForcedSetTest, ChangeThatOnlyDroppedReplicasConfirmedLeavesRestorePending) {
  set_online(hosts, false);
  serve_with_first_network_file(backup);
  ASSERT_THAT(deposit(payer, 1, "bank"), fails_with(ErrorCode::kUnavailable));
  ASSERT_THAT(call(administrator, wire::WaiveNodePollRequest(), kLongCall), succeeds());
  ASSERT_THAT(deposit(payer, 1, "bank"), succeeds());
  expect_no_second_payout();
  world.run_for(11min);
  EXPECT_THAT(deposit(payer, 1, "bank"), succeeds()) << "a repetition needs no poll";
  EXPECT_THAT(deposit(payer, 1, "other"), fails_with(ErrorCode::kUnavailable));
  set_online(hosts, true);
  world.run_for(10min);
  EXPECT_GT(get_totals().payouts(), 0);
  EXPECT_TRUE(get_status().books().is_restore_pending());
}

using PayoutGuardTest = ForcedSetTest;

TEST_F(PayoutGuardTest, NodesRevealPayoutThatDatabaseAndAllReplicasHaveForgotten) {
  set_online(replicas, false);
  serve_with_first_network_file(database);
  world.run_for(1min);
  change_database(accounting::record_audit,
                  accounting::AuditReport{.price = {100}, .passed_nodes = {hosts[0].identity.id}});
  change_database(accounting::close_epoch_if_due, 0s,
                  to_unix_seconds(ledger_host.loop.get_unix_time()));
  ASSERT_THAT(deposit(payer, 1, "bank"), succeeds());
  world.run_for(1s);
  const auto snapshot = snapshot_database(*database);
  std::vector<sim::MemoryLog> old_logs;
  for (const sim::LogReplica& replica : successors) old_logs.push_back(replica.get_log());
  first_network = network;
  ASSERT_GT(record_payout("february").value(), 0);

  ledger.reset();
  for (size_t index = 0; index < successors.size(); ++index) {
    successors[index].get_log() = old_logs[index];
    successors[index].start_replica();
  }
  serve_with_first_network_file(snapshot);
  for (int attempt = 0; attempt < 10; ++attempt) {
    ASSERT_FALSE(record_payout("march"));
    world.run_for(attempt * 1s);
  }
  wire::FinishRestoreRequest request;
  request.set_last_payout_reference("january");
  EXPECT_EQ(call(administrator, request, kLongCall).value().missing_payout_count(), 1);
}

}  // namespace
}  // namespace larkspur::ledger
