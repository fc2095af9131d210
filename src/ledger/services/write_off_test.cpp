#include "ledger/accounting/payments.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

// The database and the log are lost, and the payer has kBalance in the restored backup.
class WriteOffTest : public LedgerTest {
 protected:
  WriteOffTest() { serve_without_nodes(copy_database(*database)); }

  void recover_payment(int64_t price) {
    const accounting::Payment payment{
        world.get_random().generate_id<ChunkAddress>(), {price}, {payer}};
    change_database(accounting::recover_payments, std::vector{payment});
  }

  void transfer_amount(int64_t amount) {
    wire::TransferRequest request;
    request.set_source_account(AccountId{payer}.to_text());
    request.set_destination_account(AccountId{nodes[0].key_pair.public_key}.to_text());
    request.set_amount(amount);
    request.set_reference("gift");
    ASSERT_THAT(call(administrator, request), succeeds());
  }

  void repeat_deposit(int64_t amount, const std::string& reference) {
    wire::DepositRequest request;
    request.set_account(AccountId{payer}.to_text());
    request.set_amount(amount);
    request.set_reference(reference);
    request.set_is_repeated(true);
    ASSERT_THAT(call(administrator, request), succeeds());
  }

  // Returns the number of overdrawn accounts.
  int64_t finish_restore() {
    return call(administrator, wire::FinishRestoreRequest()).value().overdrawn_account_count();
  }
};

TEST_F(WriteOffTest, LateProofTakesOnlyTheRemainingBalance) {
  finish_restore();
  transfer_amount(kBalance - 100);
  recover_payment(300);
  recover_payment(300);
  EXPECT_EQ(get_balance(payer), 0);
  EXPECT_EQ(get_totals().escrow(), 100);
}

TEST_F(WriteOffTest, EndOfRestoreWritesOffWhatWasSpentTwiceDuringIt) {
  transfer_amount(kBalance);
  recover_payment(300);
  EXPECT_EQ(finish_restore(), 0);
  EXPECT_EQ(get_balance(payer), 0);
}

TEST_F(WriteOffTest, MissingDepositStaysDebtAndIsReported) {
  recover_payment(kBalance + 300);
  EXPECT_EQ(finish_restore(), 1);
  recover_payment(200);
  EXPECT_EQ(deposit(payer, 500, "forgotten").value().balance(), 0);
}

TEST_F(WriteOffTest, ReversedDepositStaysDebt) {
  finish_restore();
  transfer_amount(1000);
  wire::ReverseDepositRequest reversal;
  reversal.set_reference(payer.to_hex());
  ASSERT_THAT(call(administrator, reversal), succeeds());
  recover_payment(300);
  EXPECT_EQ(get_balance(payer), -1300);
}

TEST_F(WriteOffTest, CorrectedDepositDoesNotPreventWriteOff) {
  finish_restore();
  ASSERT_THAT(deposit(payer, 5000, "mistyped"), succeeds());
  wire::ReverseDepositRequest reversal;
  reversal.set_reference("mistyped");
  ASSERT_THAT(call(administrator, reversal), succeeds());
  transfer_amount(kBalance);
  recover_payment(300);
  EXPECT_EQ(get_balance(payer), 0);
}

TEST_F(WriteOffTest, LateRepeatedDepositRepaysWriteOff) {
  // A deposit of 300 and its payment are lost, so nothing is spent twice.
  finish_restore();
  transfer_amount(kBalance);
  recover_payment(300);
  repeat_deposit(100, "forgotten");
  EXPECT_EQ(get_balance(payer), 0);
  for (int count = 0; count < 2; ++count) repeat_deposit(250, "also forgotten");
  EXPECT_EQ(get_balance(payer), 50);
  EXPECT_EQ(get_totals().escrow(), 300);
  recover_payment(80);
  EXPECT_EQ(get_balance(payer), 0);
}

TEST_F(WriteOffTest, LateRepeatedDepositFirstCoversTheDebt) {
  finish_restore();
  transfer_amount(100);
  recover_payment(kBalance + 300);
  EXPECT_EQ(get_balance(payer), -300);
  repeat_deposit(300, "forgotten");
  EXPECT_EQ(get_balance(payer), 0);
}

}  // namespace
}  // namespace larkspur::ledger
