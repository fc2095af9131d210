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

sql::Row make_entry_row(int64_t id, const Transfer& transfer) {
  return {id,
          transfer.unix_time_s,
          get_kind_name(transfer.kind),
          transfer.debit_account,
          transfer.credit_account,
          transfer.amount.value,
          transfer.reference,
          transfer.chunk_count};
}

// Returns for each of `payments` the id of the entry to which it can be added, or 0.
Result<std::vector<int64_t>> find_open_entries(Connection& connection,
                                               std::span<const Transfer> payments) {
  // The limit is the number of one account's uploads that can each keep an entry.
  constexpr std::string_view kQuery = R"(
    SELECT column1, (
      SELECT id FROM (
        SELECT id, unix_time_s, kind, reference FROM journal
        WHERE substr(debit_account, 1, 8) = substr(column2, 1, 8) AND debit_account || '' = column2
        ORDER BY id DESC LIMIT 16) AS recent
      WHERE kind = 'payment' AND reference = column3 AND unix_time_s BETWEEN column4 AND column5
        AND id > (SELECT backup_journal_id FROM books)
        AND NOT EXISTS (SELECT 1 FROM journal WHERE id > recent.id AND kind || '' <> 'payment'
          AND substr(debit_account, 1, 8) = substr(column2, 1, 8) AND debit_account || '' = column2)
        AND NOT EXISTS (SELECT 1 FROM journal WHERE id > recent.id AND kind <> 'payment'
          AND credit_account = column2)
      LIMIT 1)
    FROM (VALUES {}) AS payment)";
  // Each time zone's day starts on a quarter of an hour, and an entry must not span two days.
  constexpr int64_t kQuarterHourS = 900;
  std::vector<sql::Row> parameters;
  for (const Transfer& payment : payments) {
    const int64_t time_s = payment.unix_time_s;
    parameters.push_back({parameters.size(), payment.debit_account, payment.reference,
                          time_s - std::min(time_s % kPaymentPeriodS, time_s % kQuarterHourS),
                          time_s});
  }
  ASSIGN_OR_RETURN(const auto rows, connection.query_by_rows(kQuery, parameters));
  std::vector<int64_t> ids(payments.size());
  for (const sql::Row& row : rows) ids.at(row[0].get_integer()) = row[1].get_integer();
  return ids;
}

// Adds each of `payments` to the entry at its index in `ids`. Returns the entries' times by id.
Result<std::map<int64_t, int64_t>> extend_entries(Connection& connection,
                                                  std::span<const Transfer> payments,
                                                  std::span<const int64_t> ids) {
  // Each row conflicts. Unlike a join, this leaves the query planner no choice.
  constexpr std::string_view kStatement = R"(
    INSERT INTO journal VALUES {} ON CONFLICT (id) DO UPDATE
    SET amount = journal.amount + excluded.amount,
        chunk_count = journal.chunk_count + excluded.chunk_count
    RETURNING id, unix_time_s)";
  std::map<int64_t, int64_t> times;
  if (payments.empty()) return times;
  std::vector<sql::Row> parameters;
  int64_t chunk_count = 0;
  for (const Transfer& payment : payments) {
    parameters.push_back(make_entry_row(ids[parameters.size()], payment));
    chunk_count += payment.chunk_count;
  }
  ASSIGN_OR_RETURN(const auto rows, connection.query_by_rows(kStatement, parameters));
  for (const sql::Row& row : rows) times[row[0].get_integer()] = row[1].get_integer();
  RETURN_IF_ERROR(
      connection.execute("UPDATE books SET payment_count = payment_count + $1", {chunk_count}));
  RETURN_IF_ERROR(update_balances(connection, payments));
  return times;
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
  for (const Transfer& transfer : transfers)
    rows.push_back(make_entry_row(first_id + std::ssize(rows), transfer));
  RETURN_IF_ERROR(connection.insert_rows("INSERT INTO journal VALUES {}", rows));
  RETURN_IF_ERROR(update_balances(connection, transfers));
  return first_id;
}

Result<std::vector<PostedEntry>> post_payments(Connection& connection,
                                               std::span<const Transfer> payments) {
  ASSIGN_OR_RETURN(const auto ids, find_open_entries(connection, payments));
  std::vector<Transfer> new_entries;
  std::vector<Transfer> additions;
  std::vector<int64_t> open_ids;
  for (size_t index = 0; index < payments.size(); ++index) {
    (ids[index] == 0 ? new_entries : additions).push_back(payments[index]);
    if (ids[index] != 0) open_ids.push_back(ids[index]);
  }
  ASSIGN_OR_RETURN(const auto times, extend_entries(connection, additions, open_ids));
  int64_t next_id = 0;
  if (!new_entries.empty()) {
    ASSIGN_OR_RETURN(next_id, post_transfers(connection, new_entries));
  }
  std::vector<PostedEntry> entries;
  entries.reserve(payments.size());
  for (const int64_t id : ids) {
    entries.push_back(id == 0 ? PostedEntry{next_id++, payments[entries.size()].unix_time_s}
                              : PostedEntry{id, times.at(id)});
  }
  return entries;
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
