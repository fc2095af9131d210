#include "common/rpc/access_rpc.hpp"
#include "ledger/services/two_copies_fixture.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kLongCall{.timeout = 1h};

class QuorumTest : public LedgerTest {
 protected:
  QuorumTest() : LedgerTest({}, 5) {}

  void kill_replicas(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) replicas[index].kill_replica();
  }
  void start_replicas(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) replicas[index].start_replica();
    world.run_for(20s);
  }
  std::string get_address(size_t index) { return replicas.get_addresses().at(index).to_text(); }

  Result<wire::ChangeReplicasResponse> force_set(std::initializer_list<size_t> indexes) {
    wire::ChangeReplicasRequest request;
    for (const size_t index : indexes) request.add_forced_addresses(get_address(index));
    return call(administrator, request, kLongCall);
  }
};

TEST_F(QuorumTest, ChangeWithoutMajorityFailsAndNamesReplicas) {
  kill_replicas({0, 1});
  EXPECT_THAT(deposit(payer, 1, "first"), succeeds());
  kill_replicas({2});
  const auto response = deposit(payer, 10, "second");
  ASSERT_THAT(response, fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(response.error().message, testing::HasSubstr(get_address(2)));
  start_replicas({0, 1, 2});
  EXPECT_THAT(deposit(payer, 10, "second"), succeeds());
  EXPECT_EQ(get_balance(payer), kBalance + 11);
}

TEST_F(QuorumTest, RestartsOfLedgerDoNotLowerQuorum) {
  kill_replicas({0, 1, 2});
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    world.run_for(15min);
    EXPECT_THAT(deposit(payer, 1, "bank"), fails_with(ErrorCode::kUnavailable));
    start_ledger();
  }
  start_replicas({0, 1});
  EXPECT_THAT(deposit(payer, 1, "bank"), succeeds());
}

TEST_F(QuorumTest, FreezeOfAccountWithoutBalanceSurvivesRepeatedRestores) {
  const auto backup = copy_database(*database);
  const PublicKey account = create_payer(0);
  set_frozen(account, true);
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    serve_database(snapshot_database(*backup));
    for (int index = 0; index < 10; ++index)
      ASSERT_THAT(deposit(payer, 1, fmt::format("bank-{}-{}", restore_count, index)), succeeds());
    EXPECT_TRUE(call(account, wire::OpenAccountRequest()).value().is_frozen());
  }
}

TEST_F(QuorumTest, NoAnswerRevealsUnconfirmedPayment) {
  const wire::PayRequest batch = make_batch(1);
  wire::PayRequest lookup = batch;
  lookup.mutable_chunks(0)->clear_quotes();
  for (size_t index = 0; index < 3; ++index) replicas[index].host.disk.is_stalled = true;
  constexpr CallOptions kShortCall{.timeout = 500ms};
  EXPECT_FALSE(call(payer, batch, kShortCall));
  ASSERT_EQ(query_integer("SELECT payment_count FROM books"), 1);
  EXPECT_FALSE(call(payer, batch, kShortCall));
  EXPECT_FALSE(call(payer, lookup, kShortCall));
  EXPECT_FALSE(call(payer, wire::OpenAccountRequest(), kShortCall));
  for (size_t index = 0; index < 3; ++index) replicas[index].host.disk.is_stalled = false;
  world.run_for(20s);
  EXPECT_EQ(call(payer, batch).value().balance(), kBalance - 300);
}

TEST_F(QuorumTest, ChangeThatReachedNoReplicaIsNotConfirmed) {
  const auto snapshot = snapshot_database(*database);
  // An earlier partition would stop the deposit at its entry in the audit log.
  world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
    return &source == &ledger_host && &target != &caller_host &&
           query_integer("SELECT COUNT(*) FROM journal WHERE reference = 'lost'") == 1;
  });
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_THAT(deposit(payer, 1, "lost"), fails_with(ErrorCode::kUnavailable));
  ledger.reset();
  world.run_for(1min);
  set_ledger_isolated(false);
  const auto diverged = database;
  serve_database(snapshot);
  ASSERT_THAT(deposit(payer, 20, "confirmed"), succeeds());

  serve_database(diverged);
  EXPECT_EQ(query_integer("SELECT COUNT(*) FROM journal WHERE reference = 'lost'"), 1);
  EXPECT_EQ(get_balance(payer), kBalance + 20);
  EXPECT_TRUE(deposit(payer, 1, "lost").value().is_new());
}

TEST_F(QuorumTest, ReplicasThatMissedChangeDoNotConfirmOldDatabase) {
  const auto snapshot = snapshot_database(*database);
  const sim::DiskContent old_disk = replicas[2].host.disk.content;
  kill_replicas({0, 1});
  ASSERT_THAT(deposit(payer, 1, "lost"), succeeds());
  ledger.reset();
  kill_replicas({2, 3, 4});
  replicas[2].host.disk.content = old_disk;
  serve_database(snapshot);
  start_replicas({0, 1, 2});
  world.run_for(5min);
  EXPECT_THAT(call(payer, wire::OpenAccountRequest()), fails_with(ErrorCode::kUnavailable));
  start_replicas({3, 4});
  EXPECT_EQ(get_balance(payer), kBalance + 1);
}

