#include "core/async.hpp"
#include "ledger/network_fixture.hpp"
#include "testing/support/known_bug.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kLongCall{.timeout = 1h};

class CatchUpTest : public NetworkTest {
 protected:
  explicit CatchUpTest(int node_count = 14) : NetworkTest(24h) {
    start_nodes(node_count);
    get_status();
  }

  void serve_books(std::shared_ptr<Database> books) {
    database = std::move(books);
    start_ledger();
  }

  // Replaces the books of the running ledger, as a failover to a lagging database does.
  void roll_back_books(Database& snapshot) {
    change_books([&](sql::Connection& destination) -> Result<> {
      RETURN_IF_ERROR(destination.execute("UPDATE books SET format_version = $1",
                                          {accounting::kIncompleteCopyVersion}));
      return snapshot.run_transaction(sql::Access::kRead, [&](sql::Connection& source) {
        return accounting::copy_tables(source, destination);
      });
    });
  }

  Result<wire::OpenAccountResponse> open_account() {
    return call(user.account_key.public_key, wire::OpenAccountRequest());
  }
  int64_t get_debit() { return kBalance - open_account().value().balance(); }
  bool is_restore_pending() { return get_status().books().is_restore_pending(); }

  wire::ImportDepositsRequest make_import_request() const {
    wire::ImportDepositsRequest request;
    wire::DepositRequest& row = *request.add_deposits();
    row.set_account(AccountId{payer}.to_text());
    row.set_amount(50);
    row.set_reference("bank-3");
    row.set_alternative_reference("row:3");
    return request;
  }

  Result<wire::RecordPayoutResponse> record_payout() {
    wire::RecordPayoutRequest request;
    request.set_reference("january");
    return call(administrator, request);
  }
};

TEST_F(CatchUpTest, IntactBooksAreNotTakenForOldOnes) {
  for (int index = 0; index < 3; ++index) {
    upload_file(fmt::format("clip {}", index), 5);
    serve_books(snapshot_database(*database));
  }
  world.run_for(11min);
  EXPECT_FALSE(is_restore_pending());
}

TEST_F(CatchUpTest, OldDiskCatchesUpBeforeItsFirstAnswer) {
  const auto snapshot = snapshot_database(*database);
  upload_file("clip", 5);
  serve_books(snapshot);
  EXPECT_EQ(get_debit(), 500);
  EXPECT_THAT(record_payout(), fails_with(ErrorCode::kPermissionDenied));
}

TEST_F(CatchUpTest, LossOfOneDepositIsNoticed) {
  const auto snapshot = snapshot_database(*database);
  ASSERT_THAT(deposit(payer, 1, "lost"), succeeds());
  serve_books(snapshot);
  EXPECT_TRUE(is_restore_pending());
}

