#include "ledger/accounting/snapshot.hpp"

#include <array>

#include "ledger/accounting/restore.hpp"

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
           AND unconfirmed_payments.journal_id IN (journal_id, -1)))",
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

}  // namespace

Result<Transaction> create_snapshot(Connection& connection, const sql::Schema& schema) {
  Transaction snapshot{wire::TRANSACTION_KIND_SNAPSHOT};
  for (const auto& [table, columns] : schema) {
    if (is_payment_table(table)) continue;
    ASSIGN_OR_RETURN(snapshot.changes[table].added_rows,
                     connection.query_rows(
                         fmt::format("SELECT {} FROM {} {}", sql::join_column_names(columns), table,
                                     table == "journal" ? "WHERE kind <> 'payment'" : "")));
  }
  return snapshot;
}

Result<> apply_snapshot(Connection& connection, const sql::Schema& schema,
                        const Transaction& snapshot) {
  for (const auto& [table, columns] : schema) {
    // The rows of these two have columns that are not logged.
    if (is_payment_table(table) || table == "books" || table == "nodes") continue;
    RETURN_IF_ERROR(connection.execute(fmt::format(
        "DELETE FROM {} {}", table, table == "journal" ? "WHERE kind <> 'payment'" : "")));
  }
  RETURN_IF_ERROR(sql::apply_changes(connection, schema, snapshot.changes));
  RETURN_IF_ERROR(connection.execute(
      "DELETE FROM payments WHERE journal_id > (SELECT last_journal_id FROM books)"));
  return connection.execute("DELETE FROM journal WHERE id > (SELECT last_journal_id FROM books)");
}

Result<> mark_payment_gap(Connection& connection) {
  return connection.execute(R"(
    UPDATE log_state SET gap_unix_time_s = COALESCE(
      (SELECT unix_time_s FROM journal WHERE credit_account = 'system:escrow'
       ORDER BY id DESC LIMIT 1), 1)
    WHERE gap_unix_time_s = 0)");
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
  if (stored_count == logged_count) return false;
  RETURN_IF_ERROR(mark_restored(connection));
  RETURN_IF_ERROR(connection.execute(
      "UPDATE books SET backup_unix_time_s = $1 WHERE backup_unix_time_s > $1", {gap_time}));
  return true;
}

}  // namespace larkspur::accounting
