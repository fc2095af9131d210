#include "ledger/accounting/snapshot.hpp"

#include <array>

#include "common/rpc/rpc.hpp"
#include "ledger/accounting/change_replay.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/accounting/team_access.hpp"

namespace larkspur::accounting {
namespace {

bool is_payment_table(std::string_view name) {
  return name == "payments" || name == "payment_tags" || name == "unconfirmed_payments";
}

constexpr std::array kRebuildStatements = {
    R"(DELETE FROM payments
       WHERE NOT EXISTS (SELECT 1 FROM journal WHERE id = journal_id AND kind = 'payment'))",
    R"(DELETE FROM payment_tags
       WHERE NOT EXISTS (SELECT 1 FROM payments WHERE address = payment_tags.address))",
    R"(DELETE FROM unconfirmed_payments WHERE NOT EXISTS (
         SELECT 1 FROM payments WHERE address = unconfirmed_payments.address
           AND unconfirmed_payments.journal_id IN (journal_id, -1, -2)))",
    R"(DELETE FROM journal WHERE id IN (
         SELECT id FROM journal WHERE kind = 'payment' EXCEPT SELECT journal_id FROM payments))",
    R"(UPDATE journal SET amount = total, chunk_count = row_count
       FROM (SELECT journal_id, SUM(price) AS total, COUNT(*) AS row_count FROM payments
             GROUP BY journal_id) AS paid
       WHERE id = journal_id AND (amount <> total OR chunk_count <> row_count))",
    R"(INSERT INTO accounts (account, balance, unpaid_earnings)
       SELECT account, SUM(amount), 0 FROM (
         SELECT account, 0 AS amount FROM accounts
         UNION ALL SELECT credit_account, amount FROM journal
         UNION ALL SELECT debit_account, -amount FROM journal) AS postings
       GROUP BY account
       ON CONFLICT (account) DO UPDATE SET balance = excluded.balance)",
    R"(UPDATE books SET payment_count = (SELECT COUNT(*) FROM payments),
                        unused_journal_id_count = last_journal_id - (SELECT COUNT(*) FROM journal))",
};

// `entry` is a row of the journal.
std::optional<wire::Change> describe_transfer(const sql::Row& entry) {
  const std::string& kind = entry[2].get_text();
  const bool is_reversal = kind == "reversal";
  if (kind != "deposit" && kind != "transfer" && !is_reversal) return std::nullopt;
  wire::Change change;
  change.set_unix_time_s(entry[1].get_integer());
  wire::TransferChange& transfer = *change.mutable_transfer();
  transfer.set_debit_account(entry[is_reversal ? 4 : 3].get_text());
  transfer.set_credit_account(entry[is_reversal ? 3 : 4].get_text());
  transfer.set_amount(entry[5].get_integer());
  transfer.set_reference(entry[6].get_text());
  transfer.set_is_reversed(is_reversal);
  transfer.set_deficit(-1);
  return change;
}

// An earlier release may have served this database again after the upgrade that made `snapshot`.
Result<> save_diverged_changes(Connection& connection, const sql::Schema& schema,
                               const Transaction& snapshot) {
  ASSIGN_OR_RETURN(const Transaction own, create_snapshot(connection, schema));
  const auto list_own_rows = [&](const std::string& table) {
    const std::vector<sql::Row>& all_rows = own.changes.at(table).added_rows;
    std::set<sql::Row> rows(all_rows.begin(), all_rows.end());
    for (const sql::Row& row : snapshot.changes.at(table).added_rows) rows.erase(row);
    return rows;
  };
  std::vector<sql::Row> changes;
  for (const sql::Row& row : list_own_rows("change_log"))
    changes.push_back({changes.size(), row.back()});
  // Release 0.2.0 had no change log. The second replay of a transfer has no effect.
  const std::set<sql::Row> entries = list_own_rows("journal");
  for (const sql::Row& entry : entries) {
    if (const auto change = describe_transfer(entry))
      changes.push_back({changes.size(), sql::Blob{change->SerializeAsString()}});
  }
  RETURN_IF_ERROR(connection.insert_rows(
      "INSERT INTO diverged_changes VALUES {} ON CONFLICT DO NOTHING", changes));
  return entries.empty() ? Result<>() : connection.execute("UPDATE log_state SET has_diverged = 1");
}

Result<> replay_diverged_changes(Connection& connection) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows("SELECT content FROM diverged_changes ORDER BY sequence"));
  std::vector<wire::Change> changes;
  for (const sql::Row& row : rows) {
    ASSIGN_OR_RETURN(changes.emplace_back(), parse_message<wire::Change>(row[0].get_bytes()));
  }
  RETURN_IF_ERROR(replay_changes(connection, changes));
  return connection.execute("DELETE FROM diverged_changes");
}

}  // namespace

