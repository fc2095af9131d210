#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/journal.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

using accounting::TransferKind;

// Serves ledger tables of format version 1, directly or as a restored copy.
class MigrationTest : public LedgerTest, public testing::WithParamInterface<bool> {
 protected:
  MigrationTest() {
    erase_log();
    database = *Database::from_url(sql::create_test_database());
    change_database([&](sql::Connection& connection) { return write_version_1(connection); });
    if (GetParam()) database = copy_database(*database);
    EXPECT_THAT(upgrade_database(*database), succeeds());
    EXPECT_THAT(upgrade_database(*database), succeeds());
    start_ledger();
    if (GetParam()) serve_without_nodes(database);
  }

  Result<> write_version_1(sql::Connection& connection) {
    RETURN_IF_ERROR(accounting::create_tables(connection, 1));
    RETURN_IF_ERROR(connection.execute("INSERT INTO books VALUES ($1, 1, 0, 0, 0, 0, 'none')",
                                       {world.get_config().id}));
    RETURN_IF_ERROR(accounting::create_account(connection, accounting::kPayoutsAccount));
    const std::string name = AccountId{payer}.to_text();
    const std::string deposits(accounting::kDepositsAccount);
    const std::vector<accounting::Transfer> transfers = {
        {1, TransferKind::kDeposit, deposits, name, {1000}, "Bank-1"},
        {2, TransferKind::kDeposit, deposits, name, {1000}, "bank-1"},
        {3, TransferKind::kDeposit, deposits, name, {70}, "bank-2"},
        {4, TransferKind::kReversal, name, deposits, {70}, "bank-2"},
        {5, TransferKind::kPayment, name, std::string(accounting::kEscrowAccount), {100}, "00", 1}};
    RETURN_IF_ERROR(accounting::post_transfers(connection, transfers));
    RETURN_IF_ERROR(connection.execute("INSERT INTO payments VALUES ($1, 100, 5)",
                                       {sql::Blob{paid_batch.chunks(0).address()}}));
    return connection.execute("INSERT INTO revocations VALUES (1, $1)", {nodes[0].id});
  }

  wire::PayRequest paid_batch = make_batch(1);
};

TEST_P(MigrationTest, KeepsPaymentsAndRevocations) {
  const auto response = call(payer, paid_batch).value();
  EXPECT_TRUE(response.results(0).has_proof());
  EXPECT_EQ(response.balance(), 1900);
  const auto revocations = call(payer, wire::ListRevocationsRequest()).value().revocations();
  ASSERT_EQ(revocations.size(), 1);
  EXPECT_EQ(codec.verify_from_ledger<wire::Revocation>(revocations[0]).value().node_id(),
            nodes[0].id.to_bytes());
}

TEST_P(MigrationTest, KnowsEarlierReferencesAndReversesOneThatWasCreditedTwice) {
  EXPECT_FALSE(deposit(payer, 1000, "BANK-1").value().is_new());
  EXPECT_THAT(deposit(payer, 70, "bank-2"), fails_with(ErrorCode::kAlreadyExists));
  wire::ReverseDepositRequest request;
  request.set_reference("bank-1");
  request.set_number(2);
  EXPECT_EQ(call(administrator, request).value().balance(), 900);
  EXPECT_FALSE(deposit(payer, 1000, "bank-1").value().is_new());
}

TEST_P(MigrationTest, MarksPaymentsUndetermined) {
  change_database([](sql::Connection& connection) {
    auto journal_id = connection.query_integer("SELECT journal_id FROM unconfirmed_payments");
    EXPECT_EQ(journal_id.value_or(0), accounting::kUndeterminedJournalId);
    return journal_id;
  });
}

INSTANTIATE_TEST_SUITE_P(, MigrationTest, testing::Bool());

TEST_F(LedgerTest, MigratedDatabaseWaitsForItsNodes) {
  erase_log();
  database = *Database::from_url(sql::create_test_database());
  change_database(accounting::create_tables, 2);
  change_database(accounting::insert_state_row, world.get_config().id, 2);
  for (const std::string_view account :
       {accounting::kDepositsAccount, accounting::kEscrowAccount, accounting::kPayoutsAccount})
    change_database(accounting::create_account, account);
  change_database(
      &sql::Connection::execute,
      "INSERT INTO nodes VALUES ($1, $2, '', '', 1, $2, 64, 'offline', '0.2.0', 1, 0, 0)",
      sql::Row{nodes[0].id, nodes[0].key_pair.public_key});
  ASSERT_THAT(upgrade_database(*database), succeeds());
  start_ledger();
  EXPECT_THAT(call(payer, wire::OpenAccountRequest()), fails_with(ErrorCode::kUnavailable));
}

TEST_F(LedgerTest, MigrationFindsSpentEarningsInJournal) {
  erase_log();
  database = *Database::from_url(sql::create_test_database());
  const std::string name = AccountId{payer}.to_text();
  const std::string other = AccountId{administrator}.to_text();
  const std::string escrow(accounting::kEscrowAccount);
  const std::vector<accounting::Transfer> transfers = {
      {1, TransferKind::kEarnings, escrow, name, {500}, "recovered"},
      {2, TransferKind::kTransfer, name, other, {400}, "gift"},
      {3, TransferKind::kDeposit, std::string(accounting::kDepositsAccount), name, {9000}, "bank"},
      {4, TransferKind::kEarnings, escrow, name, {30}, "recovered"}};
  change_database(accounting::create_tables, 2);
  change_database(accounting::insert_state_row, world.get_config().id, 2);
  change_database(accounting::create_account, accounting::kPayoutsAccount);
  change_database(accounting::post_transfers, transfers);
  EXPECT_THAT(sim::check_accounts(*database), succeeds());
  ASSERT_THAT(upgrade_database(*database), succeeds());
  start_ledger();
  EXPECT_EQ(call(administrator, wire::PreviewPayoutRequest()).value().items().at(0).amount(), 130);
}

}  // namespace
}  // namespace larkspur::ledger
