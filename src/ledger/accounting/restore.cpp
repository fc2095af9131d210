#include "ledger/accounting/restore.hpp"

#include "ledger/accounting/check.hpp"

namespace larkspur::accounting {
namespace {

Result<> copy_table(Connection& source, Connection& destination, std::string_view name) {
  constexpr size_t kBatchSize = 1024;
  const std::string insert = fmt::format("INSERT INTO {} VALUES {{}}", name);
  std::vector<sql::Row> rows;
  // In key order, the destination appends to its index instead of writing random pages.
  RETURN_IF_ERROR(
      source.for_each_row(fmt::format("SELECT * FROM {} ORDER BY 1", name), {}, [&](sql::Row row) {
        rows.push_back(std::move(row));
        if (rows.size() < kBatchSize) return Result<>();
        return destination.insert_rows(insert, std::exchange(rows, {}));
      }));
  return destination.insert_rows(insert, rows);
}

}  // namespace

Result<> copy_books(Connection& source, Connection& destination) {
  ASSIGN_OR_RETURN(const bool is_occupied, has_books(destination));
  if (is_occupied) {
    return make_error(ErrorCode::kAlreadyExists, "the destination database already holds books");
  }
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(source));
  RETURN_IF_ERROR(create_tables(destination, version));
  ASSIGN_OR_RETURN(const auto names, list_tables(destination));
  for (const std::string_view name : names) RETURN_IF_ERROR(copy_table(source, destination, name));
  return mark_restored(destination);
}

Result<> mark_restored(Connection& connection) {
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

Result<> mark_payments_recovered(Connection& connection) {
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
  return wire::FinishRestoreResponse();
}

}  // namespace larkspur::accounting
