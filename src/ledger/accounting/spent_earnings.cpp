#include "ledger/accounting/spent_earnings.hpp"

#include <algorithm>

namespace larkspur::accounting {
namespace {

constexpr std::string_view kDeductStatement = R"(
  UPDATE accounts
  SET spent_earnings =
        spent_earnings + unpaid_earnings - CASE WHEN balance > 0 THEN balance ELSE 0 END,
      unpaid_earnings = CASE WHEN balance > 0 THEN balance ELSE 0 END
  WHERE unpaid_earnings > balance AND unpaid_earnings > 0
        AND (SELECT restore_state FROM books) = 'none')";

Result<int64_t> replay_unpaid_earnings(Connection& connection, const std::string& account) {
  constexpr std::string_view kQuery = R"(
    SELECT id, kind, amount, reference FROM journal WHERE credit_account = $1
    UNION ALL SELECT id, kind, -amount, reference FROM journal WHERE debit_account = $1
    ORDER BY 1)";
  int64_t balance = 0;
  int64_t earnings = 0;
  const auto apply_entry = [&](const sql::Row& row) {
    const std::string& kind = row[1].get_text();
    balance += row[2].get_integer();
    if (kind == "earnings" || kind == "payout") earnings += row[2].get_integer();
    if (kind == "transfer" || (kind == "payment" && row[3].get_text() != "recovered")) {
      earnings = std::min(earnings, balance);
    }
    earnings = std::max<int64_t>(earnings, 0);
    return Result<>();
  };
  RETURN_IF_ERROR(connection.for_each_row(kQuery, {account}, apply_entry));
  return earnings;
}

}  // namespace

Result<> deduct_spent_earnings(Connection& connection, std::string_view account) {
  return connection.execute(fmt::format("{} AND account = $1", kDeductStatement), {account});
}

Result<> deduct_all_spent_earnings(Connection& connection) {
  return connection.execute(kDeductStatement);
}

Result<> migrate_spent_earnings(Connection& connection) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows("SELECT account FROM accounts WHERE unpaid_earnings > 0"));
  for (const sql::Row& row : rows) {
    ASSIGN_OR_RETURN(const int64_t earnings, replay_unpaid_earnings(connection, row[0].get_text()));
    RETURN_IF_ERROR(connection.execute(
        "UPDATE accounts SET spent_earnings = unpaid_earnings - $1, unpaid_earnings = $1 "
        "WHERE account = $2",
        {earnings, row[0]}));
  }
  return {};
}

}  // namespace larkspur::accounting
