#include "ledger/accounting/paged_check.hpp"

#include "ledger/accounting/epochs.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

class PagedCheckTest : public LedgerTest {
 protected:
  PagedCheckTest() {
    for (int index = 0; index < 12; ++index) EXPECT_THAT(call(payer, make_batch(4)), succeeds());
    change_database(accounting::add_epoch_weights, std::vector{nodes[0].id, nodes[1].id},
                    Amount{1});
    change_database(accounting::close_epoch_if_due, 0s,
                    to_unix_seconds(ledger_host.loop.get_unix_time()));
    wire::RecordPayoutRequest request;
    request.set_reference("january");
    EXPECT_GT(call(administrator, request).value().payout().total_amount(), 0);
  }

  static wire::CheckBooksResponse check_in_pages(Database& target,
                                                 const std::function<void()>& after_page) {
    wire::CheckBooksRequest request;
    while (true) {
      wire::CheckBooksResponse response;
      const auto check = [&](sql::Connection& connection) -> Result<> {
        ASSIGN_OR_RETURN(response, accounting::check_page(connection, request, 4));
        return {};
      };
      EXPECT_THAT(target.run_transaction(sql::Access::kRead, check), succeeds());
      if (!response.has_cursor()) return response;
      *request.mutable_cursor() = response.cursor();
      after_page();
    }
  }
};

TEST_F(PagedCheckTest, ChecksStateOfFirstPageWhilePaymentsContinue) {
  const auto response =
      check_in_pages(*database, [&] { EXPECT_THAT(call(payer, make_batch(4)), succeeds()); });
  EXPECT_THAT(response.problems(), testing::IsEmpty());
  EXPECT_EQ(response.totals().payment_count(), 48);
  EXPECT_GT(get_totals().payment_count(), 80);
}

TEST_F(PagedCheckTest, ChecksStateOfFirstPageWhileAnEntryGrows) {
  const auto pay_batch = [&] {
    wire::PayRequest request = make_batch(4);
    request.set_batch_id(std::string(32, 'a'));
    EXPECT_THAT(call(payer, request), succeeds());
  };
  world.run_for(10min);
  pay_batch();
  const auto response = check_in_pages(*database, pay_batch);
  EXPECT_THAT(response.problems(), testing::IsEmpty());
  // The sorting check, which follows a wrong sum, would return the current totals.
  EXPECT_EQ(response.totals().payment_count(), 52);
  EXPECT_GT(query_integer("SELECT MAX(chunk_count) FROM journal"), 4);
}

TEST_F(PagedCheckTest, FindsWrongOpenEntryWhileAnotherGrows) {
  const auto pay_batch = [&] {
    wire::PayRequest request = make_batch(4);
    request.set_batch_id(std::string(32, 'a'));
    EXPECT_THAT(call(payer, request), succeeds());
  };
  pay_batch();
  change_database(&sql::Connection::execute,
                  "UPDATE payments SET price = price + 1 WHERE journal_id = 2", sql::Row());
  EXPECT_FALSE(check_in_pages(*database, pay_batch).problems().empty());
  change_database(&sql::Connection::execute,
                  "UPDATE payments SET price = price - 1 WHERE journal_id = 2", sql::Row());
  EXPECT_GT(query_integer("SELECT MAX(chunk_count) FROM journal"), 4);
}

TEST_F(PagedCheckTest, FindsWrongEntryThatGrows) {
  const auto pay_batch = [&] {
    wire::PayRequest request = make_batch(4);
    request.set_batch_id(std::string(32, 'a'));
    EXPECT_THAT(call(payer, request), succeeds());
  };
  const auto add_to_price = [&](const sql::Value& address, int64_t amount) {
    change_database(&sql::Connection::execute,
                    "UPDATE payments SET price = price + $1 WHERE address = $2",
                    sql::Row{amount, address});
  };
  wire::PayRequest first = make_batch(4);
  first.set_batch_id(std::string(32, 'a'));
  ASSERT_THAT(call(payer, first), succeeds());
  const sql::Value address = sql::Blob{first.chunks(0).address()};
  add_to_price(address, 1);
  const bool has_problem = !check_in_pages(*database, pay_batch).problems().empty();
  ASSERT_FALSE(check_in_pages(*database, [] {}).problems().empty()) << "the next run finds it";
  add_to_price(address, -1);
  EXPECT_TRUE(has_problem);
}

TEST_F(PagedCheckTest, FindsBalanceThatBecomesWrongAfterFirstPage) {
  const auto copy = snapshot_database(*database);
  const auto raise_balances = [&] {
    EXPECT_THAT(copy->run_transaction(sql::Access::kWrite,
                                      [](sql::Connection& connection) {
                                        return connection.execute(
                                            "UPDATE accounts SET balance = balance + 1");
                                      }),
                succeeds());
  };
  EXPECT_FALSE(check_in_pages(*copy, raise_balances).problems().empty());
}

TEST_F(PagedCheckTest, PagesBeforeRestoreDoNotVouchForRestoredCopy) {
  const auto served = snapshot_database(*database);
  auto backup = copy_database(*database);
  ASSERT_THAT(backup->run_transaction(sql::Access::kWrite,
                                      [](sql::Connection& connection) {
                                        return connection.execute(
                                            "UPDATE journal SET amount = 1 WHERE id = 1");
                                      }),
              succeeds());
  const auto restore_once = [&] {
    if (backup) overwrite_database(*served, *std::exchange(backup, nullptr));
  };
  EXPECT_FALSE(check_in_pages(*served, restore_once).problems().empty());
}

TEST_F(PagedCheckTest, FindsViolationOfEachRule) {
  const auto with_open_entries = snapshot_database(*database);
  world.run_for(10min);
  ASSERT_THAT(call(payer, make_batch(4)), succeeds());
  for (const char* statement : {
           "UPDATE accounts SET balance = balance + 1 WHERE account = 'system:escrow'",
           "UPDATE accounts SET spent_earnings = 1 WHERE account = 'system:escrow'",
           "UPDATE payments SET price = price + 5 - 2 * journal_id WHERE journal_id IN (2, 3)",
           "UPDATE payments SET journal_id = 3 WHERE journal_id = 2",
           "DELETE FROM payments WHERE journal_id = 2",
           "INSERT INTO payments SELECT node_id, 0, 1000000, 0 FROM nodes",
           "UPDATE journal SET chunk_count = 5 WHERE id = 2",
           "UPDATE journal SET id = 4000000000000000000 WHERE id = 2",
           "DELETE FROM journal WHERE id = 1",
           "UPDATE books SET last_journal_id = last_journal_id + 1",
           "UPDATE earnings SET earned_amount = earned_amount + 1",
           "UPDATE payouts SET total_amount = total_amount + 1",
       }) {
    for (const auto& source : {with_open_entries, database}) {
      const auto copy = snapshot_database(*source);
      ASSERT_THAT(copy->run_transaction(
                      sql::Access::kWrite,
                      [&](sql::Connection& connection) { return connection.execute(statement); }),
                  succeeds());
      EXPECT_FALSE(check_in_pages(*copy, [] {}).problems().empty()) << statement;
    }
  }
}

}  // namespace
}  // namespace larkspur::ledger
