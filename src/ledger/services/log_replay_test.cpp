#include "ledger/services/network_fixture.hpp"

namespace larkspur::ledger {
namespace {

class LogReplayTest : public NetworkTest {
 protected:
  LogReplayTest() : NetworkTest(24h) {
    start_nodes(5);
    world.run_for(1min);
    backup = copy_database(*database);
  }

  void restore_backup() {
    database = snapshot_database(*backup);
    start_ledger();
  }

  void reconnect_ledger() {
    set_ledger_isolated(false);
    world.run_for(2min);
  }

  void reverse_deposit(const std::string& reference) {
    wire::ReverseDepositRequest request;
    request.set_reference(reference);
    ASSERT_THAT(call(administrator, request), succeeds());
  }

  std::shared_ptr<Database> backup;
};

TEST_F(LogReplayTest, CorrectedDepositAndLabelOfNewAccountOutliveRestore) {
  const PublicKey account = create_payer(0);
  ASSERT_THAT(deposit(account, 500, "bank-1"), succeeds());
  reverse_deposit("bank-1");
  ASSERT_THAT(deposit(account, 50, "bank-1"), succeeds());
  wire::LabelAccountRequest label;
  label.set_account(AccountId{account}.to_text());
  label.set_label("Lee");
  ASSERT_THAT(call(administrator, label), succeeds());
  restore_backup();
  EXPECT_EQ(get_balance(account), 50);
  EXPECT_FALSE(deposit(account, 50, "bank-1").value().is_new());
  EXPECT_THAT(call(administrator, wire::ListAccountsRequest()).value().items(),
              testing::Contains(testing::Property(&wire::AccountSummary::label, "Lee")));
}

TEST_F(LogReplayTest, CheckReportsNoTotalsOfTheBackupDuringAReplay) {
  for (int index = 0; index < 20; ++index) ASSERT_THAT(call(payer, make_batch(100)), succeeds());
  const int64_t expected_count = get_totals().payment_count();
  for (sim::LogReplica& replica : replicas) replica.host.link.up_bytes_per_second = 20e3;
  restore_backup();
  int refusal_count = 0;
  while (!call(administrator, wire::CheckBooksRequest()) && refusal_count < 100) ++refusal_count;
  EXPECT_GT(refusal_count, 0);
  EXPECT_EQ(get_totals().payment_count(), expected_count);
}

TEST_F(LogReplayTest, LargeImportOutlivesRestartsOfReplicasAndDryRunDoesNot) {
  for (int batch_index = 0; batch_index < 4; ++batch_index) {
    wire::ImportDepositsRequest request;
    request.set_is_dry_run(batch_index == 3);
    for (int index = 0; index < 400; ++index) {
      wire::DepositRequest& row = *request.add_deposits();
      row.set_account(AccountId{payer}.to_text());
      row.set_amount(1);
      row.set_reference(fmt::format("bank-{}-{}", batch_index, index));
    }
    ASSERT_THAT(call(administrator, request), succeeds());
  }
  ledger.reset();
  for (sim::LogReplica& replica : replicas) replica.start_replica();
  world.run_for(2min);
  restore_backup();
  EXPECT_EQ(get_balance(payer), kBalance + 1200);
}

TEST_F(LogReplayTest, RepeatedCommandsAfterRestoreApplyOnce) {
  ASSERT_THAT(deposit(payer, 1, "lost"), succeeds());
  ASSERT_THAT(deposit(payer, 20, "repeated"), succeeds());
  ASSERT_THAT(deposit(payer, 9999, "corrected"), succeeds());
  reverse_deposit("corrected");
  set_frozen(payer, true);
  set_frozen(payer, false);
  restore_backup();
  ASSERT_THAT(deposit(payer, 20, "REPEATED"), succeeds());
  ASSERT_THAT(deposit(payer, 300, "corrected"), succeeds());
  ASSERT_THAT(deposit(payer, 4000, "new"), succeeds());
  set_frozen(payer, true);
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    const auto state = call(payer, wire::OpenAccountRequest()).value();
    EXPECT_EQ(state.balance(), kBalance + 4321);
    EXPECT_TRUE(state.is_frozen());
    restore_backup();
  }
}

TEST_F(LogReplayTest, TransferWaitsForPaymentsSinceBackup) {
  upload_file("clip", 1);
  wire::TransferRequest request;
  request.set_source_account(AccountId{user.account_key.public_key}.to_text());
  request.set_destination_account(AccountId{payer}.to_text());
  request.set_amount(kBalance);
  request.set_reference("all");
  world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
    return &source == &ledger_host && std::ranges::any_of(hosts, [&](const sim::NodeHost& node) {
      return &node.host == &target;
    });
  });
  serve_without_log(backup);
  EXPECT_THAT(call(administrator, request), fails_with(ErrorCode::kUnavailable));
  reconnect_ledger();
  EXPECT_THAT(call(administrator, request), fails_with(ErrorCode::kInsufficientFunds));
}

TEST_F(LogReplayTest, LedgerThatReachesNoNodeTakesNoPayment) {
  set_ledger_isolated(true);
  world.run_for(15s);
  EXPECT_THAT(call(payer, make_batch(1)), fails_with(ErrorCode::kUnavailable));
  reconnect_ledger();
  EXPECT_EQ(get_balance(payer), kBalance);
  EXPECT_THAT(call(payer, make_batch(1)), succeeds());
}

}  // namespace
}  // namespace larkspur::ledger
