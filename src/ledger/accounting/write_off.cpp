#include "ledger/accounting/write_off.hpp"

#include <spdlog/spdlog.h>

#include "ledger/accounting/restore.hpp"

namespace larkspur::accounting {
namespace {

// Returns, since the restored backup: the recovered payments, the other spending, the reversals and
// the write-offs.
constexpr std::string_view kTotalsQuery = R"(
  SELECT CAST(SUM(amount) FILTER (WHERE is_recovered) AS BIGINT),
         CAST(SUM(amount) FILTER (WHERE NOT is_recovered AND kind <> 'reversal') AS BIGINT),
         CAST(SUM(amount) FILTER (WHERE kind = 'reversal') AS BIGINT),
         (SELECT CAST(SUM(amount) AS BIGINT) FROM journal
          WHERE credit_account = $1 AND id > (SELECT backup_journal_id FROM books)
            AND kind <> 'payment' AND kind = 'refund' AND reference = 'write-off')
  FROM (SELECT amount, kind, kind = 'payment' AND reference = 'recovered' AS is_recovered
        FROM journal WHERE debit_account || '' = $1 AND id > (SELECT backup_journal_id FROM books)
          AND substr(debit_account, 1, 8) = substr($1, 1, 8)
          AND NOT EXISTS (SELECT 1 FROM recovered_entries WHERE journal_id = id)) AS debits)";

}  // namespace

Result<> write_off_overdraft(Connection& connection, const std::string& account,
                             int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const Account stored, get_account(connection, account));
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (stored.balance >= Amount{} || state != RestoreState::kNone) return {};
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows(kTotalsQuery, {account}));
  const auto get_total = [&](size_t index) { return Amount{rows.at(0)[index].get_integer()}; };
  const Amount twice_spent = std::min(get_total(0), get_total(1)) - get_total(3);
  const Amount amount = std::min(twice_spent, Amount{} - stored.balance - get_total(2));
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
