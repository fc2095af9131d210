#include "common/protocol/payment_code.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

using testing::HasSubstr;

class AccountTest : public LedgerTest {
 protected:
  Result<wire::PutEntryResponse> put_entry(const PublicKey& account, int key_byte,
                                           const std::string& value) {
    wire::PutEntryRequest request;
    request.set_key(std::string(32, static_cast<char>(key_byte)));
    request.set_value(value);
    return call(account, request);
  }

  std::string check_after(std::string_view damage, std::string_view repair) {
    change_database(&sql::Connection::execute, damage, sql::Row());
    const auto result = sim::check_accounts(*database);
    change_database(&sql::Connection::execute, repair, sql::Row());
    return result ? "" : result.error().message;
  }
};

TEST_F(AccountTest, EntriesAreLimitedByTheCreditedAmount) {
  const PublicKey account = create_payer(1);
  const std::string value(8 * kKiB, 'x');
  int stored_count = 0;
  while (stored_count < 250 && put_entry(account, stored_count, value)) ++stored_count;
  EXPECT_EQ(stored_count, 126);
  EXPECT_THAT(put_entry(account, stored_count, value), fails_with(ErrorCode::kInsufficientFunds));
  EXPECT_THAT(put_entry(account, 0, value), succeeds());
  ASSERT_THAT(deposit(account, 500, "five chunks"), succeeds());
  EXPECT_THAT(put_entry(account, stored_count, value), succeeds());
}

TEST_F(AccountTest, DepositCountsOncePerReference) {
  EXPECT_TRUE(deposit(payer, 5, "Überweisung '1'").value().is_new());
  const auto repeated = deposit(payer, 5, " Überweisung '1' ").value();
  EXPECT_FALSE(repeated.is_new());
  EXPECT_EQ(repeated.balance(), kBalance + 5);
  EXPECT_THAT(deposit(payer, 6, "Überweisung '1'"), fails_with(ErrorCode::kAlreadyExists));
  EXPECT_THAT(deposit(create_payer(0), 5, "Überweisung '1'"),
              fails_with(ErrorCode::kAlreadyExists));
}

TEST_F(AccountTest, RefusesInvalidDeposit) {
  EXPECT_THAT(deposit(world.generate_key_pair().public_key, 5, "a"),
              fails_with(ErrorCode::kNotFound));
  for (const int64_t amount : {int64_t{0}, int64_t{-5}, std::numeric_limits<int64_t>::max()}) {
    EXPECT_THAT(deposit(payer, amount, "a"), fails_with(ErrorCode::kInvalidArgument));
  }
  for (const std::string& reference :
       {std::string(), std::string("a\0b", 3), std::string(201, 'a')}) {
    EXPECT_THAT(deposit(payer, 5, reference), fails_with(ErrorCode::kInvalidArgument));
  }
  EXPECT_EQ(get_totals().deposits(), kBalance);
}

TEST_F(AccountTest, ReversalOfSpentDepositLeavesDebt) {
  ASSERT_THAT(call(payer, make_batch(2)), succeeds());
  wire::ReverseDepositRequest request;
  request.set_reference(payer.to_hex());
  EXPECT_EQ(call(administrator, request).value().balance(), -600);
  EXPECT_FALSE(call(administrator, request).value().is_new());
  EXPECT_THAT(deposit(payer, kBalance, payer.to_hex()), fails_with(ErrorCode::kAlreadyExists));
  EXPECT_THAT(call(payer, make_batch(1)), fails_with(ErrorCode::kInsufficientFunds));
  EXPECT_EQ(get_balance(payer), -600);
  request.set_reference("unknown");
  EXPECT_THAT(call(administrator, request), fails_with(ErrorCode::kNotFound));
}

TEST_F(AccountTest, AdministrativeRequestsNeedAdministratorKey) {
  sim::Process process(world, caller_host, payer, std::nullopt);
  for (MethodId method = kFirstAdminMethod; method <= Rpc<wire::PublishNetworkRequest>::kMethod;
       ++method) {
    EXPECT_THAT(world.run_task(
                    process.transport.call({sim::get_endpoint(ledger_host), {}}, method, {}, {})),
                fails_with(ErrorCode::kPermissionDenied));
  }
}