TEST_F(QuorumTest, OnlyInvitationsAndRegistrationsPrecedeFirstSet) {
  erase_log();
  kill_replicas({4});
  serve_database(open_ledger_database(sql::create_test_database(), world.get_config().id).value());
  const auto backup = copy_database(*database);
  ASSERT_THAT(register_node(nodes[0].key_pair, create_token(1)), succeeds());
  const PublicKey& account = nodes[0].key_pair.public_key;
  EXPECT_THAT(deposit(account, 5, "bank"), fails_with(ErrorCode::kUnavailable));
  start_replicas({4});
  ASSERT_THAT(deposit(account, 5, "bank"), succeeds());

  serve_database(backup);
  const auto state = call(account, wire::OpenAccountRequest()).value();
  EXPECT_EQ(state.balance(), 5);
  EXPECT_FALSE(state.is_restore_pending());
  EXPECT_EQ(query_integer("SELECT COUNT(*) FROM nodes"), 1);
}

TEST_F(QuorumTest, ReplayKeepsRevocationFromBeforeFirstSet) {
  erase_log();
  kill_replicas({4});
  serve_database(open_ledger_database(sql::create_test_database(), world.get_config().id).value());
  const PublicKey treasurer = world.generate_key_pair().public_key;
  wire::AddAdminKeyRequest addition;
  addition.set_name("treasurer");
  addition.set_role(wire::ADMIN_ROLE_TREASURER);
  addition.set_public_key(treasurer.to_bytes());
  ASSERT_THAT(call(administrator, addition), succeeds());
  const auto snapshot = snapshot_database(*database);
  start_replicas({4});

  kill_replicas({0, 1, 2, 3, 4});
  serve_database(snapshot);
  wire::RemoveAdminKeyRequest removal;
  removal.set_name("treasurer");
  ASSERT_THAT(call(administrator, removal), succeeds());
  start_replicas({0, 1, 2, 3, 4});
  EXPECT_THAT(call(treasurer, wire::ListAccountsRequest()),
              fails_with(ErrorCode::kPermissionDenied));
  EXPECT_EQ(query_integer("SELECT restore_count FROM books"), 1);
}

TEST_F(QuorumTest, ReplacedSetHasWholeLog) {
  const auto backup = copy_database(*database);
  ASSERT_THAT(deposit(payer, 1, "bank"), succeeds());
  for (size_t index = 0; index < 5; ++index) {
    replicas.emplace_back(world);
    wire::ChangeReplicasRequest request;
    request.set_added_address(get_address(5 + index));
    ASSERT_EQ(call(administrator, request, kLongCall).value().log().replicas_size(), 6);
    request.Clear();
    request.set_removed_replica(get_address(index));
    ASSERT_EQ(call(administrator, request, kLongCall).value().log().replicas_size(), 5);
    EXPECT_THAT(call(administrator, request, kLongCall), succeeds()) << "a repetition";
    request.set_removed_replica(sim::get_host_port(caller_host).to_text());
    EXPECT_THAT(call(administrator, request, kLongCall), fails_with(ErrorCode::kNotFound));
    kill_replicas({index});
  }
  ledger_options.initial_replicas = {replicas.get_addresses().back()};
  serve_database(backup);
  world.run_for(1min);
  EXPECT_EQ(get_balance(payer), kBalance + 1);
}

TEST_F(QuorumTest, ForcedSetKeepsSurvivingLogAndCountsAsRestore) {
  const auto backup = copy_database(*database);
  ASSERT_THAT(deposit(payer, 1, "bank"), succeeds());
  EXPECT_THAT(force_set({3, 4}), fails_with(ErrorCode::kPermissionDenied));
  kill_replicas({0, 1, 2});
  serve_database(snapshot_database(*backup));
  ASSERT_THAT(force_set({3, 4}), succeeds());
  EXPECT_THAT(force_set({4, 3}), succeeds());
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    EXPECT_THAT(call(administrator, wire::PreviewPayoutRequest()),
                fails_with(ErrorCode::kPermissionDenied));
    EXPECT_EQ(get_totals().deposits(), kBalance + 1);
    serve_database(snapshot_database(*backup));
    world.run_for(1min);
  }
}

