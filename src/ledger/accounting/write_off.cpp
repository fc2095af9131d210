#include "ledger/accounting/write_off.hpp"

#include <spdlog/spdlog.h>

#include "ledger/accounting/restore.hpp"

namespace larkspur::accounting {
namespace {

// Returns, since the restored backup: the recovered payments, the other spending, the repaid
// write-offs and all write-offs.
constexpr std::string_view kTotalsQuery = R"(
  SELECT CAST(SUM(amount) FILTER (WHERE is_recovered) AS BIGINT),
         CAST(SUM(amount) FILTER (WHERE NOT is_recovered AND kind NOT IN ('reversal', 'refund'))
              AS BIGINT),
         CAST(SUM(amount) FILTER (WHERE kind = 'refund') AS BIGINT),
         (SELECT CAST(SUM(amount) AS BIGINT) FROM journal
          WHERE credit_account = $1 AND id > (SELECT backup_journal_id FROM books)
            AND kind <> 'payment' AND kind = 'refund' AND reference = 'write-off')
  FROM (SELECT amount, kind, kind = 'payment' AND reference = 'recovered' AS is_recovered
        FROM journal WHERE debit_account || '' = $1 AND id > (SELECT backup_journal_id FROM books)
          AND substr(debit_account, 1, 8) = substr($1, 1, 8)
          AND NOT EXISTS (SELECT 1 FROM recovered_entries WHERE journal_id = id)) AS debits)";

struct WriteOffTotals {
  Amount twice_spent_amount;
  Amount written_off_amount;
};

// Each history can spend only the account's real funds. Whatever exceeds those is a debt.
Result<WriteOffTotals> compute_totals(Connection& connection, const std::string& account,
                                      Amount balance) {
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (state != RestoreState::kNone) return WriteOffTotals();
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows(kTotalsQuery, {account}));
  const auto get_total = [&](size_t index) { return Amount{rows.at(0)[index].get_integer()}; };
  const Amount recovered = get_total(0);
  const Amount spent = get_total(1);
  const Amount written_off = get_total(3) - get_total(2);
  const Amount funds = balance + recovered + spent - written_off;
  return WriteOffTotals{
      std::max(std::min(recovered, funds) + std::min(spent, funds) - funds, Amount{}), written_off};
}

}  // namespace

Result<> repay_write_off(Connection& connection, const Transfer& credit) {
  const std::string& account = credit.credit_account;
  ASSIGN_OR_RETURN(const Account stored, get_account(connection, account));
  ASSIGN_OR_RETURN(const auto totals, compute_totals(connection, account, stored.balance));
  const Amount amount =
      std::min(totals.written_off_amount - totals.twice_spent_amount, credit.amount);
  if (amount <= Amount{}) return {};
  const Transfer repayment{
      credit.unix_time_s, TransferKind::kRefund, account, std::string(kEscrowAccount), amount,
      "write-off"};
  RETURN_IF_ERROR(post_transfers(connection, {&repayment, 1}));
  return {};
}

Result<> write_off_overdraft(Connection& connection, const std::string& account,
                             int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const Account stored, get_account(connection, account));
  if (stored.balance >= Amount{}) return {};
  ASSIGN_OR_RETURN(const auto totals, compute_totals(connection, account, stored.balance));
  const Amount amount = totals.twice_spent_amount - totals.written_off_amount;
  if (amount <= Amount{}) return {};
  spdlog::warn("the escrow pays {} units of lost payments, which account {} has spent again",
               amount.value, account);
  const Transfer refund{
      unix_time_s, TransferKind::kRefund, std::string(kEscrowAccount), account, amount,
      "write-off"};
  RETURN_IF_ERROR(post_transfers(connection, {&refund, 1}));
  return {};
}

Result<int64_t> write_off_overdrafts(Connection& connection, int64_t unix_time_s) {
  const std::string query = fmt::format(
      "SELECT account FROM accounts WHERE balance < 0 AND {} ORDER BY 1", kUserAccountCondition);
  ASSIGN_OR_RETURN(auto rows, connection.query_rows(query));
  for (const sql::Row& row : rows)
    RETURN_IF_ERROR(write_off_overdraft(connection, row[0].get_text(), unix_time_s));
  ASSIGN_OR_RETURN(rows, connection.query_rows(query));
  return rows.size();
}

}  // namespace larkspur::accounting