TEST_F(AccountTest, CallerReadsOnlyOwnAccount) {
  ASSERT_THAT(put_entry(payer, 1, "value"), succeeds());
  const PublicKey unknown_peer = create_payer(0);
  EXPECT_EQ(call(unknown_peer, wire::ListHistoryRequest()).value().entries_size(), 0);
  EXPECT_EQ(call(unknown_peer, wire::ListEntriesRequest()).value().entries_size(), 0);
}

TEST_F(AccountTest, EntryKeepsFirstValue) {
  EXPECT_EQ(put_entry(payer, 1, "first").value().value(), "first");
  EXPECT_EQ(put_entry(payer, 1, "second").value().value(), "first");
  EXPECT_THAT(put_entry(payer, 2, std::string(8193, 'x')), fails_with(ErrorCode::kInvalidArgument));
  EXPECT_THAT(put_entry(create_payer(0), 1, "value"), fails_with(ErrorCode::kInsufficientFunds));
}

TEST_F(AccountTest, ListsLargestEntriesInPages) {
  for (int key_byte = 0; key_byte < 200; key_byte += 2) {
    ASSERT_THAT(put_entry(payer, key_byte, std::string(8192, 'x')), succeeds());
  }
  wire::ListEntriesRequest request;
  int entry_count = 0;
  for (auto page = call(payer, request).value(); !page.entries().empty();
       page = call(payer, request).value()) {
    entry_count += page.entries_size();
    request.set_after_key(page.entries().rbegin()->key());
  }
  EXPECT_EQ(entry_count, 100);
}

TEST_F(AccountTest, CheckFindsEachKindOfDamage) {
  ASSERT_THAT(call(payer, make_batch(1)), succeeds());
  EXPECT_THAT(check_after("UPDATE accounts SET balance = balance + 1",
                          "UPDATE accounts SET balance = balance - 1"),
              testing::AllOf(HasSubstr("deposits are"), HasSubstr("balance of account")));
  EXPECT_THAT(check_after("UPDATE payments SET price = 301", "UPDATE payments SET price = 300"),
              HasSubstr("payment entry 2 is 300, expected 301"));
  EXPECT_THAT(
      check_after("UPDATE books SET payment_count = 2", "UPDATE books SET payment_count = 1"),
      HasSubstr("count of payments is 2, expected 1"));
  EXPECT_THAT(check_after("INSERT INTO payouts VALUES ('p', 2, 7)", "DELETE FROM payouts"),
              testing::AllOf(HasSubstr("total of payout p"), HasSubstr("count of payouts")));
}

TEST_F(AccountTest, RefusesDatabaseOfAnotherNetworkOrVersion) {
  const auto verify = [&](const NetworkId& id) {
    return database->run_transaction(sql::Access::kRead, [&](sql::Connection& connection) {
      return accounting::verify_database(connection, id);
    });
  };
  EXPECT_THAT(verify({}), fails_with(ErrorCode::kInvalidDataDirectory));
  change_database(&sql::Connection::execute, "UPDATE books SET format_version = 9", sql::Row());
  EXPECT_THAT(verify(world.get_config().id), fails_with(ErrorCode::kUnsupportedVersion));
  EXPECT_THAT(open_ledger_database(sql::create_test_database(), {}, CreateDatabase::kNo),
              fails_with(ErrorCode::kNotInitialized));
}

TEST_F(AccountTest, ReferenceCountsOnceInAnySpelling) {
  ASSERT_TRUE(deposit(payer, 5, "Überweisung-1042").value().is_new());
  for (const char* spelling : {"Überweisung-1042\u00a0", "üBERWEISUNG-1042",
                               "Überweisung\u20131042", "U\u0308berweisung - 10\u200b42."}) {
    EXPECT_FALSE(deposit(payer, 5, spelling).value().is_new()) << spelling;
  }
  ASSERT_TRUE(deposit(payer, 5, "000731").value().is_new());
  EXPECT_FALSE(deposit(payer, 5, "731").value().is_new());
  EXPECT_EQ(get_balance(payer), kBalance + 10);
}