TEST_F(CatchUpTest, OldDiskIsNoticedAfterMoreCommitsThanItLostAndDaysLater) {
  const auto snapshot = snapshot_database(*database);
  upload_file("clip", 5);
  set_ledger_isolated(true);
  ledger_host.loop.set_clock_offset(72h);
  serve_books(snapshot);
  for (int index = 0; index < 20; ++index)
    ASSERT_THAT(deposit(payer, 1, fmt::format("new {}", index)), succeeds());
  EXPECT_THAT(open_account(), fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(record_payout(), fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(call(administrator, wire::PublishNetworkRequest(), kLongCall),
              fails_with(ErrorCode::kUnavailable));
  set_ledger_isolated(false);
  world.run_for(1min);
  EXPECT_EQ(get_debit(), 500);
}

TEST_F(CatchUpTest, AdministratorCanServeBooksWithoutAnyNode) {
  set_ledger_isolated(true);
  serve_without_nodes(database);
  EXPECT_EQ(get_debit(), 0);
}

TEST_F(CatchUpTest, RunningLedgerServesWithoutWitnesses) {
  set_ledger_isolated(true);
  for (int index = 0; index < 10; ++index) {
    ASSERT_THAT(deposit(payer, 1, fmt::format("new {}", index)), succeeds());
    EXPECT_EQ(get_debit(), 0);
  }
}

TEST_F(CatchUpTest, ImportWaitsForReplayAndReversesNoManualDeposit) {
  const auto snapshot = snapshot_database(*database);
  for (const char* reference : {"bank-1", "bank-2", "bank-3"})
    ASSERT_THAT(deposit(payer, 50, reference), succeeds());
  const wire::ImportDepositsRequest request = make_import_request();
  set_ledger_isolated(true);
  EXPECT_THAT(call(administrator, request, kLongCall), fails_with(ErrorCode::kUnavailable));
  serve_books(snapshot);
  EXPECT_THAT(call(administrator, request, kLongCall), fails_with(ErrorCode::kUnavailable));
  serve_without_nodes(snapshot);
  EXPECT_THAT(call(administrator, request, kLongCall), succeeds());
  set_ledger_isolated(false);
  world.run_for(2min);
  EXPECT_EQ(get_balance(payer), kBalance + 150);
}

TEST_F(CatchUpTest, ImportAfterIgnoringAbsentNodesCreditsManualDepositOnce) {
  const auto snapshot = snapshot_database(*database);
  ASSERT_THAT(deposit(payer, 50, "by-phone"), succeeds());
  set_ledger_isolated(true);
  serve_without_nodes(snapshot);
  ASSERT_THAT(call(administrator, make_import_request(), kLongCall), succeeds());
  set_ledger_isolated(false);
  world.run_for(2min);
  EXPECT_KNOWN_BUG(get_balance(payer) == kBalance + 50);
}

TEST_F(CatchUpTest, RunningLedgerReplaysLostDepositReversalAndTransfer) {
  const PublicKey recipient = create_payer(0);
  ASSERT_THAT(deposit(payer, 100, "wrong"), succeeds());
  const auto snapshot = snapshot_database(*database);
  ASSERT_THAT(deposit(payer, 20, "lost"), succeeds());
  wire::ReverseDepositRequest reversal;
  reversal.set_reference("wrong");
  ASSERT_THAT(call(administrator, reversal), succeeds());
  wire::TransferRequest transfer;
  transfer.set_source_account(AccountId{payer}.to_text());
  transfer.set_destination_account(AccountId{recipient}.to_text());
  transfer.set_amount(3);
  transfer.set_reference("gift");
  ASSERT_THAT(call(administrator, transfer), succeeds());
  world.run_for(5s);

  roll_back_books(*snapshot);
  EXPECT_EQ(get_balance(payer), kBalance + 20 - 3);
  EXPECT_EQ(get_balance(recipient), 3);
  EXPECT_TRUE(is_restore_pending());
}

TEST_F(CatchUpTest, UnusedCopyDoesNotReplaceWitnesses) {
  world.run_for(1min);
  sim::Process process(world, world.add_host(), world.get_ledger_key_pair().public_key);
  const Ledger copy(process.context, world.get_ledger_key_pair(), snapshot_database(*database));
  for (size_t index = 1; index < 8; ++index) {
    hosts[index].kill_node();
    world.run_for(3min);
  }
  EXPECT_FALSE(is_restore_pending());
}

TEST_F(CatchUpTest, SecondRunningCopyDoesNotAnswerFromItsOwnBooks) {
  sim::Host& host = world.add_host();
  sim::Process process(world, host, world.get_ledger_key_pair().public_key);
  const Ledger copy(process.context, world.get_ledger_key_pair(), snapshot_database(*database));
  world.run_for(5s);
  upload_file("clip", 5);
  sim::Process caller(world, caller_host, user.account_key.public_key, std::nullopt);
  const auto reply = world.run_task(
      call_rpc(caller.transport, {sim::get_endpoint(host), {}}, wire::OpenAccountRequest()));
  EXPECT_EQ(reply.value().body.balance(), kBalance - 500);
  world.run_for(2min);
  EXPECT_FALSE(is_restore_pending());
}

TEST_F(CatchUpTest, FreezeAndUsedOrRevokedTokensOutliveRestore) {
  const std::string used_token = create_token(1);
  const std::string revoked_token = create_token(1);
  const std::string unused_token = create_token(1);
  const auto backup = copy_database(*database);
  hosts
      .emplace_back(world, world.add_host(),
                    register_node(world.generate_key_pair(), used_token).value(),
                    sim::TransportWrapper())
      .start_node();
  world.run_for(1min);
  wire::RevokeInvitationRequest request;
  request.set_id(accounting::compute_invitation_id(revoked_token));
  ASSERT_THAT(call(administrator, request), succeeds());
  set_frozen(user.account_key.public_key, true);

  serve_books(backup);
  EXPECT_TRUE(open_account().value().is_frozen());
  for (const std::string& token : {used_token, revoked_token}) {
    EXPECT_THAT(register_node(world.generate_key_pair(), token),
                fails_with(ErrorCode::kInvalidInvitation));
  }
  EXPECT_THAT(register_node(world.generate_key_pair(), unused_token), succeeds());
}

TEST_F(CatchUpTest, EvictedHoldersAreAwaitedOrScannedOnTheirReturn) {
  const auto backup = copy_database(*database);
  upload_file("clip", 200);
  for (size_t index = 3; index < hosts.size(); ++index) hosts[index].kill_node();
  world.run_for(10min);
  serve_books(backup);
  EXPECT_THAT(call(administrator, wire::RecoverPaymentsRequest(), kLongCall),
              fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(open_account(), fails_with(ErrorCode::kUnavailable));
  serve_without_nodes(backup);
  EXPECT_LT(get_debit(), 20'000);

  ledger_host.loop.set_clock_offset(30 * 24h);
  for (size_t index = 3; index < hosts.size(); ++index) hosts[index].start_node();
  world.run_for(11min);
  EXPECT_EQ(get_debit(), 20'000);
}

TEST_F(CatchUpTest, StalledNodeDoesNotDelayReconcile) {
  const auto backup = copy_database(*database);
  upload_file("clip", 100);
  world.run_for(10s);
  hosts.back().host.link.latency = 2s;
  serve_books(backup);
  const auto response = call(administrator, wire::RecoverPaymentsRequest(), {.timeout = 45s});
  EXPECT_EQ(response.value().failed_node_count(), 1);
  EXPECT_EQ(get_debit(), 10'000);
}

TEST_F(CatchUpTest, RunningLedgerRestoresLostRevocationsAndRegistrations) {
  ASSERT_EQ(revoke_node(nodes[0].id).value().sequence(), 1);
  change_books(&sql::Connection::execute, "DELETE FROM sanctions", sql::Row());
  change_books(&sql::Connection::execute, "DELETE FROM nodes WHERE node_id = $1",
               sql::Row{hosts[0].identity.id});
  ASSERT_THAT(call(administrator, wire::RecoverPaymentsRequest(), kLongCall), succeeds());
  EXPECT_EQ(revoke_node(nodes[1].id).value().sequence(), 2);
  EXPECT_EQ(get_status().books().registered_node_count(), hosts.size() + nodes.size());
}

TEST_F(CatchUpTest, RecoversPaymentsAfterClockWasAheadOrBehind) {
  ledger_host.loop.set_clock_offset(72h);
  ASSERT_THAT(deposit(payer, 1, "last entry of the backup"), succeeds());
  const auto backup = copy_database(*database);
  ledger_host.loop.set_clock_offset(-72h);
  upload_file("clip", 5);
  ledger_host.loop.set_clock_offset(0s);
  serve_books(backup);
  EXPECT_EQ(get_debit(), 500);
}

TEST_F(CatchUpTest, LossOfChangeThatReachedNoNodeIsNoticed) {
  const auto snapshot = snapshot_database(*database);
  set_ledger_isolated(true);
  ASSERT_THAT(deposit(payer, 1, "lost"), succeeds());
  ledger.reset();
  world.run_for(1min);
  set_ledger_isolated(false);
  serve_books(snapshot);
  world.run_for(11min);
  EXPECT_KNOWN_BUG(is_restore_pending());
}

TEST_F(CatchUpTest, DepositOutlivesRestore) {
  const auto backup = copy_database(*database);
  ASSERT_THAT(deposit(payer, 1, "after the backup"), succeeds());
  serve_books(backup);
  EXPECT_EQ(get_balance(payer), kBalance + 1);
}

TEST_F(CatchUpTest, TokenOfNodeThatHasNotRunStaysUsedAfterRestore) {
  const std::string token = create_token(1);
  const auto backup = copy_database(*database);
  ASSERT_THAT(register_node(world.generate_key_pair(), token), succeeds());
  serve_books(backup);
  ASSERT_THAT(open_account(), succeeds());
  EXPECT_THAT(register_node(world.generate_key_pair(), token),
              fails_with(ErrorCode::kInvalidInvitation));
}

// So few nodes run that the ledger accepts the signers of make_batch.
class SmallNetworkCatchUpTest : public CatchUpTest {
 protected:
  SmallNetworkCatchUpTest() : CatchUpTest(7) {}

  // Sends one batch for an account's whole balance to each of two copies of the ledger, and returns
  // the number of charged ones. With `is_partitioned`, the copies reach different nodes.
  int pay_at_two_copies(bool is_partitioned) {
    const PublicKey account = create_payer(300);
    sim::Host& host = world.add_host();
    sim::Process process(world, host, world.get_ledger_key_pair().public_key);
    const Ledger copy(process.context, world.get_ledger_key_pair(), snapshot_database(*database));
    world.run_for(5s);
    world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
      for (size_t index = 0; index < hosts.size() && is_partitioned; ++index) {
        if (&target == &hosts[index].host) return &source == (index < 3 ? &ledger_host : &host);
      }
      return false;
    });
    sim::Process caller(world, caller_host, account, std::nullopt);
    const std::array batches = {make_batch(1), make_batch(1)};
    const auto send_batch = [&](const sim::Host& target, const wire::PayRequest& batch) {
      return call_rpc(caller.transport, {sim::get_endpoint(target), {}}, batch);
    };
    std::vector<decltype(send_batch(host, batches[0]))> calls;
    calls.push_back(send_batch(ledger_host, batches[0]));
    calls.push_back(send_batch(host, batches[1]));
    world.run_task(gather(caller_host.loop, std::move(calls)));
    // A client repeats its batch until the ledger has caught up.
    world.run_for(1min);
    const auto first = world.run_task(send_batch(ledger_host, batches[0]));
    const auto second = world.run_task(send_batch(host, batches[1]));
    const auto is_charged = [](const auto& reply) {
      return reply && reply->body.results(0).is_charged();
    };
    set_ledger_isolated(false);
    return (is_charged(first) ? 1 : 0) + (is_charged(second) ? 1 : 0);
  }
};

TEST_F(SmallNetworkCatchUpTest, TwoRunningCopiesDoNotOverspendBalance) {
  EXPECT_EQ(pay_at_two_copies(false), 1);
}

// Three of eight nodes have finished `leave` since the backup.
class DepartureTest : public CatchUpTest {
 protected:
  DepartureTest() : CatchUpTest(8) {
    for (sim::NodeHost& host : leavers) host.get_replicator().start_leaving();
    world.run_for(1min);
    for (const sim::NodeHost& host : leavers) {
      EXPECT_THAT(call(host.identity.key_pair.public_key, wire::ReportDepartureRequest()),
                  succeeds());
    }
  }

  void restore_without_leavers() {
    upload_file("clip", 5);
    for (sim::NodeHost& host : leavers) host.kill_node();
    ledger.reset();
    world.run_for(10min);
    serve_books(backup);
    world.run_for(1min);
  }

  std::shared_ptr<Database> backup = copy_database(*database);
  std::ranges::subrange<decltype(hosts)::iterator> leavers{hosts.begin() + 5, hosts.end()};
};

TEST_F(DepartureTest, RestoreDoesNotWaitForDepartedNodes) {
  restore_without_leavers();
  ASSERT_THAT(open_account(), succeeds());
  EXPECT_EQ(get_debit(), 500);
}

TEST_F(DepartureTest, ReportReachesWitnessesAndShrinksTheirQuorum) {
  ledger.reset();
  for (size_t index = 4; index < hosts.size(); ++index) hosts[index].kill_node();
  world.run_for(10min);
  serve_books(backup);
  world.run_for(1min);
  EXPECT_THAT(open_account(), succeeds());
  EXPECT_THAT(call(administrator, make_import_request(), kLongCall), succeeds());
}

TEST_F(DepartureTest, RestoreWaitsForNodesThatHaveReturned) {
  for (sim::NodeHost& host : leavers) host.get_replicator().cancel_leaving();
  world.run_for(11min);
  restore_without_leavers();
  EXPECT_THAT(open_account(), fails_with(ErrorCode::kUnavailable));
}

TEST_F(DepartureTest, RestoreWaitsForNodesThatHaveReturnedSinceLastCensus) {
  for (sim::NodeHost& host : leavers) host.get_replicator().cancel_leaving();
  wire::ReportDepartureRequest request;
  request.set_has_returned(true);
  for (const sim::NodeHost& host : leavers)
    ASSERT_THAT(call(host.identity.key_pair.public_key, request), succeeds());
  world.run_for(1min);
  restore_without_leavers();
  EXPECT_THAT(open_account(), fails_with(ErrorCode::kUnavailable));
}

TEST_F(DepartureTest, RepeatedReportsCannotFillChangeLog) {
  EXPECT_THAT(call(payer, wire::ReportDepartureRequest()), fails_with(ErrorCode::kNotFound));
  for (int index = 0; index < 20; ++index) {
    ASSERT_THAT(call(hosts[0].identity.key_pair.public_key, wire::ReportDepartureRequest()),
                succeeds());
    world.run_for(1s);
    get_status();
  }
  change_books([](sql::Connection& connection) {
    auto change_count = connection.query_integer(
        "SELECT COUNT(*) FROM change_log WHERE subject LIKE 'departure %'");
    EXPECT_EQ(change_count.value_or(0), 3 + 16);
    return change_count;
  });
}

// The parameter is the number of witnesses that miss the manual deposit.
class StaleWitnessTest : public SmallNetworkCatchUpTest, public testing::WithParamInterface<int> {};

TEST_P(StaleWitnessTest, ImportWaitsForReplayFromSlowerWitnesses) {
  world.run_for(1min);
  const auto snapshot = snapshot_database(*database);
  world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
    return &source == &ledger_host &&
           std::any_of(hosts.begin(), hosts.begin() + GetParam(),
                       [&](const sim::NodeHost& node) { return &node.host == &target; });
  });
  ASSERT_THAT(deposit(payer, 50, "by-phone"), succeeds());
  world.run_for(10s);

  roll_back_books(*snapshot);
  set_ledger_isolated(false);
  for (size_t index = GetParam(); index < hosts.size(); ++index)
    hosts[index].host.link.latency = 700ms;
  std::ignore = call(administrator, make_import_request(), kLongCall);
  world.run_for(1min);
  const auto response = call(administrator, make_import_request(), kLongCall);
  EXPECT_THAT(response.value().outcomes(0).error_message(), testing::HasSubstr("by-phone"));
  EXPECT_EQ(get_totals().deposits(), 2 * kBalance + 50);
}

INSTANTIATE_TEST_SUITE_P(, StaleWitnessTest, testing::Values(2, 5));

TEST_F(SmallNetworkCatchUpTest, ImportNeedsMajorityOfWitnesses) {
  world.run_for(1min);
  for (size_t index = 4; index < hosts.size(); ++index) hosts[index].kill_node();
  EXPECT_THAT(call(administrator, make_import_request(), {.timeout = 5s}), succeeds());
  hosts[3].kill_node();
  EXPECT_THAT(call(administrator, make_import_request(), kLongCall),
              fails_with(ErrorCode::kUnavailable));
}

TEST_F(SmallNetworkCatchUpTest, ThreeNodesThatMissedChangeDoNotConfirmOldBooks) {
  world.run_for(1min);
  const auto snapshot = snapshot_database(*database);
  for (size_t index = 0; index < 3; ++index) hosts[index].kill_node();
  ASSERT_THAT(deposit(payer, 1, "lost"), succeeds());
  ledger.reset();
  for (size_t index = 3; index < hosts.size(); ++index) hosts[index].kill_node();
  for (size_t index = 0; index < 3; ++index) hosts[index].start_node();
  serve_books(snapshot);
  world.run_for(5min);
  const auto account = call(payer, wire::OpenAccountRequest());
  EXPECT_KNOWN_BUG(!account || account->balance() == kBalance + 1);
}

TEST_F(SmallNetworkCatchUpTest, TwoPartitionedCopiesDoNotOverspendBalance) {
  EXPECT_KNOWN_BUG(pay_at_two_copies(true) <= 1);
}

}  // namespace
}  // namespace larkspur::ledger