Result<Transaction> create_snapshot(Connection& connection, const sql::Schema& schema) {
  RETURN_IF_ERROR(connection.allow_pauses());
  Transaction snapshot{wire::TRANSACTION_KIND_SNAPSHOT};
  for (const auto& [table, columns] : schema) {
    if (is_payment_table(table)) continue;
    ASSIGN_OR_RETURN(snapshot.changes[table].added_rows,
                     connection.query_rows(fmt::format(
                         "SELECT {} FROM {} {}", sql::join_column_names(columns), table,
                         table == "journal" ? "WHERE kind NOT IN ('payment', 'earnings')" : "")));
  }
  return snapshot;
}

Result<std::vector<sql::Row>> read_earnings_page(Connection& connection, int64_t after_id) {
  // A page then fits one log entry.
  return connection.query_rows(
      "SELECT * FROM journal WHERE id > $1 AND kind = 'earnings' ORDER BY id LIMIT $2",
      {after_id, kPageSize});
}

Result<> apply_snapshot(Connection& connection, const sql::Schema& schema,
                        const Transaction& snapshot) {
  RETURN_IF_ERROR(save_diverged_changes(connection, schema, snapshot));
  for (const auto& [table, columns] : schema) {
    // The rows of these two have columns that are not logged.
    if (is_payment_table(table) || table == "books" || table == "nodes") continue;
    RETURN_IF_ERROR(connection.execute(fmt::format(
        "DELETE FROM {} {}", table, table == "journal" ? "WHERE kind <> 'payment'" : "")));
  }
  RETURN_IF_ERROR(sql::apply_changes(connection, schema, snapshot.changes));
  RETURN_IF_ERROR(
      connection.execute("UPDATE log_state SET has_diverged = 1 WHERE EXISTS (SELECT 1 FROM books, "
                         "journal WHERE id > last_journal_id)"));
  RETURN_IF_ERROR(connection.execute(
      "DELETE FROM payments WHERE journal_id > (SELECT last_journal_id FROM books)"));
  return connection.execute("DELETE FROM journal WHERE id > (SELECT last_journal_id FROM books)");
}

Result<> mark_payment_gap(Connection& connection) {
  return connection.execute(R"(
    UPDATE log_state SET gap_unix_time_s = COALESCE(
      (SELECT unix_time_s FROM journal WHERE kind = 'payment'
       ORDER BY id DESC LIMIT 1), 1)
    WHERE gap_unix_time_s = 0)");
}

Result<bool> has_payment_gap(Connection& connection) {
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(connection));
  if (version < kLogFormatVersion) return false;
  ASSIGN_OR_RETURN(const int64_t gap_time,
                   connection.query_integer("SELECT gap_unix_time_s FROM log_state"));
  return gap_time != 0;
}

Result<bool> rebuild_balances(Connection& connection) {
  ASSIGN_OR_RETURN(const int64_t gap_time,
                   connection.query_integer("SELECT gap_unix_time_s FROM log_state"));
  if (gap_time == 0) return false;
  RETURN_IF_ERROR(connection.execute("UPDATE log_state SET gap_unix_time_s = 0"));
  constexpr std::string_view kCountQuery = "SELECT payment_count FROM books";
  ASSIGN_OR_RETURN(const int64_t logged_count, connection.query_integer(kCountQuery));
  for (const char* statement : kRebuildStatements) RETURN_IF_ERROR(connection.execute(statement));
  ASSIGN_OR_RETURN(const int64_t stored_count, connection.query_integer(kCountQuery));
  ASSIGN_OR_RETURN(const int64_t has_diverged,
                   connection.query_integer(
                       "UPDATE log_state SET has_diverged = 0 WHERE has_diverged = 1 RETURNING 1"));
  const bool is_incomplete = stored_count != logged_count || has_diverged != 0;
  if (is_incomplete) {
    RETURN_IF_ERROR(mark_restored(connection));
    RETURN_IF_ERROR(offset_missing_spending(connection));
    RETURN_IF_ERROR(connection.execute(
        "UPDATE books SET backup_unix_time_s = $1 WHERE backup_unix_time_s > $1", {gap_time}));
    // A payment in the gap can have any time if the clock has been far behind.
    RETURN_IF_ERROR(
        connection.execute("UPDATE books SET backup_unix_time_s = 1 WHERE clock_step_count > 0"));
  }
  RETURN_IF_ERROR(replay_diverged_changes(connection));
  return is_incomplete;
}

}  // namespace larkspur::accounting