TEST_F(AccountTest, ReversalFreesReferenceForCorrectedDeposit) {
  const PublicKey intended = create_payer(0);
  wire::ReverseDepositRequest request;
  request.set_reference(payer.to_hex());
  ASSERT_THAT(call(administrator, request), succeeds());
  EXPECT_THAT(deposit(intended, kBalance, payer.to_hex()), succeeds());

  // Repeating the three commands, as after a restore, changes nothing.
  EXPECT_THAT(deposit(payer, kBalance, payer.to_hex()), fails_with(ErrorCode::kAlreadyExists));
  EXPECT_THAT(call(administrator, request), fails_with(ErrorCode::kInvalidArgument));
  EXPECT_THAT(deposit(intended, kBalance, payer.to_hex()), succeeds());
  EXPECT_EQ(get_balance(intended), kBalance);
  EXPECT_EQ(get_balance(payer), 0);
}

TEST_F(AccountTest, RepeatedUndoOfReversalCreditsNothing) {
  wire::ReverseDepositRequest reversal;
  reversal.set_reference(payer.to_hex());
  wire::DepositRequest undo;
  undo.set_account(AccountId{payer}.to_text());
  undo.set_amount(kBalance);
  undo.set_reference(payer.to_hex());
  undo.set_undoes_reversal(true);
  for (const uint32_t number : {0, 2}) {
    reversal.set_number(number);
    undo.set_undone_number(number);
    EXPECT_EQ(call(administrator, reversal).value().balance(), 0);
    EXPECT_TRUE(call(administrator, undo).value().is_new());
    EXPECT_EQ(call(administrator, undo).value().balance(), kBalance);
  }
  reversal.set_number(3);
  ASSERT_THAT(call(administrator, reversal), succeeds());
  for (const uint32_t number : {0, 1, 2, 4}) {
    undo.set_undone_number(number);
    EXPECT_FALSE(call(administrator, undo)) << number;
  }
  EXPECT_EQ(get_balance(payer), 0);
}

TEST_F(AccountTest, RepeatedReversalSparesCorrectedDeposit) {
  serve_without_nodes(copy_database(*database));
  ASSERT_THAT(deposit(payer, 50, "bank-1"), succeeds());
  wire::ReverseDepositRequest request;
  request.set_reference("bank-1");
  EXPECT_THAT(call(administrator, request), fails_with(ErrorCode::kInvalidArgument));
  request.set_account(AccountId{payer}.to_text());
  request.set_amount(500);
  EXPECT_THAT(call(administrator, request), fails_with(ErrorCode::kNotFound));
  EXPECT_EQ(get_balance(payer), kBalance + 50);
  request.set_amount(50);
  EXPECT_EQ(call(administrator, request).value().balance(), kBalance);
}

TEST_F(AccountTest, ReversedDepositEarnsNoEntryQuota) {
  wire::ReverseDepositRequest request;
  request.set_reference(payer.to_hex());
  ASSERT_THAT(call(administrator, request), succeeds());
  EXPECT_THAT(put_entry(payer, 1, "value"), fails_with(ErrorCode::kInsufficientFunds));
}

TEST_F(AccountTest, TransferCountsOnceAndCannotOverdraw) {
  const PublicKey recipient = create_payer(0);
  wire::TransferRequest request;
  request.set_source_account(AccountId{payer}.to_text());
  request.set_destination_account(format_payment_code({recipient}));
  request.set_amount(kBalance + 1);
  request.set_reference("gift");
  EXPECT_THAT(call(administrator, request), fails_with(ErrorCode::kInsufficientFunds));
  request.set_amount(kBalance);
  EXPECT_TRUE(call(administrator, request).value().is_new());
  EXPECT_FALSE(call(administrator, request).value().is_new());
  request.set_amount(1);
  EXPECT_THAT(call(administrator, request), fails_with(ErrorCode::kAlreadyExists));
  EXPECT_EQ(get_balance(recipient), kBalance);
}

}  // namespace
}  // namespace larkspur::ledger
