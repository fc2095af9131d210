#include "common/protocol/payment_code.hpp"
#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

constexpr Duration kEpoch = 1min;

class PayoutTest : public LedgerTest {
 protected:
  PayoutTest()
      : LedgerTest({.parameters = {.failure_domain = FailureDomain::kNode,
                                   .price_ceiling = {10'000},
                                   .epoch_duration = kEpoch}}) {
    EXPECT_EQ(call(payer, make_batch(100, {10'000, 10'000, 10'000})).value().balance(), 0);
  }

  // Runs one epoch in which node i passes an audit of a chunk with price weights[i].
  void run_epoch(const std::vector<int64_t>& weights) {
    for (size_t index = 0; index < weights.size(); ++index) {
      change_database(accounting::record_audit,
                      accounting::AuditReport{.price = {weights[index]},
                                              .passed_nodes = {nodes[index].id},
                                              .failed_nodes = {nodes[4].id}});
    }
    world.run_for(kEpoch);
  }

  const PublicKey& get_account(size_t node_index) { return nodes[node_index].key_pair.public_key; }

  Result<wire::RecordPayoutResponse> record_payout(const std::string& reference,
                                                   int64_t last_exported_number = 0) {
    wire::RecordPayoutRequest request;
    request.set_reference(reference);
    request.set_last_exported_number(last_exported_number);
    return call(administrator, request);
  }

  wire::ImportPayoutRequest export_payout(const std::string& reference) {
    wire::ImportPayoutRequest exported;
    *exported.mutable_payout() = record_payout(reference).value().payout();
    wire::ListPayoutItemsRequest request;
    request.set_reference(reference);
    *exported.mutable_items() = call(administrator, request).value().items();
    return exported;
  }

  Result<wire::TransferResponse> transfer_to_payer(int64_t amount, const std::string& reference,
                                                   bool is_repeated = false) {
    wire::TransferRequest request;
    request.set_is_repeated(is_repeated);
    request.set_source_account(AccountId{get_account(0)}.to_text());
    request.set_destination_account(AccountId{payer}.to_text());
    request.set_amount(amount);
    request.set_reference(reference);
    return call(administrator, request);
  }

  void spend_wrong_deposit(int64_t amount, const std::string& reference = "wrong") {
    ASSERT_THAT(deposit(get_account(0), amount, reference), succeeds());
    ASSERT_THAT(transfer_to_payer(amount, "gift " + reference), succeeds());
    wire::ReverseDepositRequest request;
    request.set_reference(reference);
    ASSERT_THAT(call(administrator, request), succeeds());
  }

  // Node 0 has earned 1,000 units before the backup, and has paid 300 since.
  void restore_without_change_log() {
    run_epoch({100});
    serve_without_nodes(copy_database(*database));
    const std::vector<accounting::Payment> payments = {
        {ChunkAddress(), {300}, {get_account(0)}, 1}};
    change_database(accounting::recover_payments, payments);
  }

  Result<wire::FinishRestoreResponse> finish_restore(const std::string& last_reference) {
    wire::FinishRestoreRequest request;
    request.set_last_payout_reference(last_reference);
    return call(administrator, request);
  }
};

TEST_F(PayoutTest, EpochDividesItsReleaseExactlyByWeight) {
  run_epoch({100, 200, 400});
  EXPECT_EQ(get_totals().escrow(), 999'000);
  EXPECT_NEAR(get_balance(get_account(0)), 1000.0 / 7, 1);
  EXPECT_NEAR(get_balance(get_account(1)), 2000.0 / 7, 1);
  EXPECT_NEAR(get_balance(get_account(2)), 4000.0 / 7, 1);

  const auto earnings = call(get_account(2), wire::GetEarningsRequest()).value();
  EXPECT_EQ(earnings.earned_amount(), get_balance(get_account(2)));
  EXPECT_EQ(earnings.passed_audit_count(), 1);
  const auto failed = call(get_account(4), wire::GetEarningsRequest()).value();
  EXPECT_EQ(failed.earned_amount(), 0);
  EXPECT_EQ(failed.failed_audit_count(), 3);
}

TEST_F(PayoutTest, EpochWithoutPassedAuditReleasesNothing) {
  run_epoch({100});
  world.run_for(5 * kEpoch);
  EXPECT_EQ(get_totals().escrow(), 999'000);
}

TEST_F(PayoutTest, RevokedNodeEarnsNothing) {
  ASSERT_THAT(revoke_node(nodes[0].id), succeeds());
  run_epoch({100, 100});
  EXPECT_EQ(get_balance(get_account(0)), 0);
  EXPECT_EQ(get_balance(get_account(1)), 1000);
}

TEST_F(PayoutTest, SamplesEveryPaymentEquallyOften) {
  std::map<ChunkAddress, int> sample_counts;
  change_database([&](sql::Connection& connection) -> Result<> {
    for (Position prefix = 0; prefix < 256; ++prefix) {
      ASSIGN_OR_RETURN(const auto payments, accounting::sample_payments(connection, prefix << 56));
      for (const accounting::Payment& payment : payments) ++sample_counts[payment.address];
    }
    return {};
  });
  EXPECT_EQ(sample_counts.size(), 100);
  EXPECT_THAT(sample_counts, testing::Each(testing::Pair(testing::_, 2)));
}

TEST_F(PayoutTest, PaysOnlyEarningsOfUnfrozenAccounts) {
  run_epoch({100, 100});
  ASSERT_THAT(deposit(get_account(0), 77, "deposit"), succeeds());
  set_frozen(get_account(1), true);
  EXPECT_EQ(export_payout("first").payout().total_amount(), 500);
  EXPECT_EQ(get_balance(get_account(0)), 77);
  set_frozen(get_account(1), false);
  EXPECT_EQ(export_payout("second").payout().total_amount(), 500);
  EXPECT_EQ(export_payout("empty").payout().number(), 0);
}

TEST_F(PayoutTest, RetryExportsSamePayout) {
  run_epoch({100, 100});
  const std::string first = export_payout("first").SerializeAsString();
  run_epoch({100, 100});
  EXPECT_EQ(export_payout("first").SerializeAsString(), first);
  EXPECT_FALSE(record_payout("FIRST").value().is_new());
  EXPECT_EQ(get_totals().payouts(), 1000);
}

TEST_F(PayoutTest, EmptyPayoutLeavesItsReferenceUnused) {
  EXPECT_EQ(export_payout("january").items_size(), 0);
  run_epoch({100, 100});
  EXPECT_EQ(export_payout("january").payout().total_amount(), 1000);
}

TEST_F(PayoutTest, PaysWholeCentsAndKeepsRemainder) {
  world.get_config().parameters.currency = {"EUR", 10'000};
  run_epoch({100, 200});
  EXPECT_EQ(export_payout("first").payout().total_amount(), 300 + 600);
  EXPECT_EQ(get_balance(get_account(0)) + get_balance(get_account(1)), 100);
}

TEST_F(PayoutTest, LaterEarningsGoToNewPayoutAccount) {
  run_epoch({100});
  wire::SetPayoutAccountRequest request;
  request.set_node_id(nodes[0].id.to_bytes());
  request.set_account(AccountId{payer}.to_text());
  ASSERT_THAT(call(administrator, request), succeeds());
  run_epoch({100});
  EXPECT_EQ(get_balance(get_account(0)), 1000);
  EXPECT_EQ(get_balance(payer), 999);
  EXPECT_EQ(call(get_account(0), wire::GetEarningsRequest())->payout_account(), payer.to_bytes());
}

TEST_F(PayoutTest, RefusesFormulaAsReferenceAndDatabaseThatWasRolledBack) {
  EXPECT_THAT(record_payout("=1+1"), fails_with(ErrorCode::kInvalidArgument));
  EXPECT_THAT(record_payout("second", 1), fails_with(ErrorCode::kCorruptData));
}

TEST_F(PayoutTest, LossOfConfirmedCommitDoesNotRepeatPayout) {
  run_epoch({100});
  const auto snapshot = snapshot_database(*database);
  ASSERT_EQ(export_payout("first").payout().total_amount(), 1000);
  overwrite_database(*database, *snapshot);
  EXPECT_THAT(record_payout("second"), fails_with(ErrorCode::kUnavailable));
  world.run_for(2s);
  EXPECT_EQ(export_payout("second").items_size(), 0);
  EXPECT_EQ(get_totals().payouts(), 1000);
}

TEST_F(PayoutTest, RestoredLedgerUsesEpochDurationOfLog) {
  const auto backup = copy_database(*database);
  const NetworkConfig old_network = world.get_config();
  ledger_options.on_network_update = [&](NetworkConfig update) {
    world.get_config() = std::move(update);
  };
  start_ledger();
  wire::PublishNetworkRequest request;
  request.add_assignments("epoch_s=86400");
  ASSERT_THAT(call(administrator, request), succeeds());
  run_epoch({100});
  ASSERT_THAT(deposit(payer, 1, "logs the audit"), succeeds());
  ledger.reset();
  world.get_config() = old_network;
  serve_database(backup);
  world.run_for(kEpoch);
  EXPECT_EQ(get_balance(get_account(0)), 0);
}

TEST_F(PayoutTest, ShorterEpochAppliesRightAfterLongEpochHasClosed) {
  const auto publish = [&](const char* assignment) {
    wire::PublishNetworkRequest request;
    request.add_assignments(assignment);
    ASSERT_THAT(call(administrator, request), succeeds());
  };
  ledger_options.on_network_update = [&](NetworkConfig update) {
    world.get_config() = std::move(update);
  };
  start_ledger();
  publish("epoch_s=3600");
  world.run_for(65min);
  publish("epoch_s=60");
  run_epoch({100});
  world.run_for(2min);
  EXPECT_GT(get_balance(get_account(0)), 0);
}

TEST_F(PayoutTest, RunningLedgerDoesNotWriteToNewerDatabase) {
  change_database(&sql::Connection::execute, "UPDATE books SET format_version = 9", sql::Row());
  EXPECT_THAT(record_payout("first"), fails_with(ErrorCode::kUnavailable));
}

TEST_F(PayoutTest, RestoreCannotRepeatPayout) {
  run_epoch({100, 100});
  const auto backup = copy_database(*database);
  const auto first = export_payout("first");
  run_epoch({100, 300});
  const auto second = export_payout("second");
  const std::string totals = get_totals().SerializeAsString();

  serve_without_log(backup);
  const auto is_frozen = fails_with(ErrorCode::kPermissionDenied);
  EXPECT_THAT(record_payout("first"), is_frozen);
  EXPECT_THAT(finish_restore(""), is_frozen);
  serve_without_nodes(backup);
  EXPECT_THAT(finish_restore("second"), is_frozen);
  ASSERT_THAT(call(administrator, second), succeeds());
  EXPECT_THAT(finish_restore("second"), is_frozen);
  auto partial = first;
  partial.mutable_items()->RemoveLast();
  ASSERT_THAT(call(administrator, partial), succeeds());
  EXPECT_THAT(finish_restore("second"), is_frozen);
  EXPECT_EQ(call(administrator, first).value().imported_amount(), 500);
  ASSERT_THAT(finish_restore("second"), succeeds());

  EXPECT_EQ(get_totals().SerializeAsString(), totals);
  EXPECT_EQ(export_payout("first").SerializeAsString(), first.SerializeAsString());
  EXPECT_EQ(export_payout("third").items_size(), 0);
}

TEST_F(PayoutTest, RestoredDatabasePreviewsNoPayout) {
  serve_without_log(copy_database(*database));
  EXPECT_THAT(call(administrator, wire::PreviewPayoutRequest()),
              fails_with(ErrorCode::kPermissionDenied));
}

TEST_F(PayoutTest, DepositDoesNotReplaceEarningsThatWereSpentOrTransferred) {
  run_epoch({100, 100});
  ASSERT_EQ(call(get_account(0), make_batch(1)).value().balance(), 200);
  wire::TransferRequest transfer;
  transfer.set_source_account(AccountId{get_account(1)}.to_text());
  transfer.set_destination_account(AccountId{get_account(0)}.to_text());
  transfer.set_amount(450);
  transfer.set_reference("gift");
  ASSERT_THAT(call(administrator, transfer), succeeds());
  ASSERT_THAT(deposit(get_account(1), 9000, "deposit"), succeeds());
  ASSERT_THAT(call(get_account(1), make_batch(1)), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 200 + 50);
}

TEST_F(PayoutTest, CorrectedDepositLeavesEarningsPayable) {
  run_epoch({100});
  ASSERT_THAT(deposit(get_account(0), 600, "bank-1"), succeeds());
  ASSERT_THAT(call(get_account(0), make_batch(2)), succeeds());
  wire::ReverseDepositRequest reversal;
  reversal.set_reference("bank-1");
  ASSERT_THAT(call(administrator, reversal), succeeds());
  ASSERT_THAT(deposit(get_account(0), 700, "bank-1"), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 1000);
}

TEST_F(PayoutTest, RestoreBeforeCorrectedDepositLeavesEarningsPayable) {
  run_epoch({100});
  spend_wrong_deposit(600);
  serve_without_nodes(copy_database(*database));
  ASSERT_THAT(finish_restore(""), succeeds());
  ASSERT_THAT(deposit(get_account(0), 700, "wrong"), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 1000);
}

TEST_F(PayoutTest, DepositAfterRestoreDoesNotReplaceEarningsThatCoveredReversal) {
  run_epoch({100});
  spend_wrong_deposit(600);
  serve_without_nodes(copy_database(*database));
  ASSERT_THAT(finish_restore(""), succeeds());
  ASSERT_THAT(deposit(get_account(0), 9000, "unrelated"), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 400);
}

TEST_F(PayoutTest, CorrectionDuringRestoreDoesNotReplaceEarningsSpentBeforeReversal) {
  run_epoch({100});
  ASSERT_THAT(deposit(get_account(0), 600, "wrong"), succeeds());
  serve_without_nodes(copy_database(*database));
  ASSERT_THAT(transfer_to_payer(900, "gift"), succeeds());
  wire::ReverseDepositRequest reversal;
  reversal.set_reference("wrong");
  ASSERT_THAT(call(administrator, reversal), succeeds());
  ASSERT_THAT(deposit(get_account(0), 9000, "wrong"), succeeds());
  ASSERT_THAT(finish_restore(""), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 700);
}

TEST_F(PayoutTest, DepositDoesNotReplaceEarningsThatCoveredReversal) {
  run_epoch({100});
  spend_wrong_deposit(600);
  ASSERT_THAT(deposit(get_account(0), 9000, "unrelated"), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 400);
}

TEST_F(PayoutTest, DepositDoesNotReplaceEarningsThatCoveredDebt) {
  spend_wrong_deposit(600);
  run_epoch({100});
  ASSERT_THAT(deposit(get_account(0), 9000, "unrelated"), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 400);
}

TEST_F(PayoutTest, DepositDoesNotReplaceEarningsThatWereSpentDuringRestore) {
  run_epoch({100});
  serve_without_nodes(copy_database(*database));
  ASSERT_THAT(transfer_to_payer(100, "gift"), succeeds());
  ASSERT_EQ(call(get_account(0), make_batch(1)).value().balance(), 600);
  ASSERT_THAT(deposit(get_account(0), 9000, "unrelated"), succeeds());
  ASSERT_THAT(finish_restore(""), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 600);
}

TEST_F(PayoutTest, DepositDoesNotReplaceEarningsThatRecoveredPaymentSpent) {
  run_epoch({100});
  serve_without_nodes(copy_database(*database));
  const std::vector<accounting::Payment> payments = {{ChunkAddress(), {300}, {get_account(0)}, 1}};
  change_database(accounting::recover_payments, payments);
  ASSERT_THAT(deposit(get_account(0), 9000, "later"), succeeds());
  ASSERT_THAT(finish_restore(""), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 700);
}

TEST_F(PayoutTest, NewDepositDoesNotCoverPaymentThatIsRecoveredAfterIt) {
  run_epoch({100});
  serve_without_nodes(copy_database(*database));
  ASSERT_THAT(deposit(get_account(0), 9000, "later"), succeeds());
  const std::vector<accounting::Payment> payments = {{ChunkAddress(), {300}, {get_account(0)}, 1}};
  change_database(accounting::recover_payments, payments);
  ASSERT_THAT(finish_restore(""), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 700);
}

TEST_F(PayoutTest, RepeatedCommandsPrecedeRecoveredPaymentsWithoutChangeLog) {
  restore_without_change_log();
  ASSERT_THAT(transfer_to_payer(800, "repeated", true), succeeds());
  wire::DepositRequest request;
  request.set_account(AccountId{get_account(0)}.to_text());
  request.set_amount(9000);
  request.set_reference("repeated");
  request.set_is_repeated(true);
  ASSERT_THAT(call(administrator, request), succeeds());
  ASSERT_THAT(finish_restore(""), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 200);
}

TEST_F(PayoutTest, NewTransferWithoutChangeLogDoesNotOverdraw) {
  restore_without_change_log();
  ASSERT_EQ(get_balance(get_account(0)), 700);
  EXPECT_THAT(transfer_to_payer(800, "new"), fails_with(ErrorCode::kInsufficientFunds));
}

TEST_F(PayoutTest, NewDepositWithoutChangeLogIsNotPaidOut) {
  restore_without_change_log();
  ASSERT_THAT(deposit(get_account(0), 9000, "new"), succeeds());
  ASSERT_THAT(finish_restore(""), succeeds());
  EXPECT_EQ(export_payout("first").payout().total_amount(), 700);
}

TEST_F(PayoutTest, RowThatReplacesManualDepositKeepsEarningsPayable) {
  for (const bool is_restored : {false, true}) {
    const std::string name = is_restored ? "second" : "first";
    run_epoch({100});
    const int64_t earnings = get_balance(get_account(0));
    wire::ImportDepositsRequest request;
    wire::DepositRequest& row = *request.add_deposits();
    // Without its payment code, the row could return a payout and would be held back.
    row.set_account(format_payment_code(AccountId{get_account(0)}));
    row.set_amount(5000);
    row.set_reference("bank " + name);
    row.set_alternative_reference("row:" + name);
    spend_wrong_deposit(5000, name);
    if (is_restored) serve_without_nodes(copy_database(*database));
    ASSERT_THAT(call(administrator, request), succeeds());
    if (is_restored) ASSERT_THAT(finish_restore("first"), succeeds());
    EXPECT_EQ(export_payout(name).payout().total_amount(), earnings);
  }
}

TEST_F(PayoutTest, TransferDuringRestoreDoesNotOverdraw) {
  run_epoch({100});
  serve_without_nodes(copy_database(*database));
  ASSERT_EQ(call(get_account(0), make_batch(1)).value().balance(), 700);
  EXPECT_THAT(transfer_to_payer(701, "excess"), fails_with(ErrorCode::kInsufficientFunds));
  EXPECT_THAT(transfer_to_payer(700, "all"), succeeds());
  ASSERT_THAT(finish_restore(""), succeeds());
  EXPECT_THAT(transfer_to_payer(1, "new"), fails_with(ErrorCode::kInsufficientFunds));
}

TEST_F(PayoutTest, EpochsContinueAfterClockWasAhead) {
  ledger_host.loop.set_clock_offset(35 * 24h);
  world.run_for(2 * kEpoch);
  ledger_host.loop.set_clock_offset(0s);
  world.run_for(kEpoch);
  run_epoch({100});
  EXPECT_EQ(get_balance(get_account(0)), 1000);
}

TEST_F(PayoutTest, ImportedPayoutSparesEarningsSinceRestore) {
  const auto backup = copy_database(*database);
  run_epoch({100});
  const auto payout = export_payout("first");
  serve_without_nodes(backup);
  run_epoch({100});
  ASSERT_THAT(call(administrator, payout), succeeds());
  ASSERT_THAT(finish_restore("first"), succeeds());
  EXPECT_EQ(export_payout("second").payout().total_amount(), 1000);
}

TEST_F(PayoutTest, BackupFromDuringRestoreDoesNotRepeatPayout) {
  serve_without_nodes(copy_database(*database));
  run_epoch({100});
  const auto backup = copy_database(*database);
  ASSERT_THAT(finish_restore(""), succeeds());
  const auto payout = export_payout("first");
  serve_without_nodes(backup);
  ASSERT_EQ(call(administrator, payout).value().imported_amount(), 1000);
  ASSERT_THAT(finish_restore("first"), succeeds());
  EXPECT_EQ(export_payout("second").items_size(), 0);
}

TEST_F(PayoutTest, PayoutThatIsNamedAfterRestoreHasEndedIsNotRepeated) {
  run_epoch({100});
  const auto backup = copy_database(*database);
  const auto payout = export_payout("first");
  serve_without_nodes(backup);
  ASSERT_THAT(finish_restore(""), succeeds());
  EXPECT_THAT(finish_restore("first"), fails_with(ErrorCode::kPermissionDenied));
  EXPECT_THAT(record_payout("second"), fails_with(ErrorCode::kPermissionDenied));
  ASSERT_THAT(call(administrator, payout), succeeds());
  ASSERT_THAT(finish_restore("first"), succeeds());
  EXPECT_EQ(export_payout("second").items_size(), 0);
}

TEST_F(PayoutTest, ImportsPayoutsWhoseReferencesDifferInCase) {
  run_epoch({100});
  auto payout = export_payout("march");
  serve_without_nodes(copy_database(*database));
  payout.mutable_payout()->set_reference("March");
  EXPECT_THAT(call(administrator, payout), fails_with(ErrorCode::kAlreadyExists));
  payout.mutable_payout()->set_number(2);
  EXPECT_EQ(call(administrator, payout).value().imported_amount(), 1000);
  EXPECT_THAT(finish_restore("March"), succeeds());
}

}  // namespace
}  // namespace larkspur::ledger
