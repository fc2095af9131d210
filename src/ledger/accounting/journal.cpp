#include "ledger/accounting/journal.hpp"

#include <array>
#include <map>
#include <utility>

namespace larkspur::accounting {
namespace {

Result<> update_balances(Connection& connection, std::span<const Transfer> transfers) {
  std::map<std::string_view, Account> changes;
  for (const Transfer& transfer : transfers) {
    Account& debited = changes[transfer.debit_account];
    Account& credited = changes[transfer.credit_account];
    debited.balance -= transfer.amount;
    credited.balance += transfer.amount;
    if (transfer.kind == TransferKind::kEarnings) credited.unpaid_earnings += transfer.amount;
    if (transfer.kind == TransferKind::kPayout) debited.unpaid_earnings -= transfer.amount;
  }
  std::vector<sql::Row> rows;
  rows.reserve(changes.size());
  for (const auto& [name, change] : changes) {
    rows.push_back({name, change.balance.value, change.unpaid_earnings.value});
  }
  return connection.insert_rows(
      "INSERT INTO accounts (account, balance, unpaid_earnings) VALUES {} "
      "ON CONFLICT (account) DO UPDATE SET balance = accounts.balance + excluded.balance, "
      "unpaid_earnings = accounts.unpaid_earnings + excluded.unpaid_earnings",
      rows);
}

}  // namespace

std::string_view get_kind_name(TransferKind kind) {
  constexpr std::array kNames = {"deposit", "reversal", "payment", "earnings",
                                 "payout",  "transfer", "refund"};
  return kNames.at(std::to_underlying(kind));
}

Result<int64_t> post_transfers(Connection& connection, std::span<const Transfer> transfers) {
  int64_t chunk_count = 0;
  for (const Transfer& transfer : transfers) chunk_count += transfer.chunk_count;
  ASSIGN_OR_RETURN(const int64_t last_id,
                   connection.query_integer("UPDATE books "
                                            "SET last_journal_id = last_journal_id + $1, "
                                            "payment_count = payment_count + $2 "
                                            "RETURNING last_journal_id",
                                            {transfers.size(), chunk_count}));
  const int64_t first_id = last_id - std::ssize(transfers) + 1;
  std::vector<sql::Row> rows;
  for (const Transfer& transfer : transfers) {
    rows.push_back({first_id + std::ssize(rows), transfer.unix_time_s, get_kind_name(transfer.kind),
                    transfer.debit_account, transfer.credit_account, transfer.amount.value,
                    transfer.reference, transfer.chunk_count});
  }
  RETURN_IF_ERROR(connection.insert_rows("INSERT INTO journal VALUES {}", rows));
  RETURN_IF_ERROR(update_balances(connection, transfers));
  return first_id;
}

Result<PostedEntry> post_payment(Connection& connection, const Transfer& payment) {
  // The limit is the number of one account's uploads that can each keep an entry.
  constexpr std::string_view kStatement = R"(
    UPDATE journal SET amount = amount + $3, chunk_count = chunk_count + $4 WHERE id = (
      SELECT MAX(id) FROM (
        SELECT id, unix_time_s, kind, reference FROM journal
        WHERE substr(debit_account, 1, 8) = substr($1, 1, 8) AND debit_account || '' = $1
        ORDER BY id DESC LIMIT 16) AS recent
      WHERE kind = 'payment' AND reference = $2 AND unix_time_s BETWEEN $5 AND $6
        AND id > (SELECT backup_journal_id FROM books)
        AND NOT EXISTS (SELECT 1 FROM journal WHERE id > recent.id AND kind || '' <> 'payment'
          AND substr(debit_account, 1, 8) = substr($1, 1, 8) AND debit_account || '' = $1)
        AND NOT EXISTS (SELECT 1 FROM journal WHERE id > recent.id AND kind <> 'payment'
          AND credit_account = $1))
    RETURNING id, unix_time_s)";
  // Each time zone's day starts on a quarter of an hour, and an entry must not span two days.
  constexpr int64_t kQuarterHourS = 900;
  const int64_t period_start = payment.unix_time_s - std::min(payment.unix_time_s % kPaymentPeriodS,
                                                              payment.unix_time_s % kQuarterHourS);
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row(
                       kStatement, {payment.debit_account, payment.reference, payment.amount.value,
                                    payment.chunk_count, period_start, payment.unix_time_s}));
  if (!row) {
    ASSIGN_OR_RETURN(const int64_t id, post_transfers(connection, {&payment, 1}));
    return PostedEntry{id, payment.unix_time_s};
  }
  RETURN_IF_ERROR(connection.execute("UPDATE books SET payment_count = payment_count + $1",
                                     {payment.chunk_count}));
  RETURN_IF_ERROR(update_balances(connection, {&payment, 1}));
  return PostedEntry{(*row)[0].get_integer(), (*row)[1].get_integer()};
}

Result<wire::ListHistoryResponse> list_history(Connection& connection, std::string_view name,
                                               const wire::ListHistoryRequest& request) {
  constexpr std::string_view kQuery = R"(
    SELECT * FROM (SELECT id, unix_time_s, kind, -amount, reference, chunk_count FROM journal
                   WHERE substr(debit_account, 1, 8) = substr($1, 1, 8)
                     AND debit_account || '' = $1 AND id > $2 ORDER BY id LIMIT $3) AS debits
    UNION ALL
    SELECT * FROM (SELECT id, unix_time_s, kind, amount, reference, chunk_count FROM journal
                   WHERE credit_account = $1 AND kind <> 'payment'
                     AND id > $2 ORDER BY id LIMIT $3) AS credits
    ORDER BY 1 LIMIT $3)";
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows(kQuery, {name, request.after_id(), kPageSize}));
  wire::ListHistoryResponse response;
  for (const sql::Row& row : rows) {
    wire::HistoryEntry& entry = *response.add_entries();
    entry.set_id(row[0].get_integer());
    entry.set_unix_time_s(row[1].get_integer());
    entry.set_kind(row[2].get_text());
    entry.set_amount(row[3].get_integer());
    entry.set_reference(row[4].get_text());
    entry.set_chunk_count(row[5].get_integer());
  }
  return response;
}

}  // namespace larkspur::accounting
