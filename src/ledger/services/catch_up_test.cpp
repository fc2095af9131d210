#include "ledger/services/network_fixture.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kLongCall{.timeout = 1h};

class CatchUpTest : public NetworkTest {
 protected:
  explicit CatchUpTest(int node_count = 14) : NetworkTest(24h) {
    start_nodes(node_count);
    get_status();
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

TEST_F(CatchUpTest, IntactDatabaseIsNotTakenForOldOne) {
  for (int index = 0; index < 3; ++index) {
    upload_file(fmt::format("clip {}", index), 5);
    serve_database(snapshot_database(*database));
  }
  world.run_for(11min);
  EXPECT_FALSE(is_restore_pending());
}

TEST_F(CatchUpTest, OldDiskCatchesUpBeforeItsFirstAnswer) {
  const auto snapshot = snapshot_database(*database);
  upload_file("clip", 5);
  serve_database(snapshot);
  EXPECT_EQ(get_debit(), 500);
  EXPECT_THAT(record_payout(), succeeds());
}

TEST_F(CatchUpTest, IsolatedOldDiskAnswersNothing) {
  const auto snapshot = snapshot_database(*database);
  upload_file("clip", 5);
  set_ledger_isolated(true);
  ledger_host.loop.set_clock_offset(72h);
  serve_database(snapshot);
  EXPECT_THAT(deposit(payer, 1, "new"), fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(open_account(), fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(record_payout(), fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(call(administrator, wire::PublishNetworkRequest(), kLongCall),
              fails_with(ErrorCode::kUnavailable));
  set_ledger_isolated(false);
  world.run_for(1min);
  EXPECT_EQ(get_debit(), 500);
}

TEST_F(CatchUpTest, ImportWaitsForReplayAndReversesNoManualDeposit) {
  const auto snapshot = snapshot_database(*database);
  for (const char* reference : {"bank-1", "bank-2", "bank-3"})
    ASSERT_THAT(deposit(payer, 50, reference), succeeds());
  const wire::ImportDepositsRequest request = make_import_request();
  set_ledger_isolated(true);
  EXPECT_THAT(call(administrator, request, kLongCall), fails_with(ErrorCode::kUnavailable));
  serve_database(snapshot);
  EXPECT_THAT(call(administrator, request, kLongCall), fails_with(ErrorCode::kUnavailable));
  set_ledger_isolated(false);
  world.run_for(2min);
  EXPECT_THAT(call(administrator, request, kLongCall), succeeds());
  EXPECT_EQ(get_balance(payer), kBalance + 150);
}

TEST_F(CatchUpTest, ImportAfterIgnoringAbsentNodesCreditsManualDepositOnce) {
  const auto snapshot = snapshot_database(*database);
  ASSERT_THAT(deposit(payer, 50, "by-phone"), succeeds());
  set_ledger_isolated(true);
  serve_database(snapshot);
  wire::RecoverPaymentsRequest request;
  request.set_ignores_absent_nodes(true);
  EXPECT_THAT(call(administrator, request, kLongCall), fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(call(administrator, make_import_request(), kLongCall),
              fails_with(ErrorCode::kUnavailable));
  set_ledger_isolated(false);
  world.run_for(2min);
  const auto response = call(administrator, make_import_request(), kLongCall);
  EXPECT_THAT(response.value().outcomes(0).error_message(), testing::HasSubstr("by-phone"));
  EXPECT_EQ(get_balance(payer), kBalance + 50);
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

  overwrite_database(*database, *snapshot);
  EXPECT_EQ(get_balance(payer), kBalance + 20 - 3);
  EXPECT_EQ(get_balance(recipient), 3);
  EXPECT_FALSE(is_restore_pending());
}

TEST_F(CatchUpTest, SecondRunningCopyDoesNotAnswerFromItsOwnDatabase) {
  sim::Host& host = world.add_host();
  sim::Process process(world, host, world.get_ledger_key_pair().public_key);
  const Ledger copy(process.context, world.get_ledger_key_pair(), snapshot_database(*database));
  world.run_for(5s);
  start_ledger();
  upload_file("clip", 5);
  sim::Process caller(world, caller_host, user.account_key.public_key, std::nullopt);
  const auto ask_copy = [&] {
    return world.run_task(
        call_rpc(caller.transport, {sim::get_endpoint(host), {}}, wire::OpenAccountRequest()));
  };
  EXPECT_THAT(ask_copy(), fails_with(ErrorCode::kUnavailable));
  world.run_for(2min);
  EXPECT_FALSE(is_restore_pending());
  ledger.reset();
  world.run_for(10s);
  EXPECT_EQ(ask_copy().value().body.balance(), kBalance - 500);
}

TEST_F(CatchUpTest, BackupFromBeforeExpiredPaymentsGetsThemFromNodes) {
  upload_file("before", 2);
  const auto old_backup = copy_database(*database);
  upload_file("expired", 5);
  ASSERT_THAT(deposit(user.account_key.public_key, 7, "permanent"), succeeds());
  upload_file("also expired", 1);
  const auto new_backup = copy_database(*database);
  ledger_host.loop.set_clock_offset(40 * 24h);
  for (sim::LogReplica& replica : replicas) replica.host.loop.set_clock_offset(40 * 24h);
  ASSERT_THAT(deposit(payer, 1, "recent"), succeeds());
  world.run_for(21min);
  ASSERT_THAT(deposit(payer, 1, "more recent"), succeeds());
  ASSERT_EQ(query_integer("SELECT COUNT(*) FROM log_entries WHERE kind = 2 AND unix_time_s < "
                          "(SELECT MAX(unix_time_s) - 86400 FROM log_entries)"),
            0);

  for (const auto& backup : {old_backup, new_backup, old_backup}) {
    serve_database(snapshot_database(*backup));
    world.run_for(1min);
    EXPECT_EQ(get_debit(), 800 - 7);
    EXPECT_EQ(get_balance(payer), kBalance + 2);
    EXPECT_TRUE(is_restore_pending());
    EXPECT_THAT(sim::check_accounts(*database), succeeds());
  }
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

  serve_database(backup);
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
  serve_without_log(backup);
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
  serve_without_log(backup);
  const auto response = call(administrator, wire::RecoverPaymentsRequest(), {.timeout = 45s});
  EXPECT_EQ(response.value().failed_node_count(), 1);
  EXPECT_EQ(get_debit(), 10'000);
}

TEST_F(CatchUpTest, RunningLedgerRestoresLostRevocationsAndRegistrations) {
  ASSERT_EQ(revoke_node(nodes[0].id).value().sequence(), 1);
  change_database(&sql::Connection::execute, "DELETE FROM sanctions", sql::Row());
  change_database(&sql::Connection::execute, "DELETE FROM nodes WHERE node_id = $1",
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
  serve_database(backup);
  EXPECT_EQ(get_debit(), 500);
}

TEST_F(CatchUpTest, ScanFindsPaymentsAfterClockWasAheadOrBehind) {
  ledger_host.loop.set_clock_offset(72h);
  ASSERT_THAT(deposit(payer, 1, "last entry of the backup"), succeeds());
  ledger_host.loop.set_clock_offset(-72h);
  set_frozen(payer, true);
  const auto backup = copy_database(*database);
  upload_file("clip", 5);
  ledger_host.loop.set_clock_offset(0s);
  serve_without_log(backup);
  EXPECT_EQ(get_debit(), 500);
}

TEST_F(CatchUpTest, DepositOutlivesRestore) {
  const auto backup = copy_database(*database);
  ASSERT_THAT(deposit(payer, 1, "after the backup"), succeeds());
  serve_database(backup);
  EXPECT_EQ(get_balance(payer), kBalance + 1);
}

TEST_F(CatchUpTest, TokenOfNodeThatHasNotRunStaysUsedAfterRestore) {
  const std::string token = create_token(1);
  const auto backup = copy_database(*database);
  ASSERT_THAT(register_node(world.generate_key_pair(), token), succeeds());
  serve_database(backup);
  ASSERT_THAT(open_account(), succeeds());
  EXPECT_THAT(register_node(world.generate_key_pair(), token),
              fails_with(ErrorCode::kInvalidInvitation));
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
    backup = copy_database(*database);
    upload_file("clip", 5);
    for (sim::NodeHost& host : leavers) host.kill_node();
    ledger.reset();
    world.run_for(10min);
    serve_without_log(backup);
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

TEST_F(DepartureTest, RestoreFromLogWaitsForNoNode) {
  ledger.reset();
  for (size_t index = 4; index < hosts.size(); ++index) hosts[index].kill_node();
  world.run_for(10min);
  serve_database(backup);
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

TEST_F(DepartureTest, RepeatedReportsCannotFillLog) {
  EXPECT_THAT(call(payer, wire::ReportDepartureRequest()), fails_with(ErrorCode::kNotFound));
  for (int index = 0; index < 20; ++index) {
    ASSERT_THAT(call(hosts[0].identity.key_pair.public_key, wire::ReportDepartureRequest()),
                succeeds());
    world.run_for(1s);
    get_status();
  }
  EXPECT_EQ(query_integer("SELECT MAX(departure_count) FROM nodes"), 8);
  constexpr std::string_view kLastIndexQuery = "SELECT MAX(log_index) FROM log_entries";
  const int64_t last_index = query_integer(kLastIndexQuery);
  for (int index = 0; index < 20; ++index) {
    ASSERT_THAT(call(hosts[0].identity.key_pair.public_key, wire::ReportDepartureRequest()),
                succeeds());
  }
  EXPECT_EQ(query_integer(kLastIndexQuery), last_index);
}

}  // namespace
}  // namespace larkspur::ledger
