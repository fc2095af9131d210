#include "ledger/accounting/spent_earnings.hpp"

#include <algorithm>
#include <set>

#include "ledger/accounting/references.hpp"

namespace larkspur::accounting {
namespace {

Result<> set_unpaid_earnings(Connection& connection, std::string_view account, int64_t amount) {
  return connection.execute(
      "UPDATE accounts SET spent_earnings = spent_earnings + unpaid_earnings - $1, "
      "unpaid_earnings = $1 WHERE account = $2",
      {amount, account});
}

Result<int64_t> replay_unpaid_earnings(Connection& connection, const std::string& account) {
  constexpr std::string_view kQuery = R"(
    SELECT id, kind, amount, reference FROM journal WHERE credit_account = $1
    UNION ALL SELECT id, kind, -amount, reference FROM journal WHERE debit_account = $1
    ORDER BY 1)";
  int64_t balance = 0;
  int64_t earnings = 0;
  bool is_order_known = true;
  std::set<std::string> reversed_keys;
  const auto apply_entry = [&](const sql::Row& row) {
    const std::string& kind = row[1].get_text();
    const auto compute_key = [&] { return compute_reference_key(row[3].get_text()); };
    if (kind == "reversal") reversed_keys.insert(compute_key());
    // The deposits after a recovered payment may be repeated ones that preceded it.
    if (kind == "payment") is_order_known = row[3].get_text() != "recovered";
    if (is_order_known &&
        (kind == "transfer" || (kind == "deposit" && !reversed_keys.contains(compute_key())))) {
      earnings = std::min(earnings, balance);
    }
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

Result<PaymentSums> sum_payments_since_backup(Connection& connection, std::string_view account) {
  ASSIGN_OR_RETURN(
      const auto backup,
      connection.find_row("SELECT backup_journal_id FROM books WHERE restore_state <> 'none'"));
  if (!backup) return PaymentSums{};
  // Only recovered payments have refunds.
  constexpr std::string_view kQuery = R"(
    SELECT CAST(SUM(amount) AS BIGINT),
           CAST(SUM(CASE WHEN reference = 'recovered' THEN amount ELSE 0 END) AS BIGINT)
    FROM (SELECT amount, reference FROM journal
          WHERE debit_account = $1 AND id > $2 AND kind = 'payment'
          UNION ALL SELECT -amount, 'recovered' FROM journal
          WHERE credit_account = $1 AND id > $2 AND kind = 'refund') AS postings)";
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows(kQuery, {account, backup->front()}));
  return PaymentSums{{rows.at(0)[0].get_integer()}, {rows.at(0)[1].get_integer()}};
}

Result<> deduct_spent_earnings(Connection& connection, std::string_view account) {
  ASSIGN_OR_RETURN(const Account state, get_account(connection, account));
  if (state.unpaid_earnings <= std::max(state.balance, Amount{})) return {};
  ASSIGN_OR_RETURN(const auto payments, sum_payments_since_backup(connection, account));
  return set_unpaid_earnings(
      connection, account,
      std::clamp(state.balance + payments.recovered, Amount{}, state.unpaid_earnings).value);
}

Result<> deduct_all_spent_earnings(Connection& connection) {
  // They are negative if an imported payout covers earnings that were deducted meanwhile.
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(
          "SELECT account, balance, unpaid_earnings FROM accounts "
          "WHERE unpaid_earnings < 0 OR (unpaid_earnings > 0 AND unpaid_earnings > balance)"));
  for (const sql::Row& row : rows) {
    const int64_t amount = std::min(row[1].get_integer(), row[2].get_integer());
    RETURN_IF_ERROR(
        set_unpaid_earnings(connection, row[0].get_text(), std::max<int64_t>(amount, 0)));
  }
  return {};
}

Result<> migrate_spent_earnings(Connection& connection) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows("SELECT account FROM accounts WHERE unpaid_earnings > 0"));
  for (const sql::Row& row : rows) {
    ASSIGN_OR_RETURN(const int64_t earnings, replay_unpaid_earnings(connection, row[0].get_text()));
    RETURN_IF_ERROR(set_unpaid_earnings(connection, row[0].get_text(), earnings));
  }
  return {};
}

}  // namespace larkspur::accounting
