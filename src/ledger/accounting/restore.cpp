#include "ledger/accounting/restore.hpp"

#include "ledger/accounting/check.hpp"
#include "ledger/accounting/spent_earnings.hpp"

namespace larkspur::accounting {
namespace {

// SQLite's log holds a whole transaction, so one for all rows would need the books' size twice.
constexpr size_t kRowsPerTransaction = 256 * kKiB;
constexpr size_t kRowsPerInsert = kKiB;
static_assert(kRowsPerTransaction % kRowsPerInsert == 0);

constexpr std::string_view kForgetScanProgress =
    "UPDATE nodes SET is_reconciled = 0 WHERE is_reconciled = 1";

Result<> copy_table(Connection& source, Connection& destination, std::string_view name) {
  const std::string insert = fmt::format("INSERT INTO {} VALUES {{}}", name);
  std::vector<sql::Row> rows;
  size_t row_count = 0;
  const auto copy_row = [&](sql::Row row) -> Result<> {
    rows.push_back(std::move(row));
    if (++row_count % kRowsPerInsert != 0) return {};
    RETURN_IF_ERROR(destination.insert_rows(insert, std::exchange(rows, {})));
    if (row_count % kRowsPerTransaction != 0) return {};
    RETURN_IF_ERROR(destination.commit_transaction(sql::Access::kWrite));
    return destination.begin_transaction(sql::Access::kWrite, sql::kScanTimeout);
  };
  // In key order, the destination appends to its index instead of writing random pages.
  RETURN_IF_ERROR(
      source.for_each_row(fmt::format("SELECT * FROM {} ORDER BY 1", name), {}, copy_row));
  return destination.insert_rows(insert, rows);
}

// Succeeds if `connection` has no books, after it has dropped the tables of an interrupted copy.
Result<> clear_destination(Connection& connection) {
  ASSIGN_OR_RETURN(const bool is_occupied, has_books(connection));
  if (!is_occupied) return {};
  ASSIGN_OR_RETURN(const auto marker,
                   connection.find_row("SELECT 1 FROM books WHERE format_version = $1",
                                       {kIncompleteCopyVersion}));
  if (!marker) {
    return make_error(ErrorCode::kAlreadyExists, "the destination database already holds books");
  }
  ASSIGN_OR_RETURN(const auto names, list_tables(connection));
  for (const std::string_view name : names) {
    RETURN_IF_ERROR(connection.execute(fmt::format("DROP TABLE {}", name)));
  }
  return {};
}

}  // namespace

Result<> copy_books(Connection& source, Connection& destination) {
  RETURN_IF_ERROR(clear_destination(destination));
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(source));
  RETURN_IF_ERROR(create_tables(destination, version));
  RETURN_IF_ERROR(insert_books_row(destination, NetworkId(), kIncompleteCopyVersion));
  ASSIGN_OR_RETURN(const auto names, list_tables(destination));
  for (const std::string_view name : names) {
    if (name != "books") RETURN_IF_ERROR(copy_table(source, destination, name));
  }
  RETURN_IF_ERROR(destination.execute("DELETE FROM books"));
  RETURN_IF_ERROR(copy_table(source, destination, "books"));
  return mark_restored(destination);
}

Result<> mark_restored(Connection& connection) {
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(connection));
  if (version > 1) RETURN_IF_ERROR(connection.execute(kForgetScanProgress));
  // Books that are still being restored lack what the older backup lacked, so they keep its time.
  RETURN_IF_ERROR(connection.execute(
      "UPDATE books SET backup_unix_time_s = COALESCE((SELECT unix_time_s FROM journal "
      "WHERE id = last_journal_id), 1) WHERE restore_state = 'none'"));
  return connection.execute("UPDATE books SET restore_state = 'restored'");
}

Result<RestoreState> get_restore_state(Connection& connection) {
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows("SELECT restore_state FROM books"));
  const std::string& state = rows.at(0).front().get_text();
  if (state == "none") return RestoreState::kNone;
  return state == "payments_recovered" ? RestoreState::kPaymentsRecovered : RestoreState::kRestored;
}

Result<int64_t> get_backup_time(Connection& connection) {
  return connection.query_integer("SELECT backup_unix_time_s FROM books");
}

Result<> mark_node_reconciled(Connection& connection, const NodeId& id) {
  return connection.execute("UPDATE nodes SET is_reconciled = 1 WHERE node_id = $1", {id});
}

Result<std::vector<NodeId>> list_reconciled_nodes(Connection& connection) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows("SELECT node_id FROM nodes WHERE is_reconciled = 1"));
  std::vector<NodeId> ids;
  ids.reserve(rows.size());
  for (const sql::Row& row : rows) ids.push_back(row[0].get_id<NodeId>());
  return ids;
}

Result<> mark_payments_recovered(Connection& connection) {
  RETURN_IF_ERROR(connection.execute(kForgetScanProgress));
  return connection.execute(
      "UPDATE books SET restore_state = 'payments_recovered' WHERE restore_state = 'restored'");
}

Result<wire::FinishRestoreResponse> finish_restore(Connection& connection,
                                                   const wire::FinishRestoreRequest& request) {
  const auto refuse = [](std::string_view reason) {
    return make_error(ErrorCode::kPermissionDenied, "payouts stay frozen: {}", reason);
  };
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (state == RestoreState::kNone) return wire::FinishRestoreResponse();
  if (state == RestoreState::kRestored) return refuse("the payments are not recovered yet");

  ASSIGN_OR_RETURN(const auto row, connection.find_row("SELECT reference FROM payouts "
                                                       "WHERE number > 0 ORDER BY number DESC"));
  const std::string last_reference = row ? row->front().get_text() : "";
  if (last_reference != request.last_payout_reference()) {
    return refuse(
        fmt::format("the last payout in the books is '{}', not '{}'; pass the CSV file "
                    "of every payout since the backup",
                    last_reference, request.last_payout_reference()));
  }
  ASSIGN_OR_RETURN(const auto problems, check_payouts(connection));
  if (!problems.empty()) return refuse(problems.front());
  RETURN_IF_ERROR(connection.execute("UPDATE books SET restore_state = 'none'"));
  RETURN_IF_ERROR(deduct_all_spent_earnings(connection));
  return wire::FinishRestoreResponse();
}

}  // namespace larkspur::accounting