TEST_F(QuorumTest, DoubtfulElectionSuspendsInvitationsUntilReconciliation) {
  const std::array tokens = {create_token(1), create_token(1)};
  ASSERT_THAT(deposit(payer, 1, "bank"), succeeds());
  ledger.reset();
  kill_replicas({0, 1, 2, 3, 4});
  for (const size_t index : {0, 1}) replicas[index].host.disk.content = {};
  start_replicas({0, 1, 2, 3, 4});
  start_ledger();
  wire::RecoverPaymentsRequest recovery;
  recovery.set_ignores_absent_nodes(true);
  ASSERT_THAT(call(administrator, recovery, kLongCall), succeeds());
  EXPECT_THAT(register_node(world.generate_key_pair(), tokens[0]),
              fails_with(ErrorCode::kUnavailable));
  EXPECT_EQ(
      std::ranges::count_if(call(administrator, wire::ListInvitationsRequest()).value().items(),
                            &wire::InvitationSummary::is_suspended),
      2);
  wire::RevokeInvitationRequest revocation;
  revocation.set_id(accounting::compute_invitation_id(tokens[1]));
  ASSERT_THAT(call(administrator, revocation), succeeds());
  ASSERT_TRUE(call(administrator, wire::FinishRestoreRequest()).value().has_finished());
  EXPECT_THAT(register_node(world.generate_key_pair(), tokens[0]), succeeds());
  EXPECT_THAT(register_node(world.generate_key_pair(), tokens[1]),
              fails_with(ErrorCode::kInvalidInvitation));
}

TEST_F(QuorumTest, PaymentTakesAboutFiftyBytesOfLog) {
  constexpr std::string_view kQuery = "SELECT CAST(SUM(size) AS BIGINT) FROM log_entries";
  const int64_t size = query_integer(kQuery);
  ASSERT_THAT(call(payer, make_batch(128)), succeeds());
  EXPECT_LE((query_integer(kQuery) - size) / 128, 52);
}

TEST_F(QuorumTest, PaymentWithReportOfSavedChunksTakesOneEntry) {
  const wire::PayRequest first = make_batch(1);
  ASSERT_THAT(call(payer, first), succeeds());
  wire::PayRequest second = make_batch(2);
  second.add_saved_addresses(first.chunks(0).address());
  constexpr std::string_view kQuery = "SELECT COUNT(*) FROM log_entries";
  const int64_t entry_count = query_integer(kQuery);
  ASSERT_THAT(call(payer, second), succeeds());
  EXPECT_EQ(query_integer(kQuery), entry_count + 1);
  EXPECT_EQ(query_integer("SELECT COUNT(*) FROM unconfirmed_payments"), 2);
}

TEST_F(QuorumTest, TransactionWhoseLastEntryIsLostHasNoEffect) {
  const auto snapshot = snapshot_database(*database);
  change_database([&](sql::Connection& connection) {
    return connection.execute("UPDATE accounts SET label = $1", {std::string(600 * kKiB, 'x')});
  });
  ASSERT_THAT(call(payer, make_batch(1, {})), succeeds());
  ledger.reset();
  const int64_t last_index = query_integer("SELECT MAX(log_index) FROM log_entries");
  for (sim::LogReplica& replica : replicas) {
    replica.kill_replica();
    ASSERT_THAT(replica.host.disk.content.ledger_log.truncate_after(last_index - 1), succeeds());
    replica.start_replica();
  }
  for (const auto& copy : {snapshot, std::shared_ptr(database)}) {
    serve_database(copy);
    ASSERT_THAT(deposit(payer, 1, "bank"), succeeds());
    EXPECT_EQ(query_integer("SELECT COUNT(*) FROM accounts WHERE label <> ''"), 0);
  }
}

// The parameter tells whether the two copies reach different replicas.
class DoubleSpendingTest : public TwoCopiesTest, public testing::WithParamInterface<bool> {
 protected:
  DoubleSpendingTest() : TwoCopiesTest(1) {}
};

TEST_P(DoubleSpendingTest, TwoCopiesSpendBalanceOnce) {
  heal_faults();
  start_copy(copies[1]);
  world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
    for (size_t index = 0; index < replicas.size() && GetParam(); ++index) {
      if (&target == &replicas[index].host) return &source == &copies[index < 2 ? 0 : 1].host;
    }
    return false;
  });
  wire::TransferRequest transfer;
  transfer.set_source_account(AccountId{payer}.to_text());
  transfer.set_destination_account(AccountId{nodes[0].key_pair.public_key}.to_text());
  transfer.set_amount(kBalance - 300);
  transfer.set_reference("all but one chunk");
  world.run_for(20s);
  ASSERT_THAT(world.run_task(send_request(copies[GetParam() ? 0 : 1], administrator, transfer)),
              succeeds());
  const std::array batches = {make_batch(1), make_batch(1)};
  std::array are_charged = {false, false};
  // A client repeats its batch.
  for (int attempt = 0; attempt < 2; ++attempt) {
    std::vector<Task<Result<wire::PayResponse>>> calls;
    calls.push_back(send_request(copies[0], payer, batches[0]));
    calls.push_back(send_request(copies[1], payer, batches[1]));
    const auto responses = world.run_task(gather(caller_host.loop, std::move(calls)));
    EXPECT_NE(responses[0].has_value(), responses[1].has_value());
    for (const size_t index : {0, 1})
      are_charged.at(index) |= responses[index] && responses[index]->results(0).is_charged();
    world.run_for(1min);
  }
  EXPECT_NE(are_charged[0], are_charged[1]);
  heal_faults();
}

INSTANTIATE_TEST_SUITE_P(, DoubleSpendingTest, testing::Bool());

}  // namespace
}  // namespace larkspur::ledger
