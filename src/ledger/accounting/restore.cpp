#include "ledger/accounting/restore.hpp"

#include "common/core/random.hpp"
#include "common/core/unicode.hpp"
#include "ledger/accounting/check.hpp"
#include "ledger/accounting/checkpoints.hpp"
#include "ledger/accounting/invitations.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/accounting/outbox.hpp"
#include "ledger/accounting/spent_earnings.hpp"
#include "ledger/accounting/team_access.hpp"
#include "ledger/accounting/write_off.hpp"

namespace larkspur::accounting {
namespace {

// SQLite's log holds a whole transaction, so one for all rows would need the ledger tables' size
// twice.
constexpr size_t kRowsPerTransaction = 256 * kKiB;
constexpr size_t kRowsPerInsert = kKiB;
static_assert(kRowsPerTransaction % kRowsPerInsert == 0);

Result<> copy_table(Connection& source, Connection& destination, std::string_view name) {
  const std::string insert = fmt::format("INSERT INTO {} VALUES {{}}", name);
  std::vector<sql::Row> rows;
  size_t row_count = 0;
  const auto copy_row = [&](sql::Row row) -> Result<> {
    rows.push_back(std::move(row));
    // A log entry has up to 256 KiB, and holds hundreds of rows.
    row_count += name == "log_entries" ? kRowsPerInsert / 16 : 1;
    if (row_count % kRowsPerInsert != 0) return {};
    RETURN_IF_ERROR(destination.insert_rows(insert, std::exchange(rows, {})));
    if (row_count % kRowsPerTransaction != 0) return {};
    RETURN_IF_ERROR(destination.commit_transaction(sql::Access::kWrite));
    RETURN_IF_ERROR(destination.begin_transaction(sql::Access::kWrite, sql::kScanTimeout));
    return destination.allow_pauses();
  };
  // In key order, the destination appends to its index instead of writing random pages.
  RETURN_IF_ERROR(
      source.for_each_row(fmt::format("SELECT * FROM {} ORDER BY 1", name), {}, copy_row));
  return destination.insert_rows(insert, rows);
}

// Succeeds if `connection` has no ledger tables, after it has dropped the tables of an interrupted
// copy.
Result<> clear_destination(Connection& connection) {
  ASSIGN_OR_RETURN(const bool is_occupied, has_ledger_tables(connection));
  if (!is_occupied) return {};
  ASSIGN_OR_RETURN(const auto marker,
                   connection.find_row("SELECT 1 FROM books WHERE format_version = $1",
                                       {kIncompleteCopyVersion}));
  if (!marker) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the destination database already holds a ledger; if an interrupted "
                      "`restore` has written it, that copy is complete and can be served");
  }
  ASSIGN_OR_RETURN(const auto names, list_tables(connection));
  for (const std::string_view name : names) {
    RETURN_IF_ERROR(connection.execute(fmt::format("DROP TABLE {}", name)));
  }
  return {};
}

// Returns what the ledger's clock showed at its last change, or 0.
Result<int64_t> get_last_change_time(Connection& connection) {
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(connection));
  if (version < kLogFormatVersion) {
    return connection.query_integer(
        "SELECT unix_time_s FROM checkpoints ORDER BY number DESC LIMIT 1");
  }
  if (version > kLogFormatVersion) {
    const auto slow_time = connection.query_integer("SELECT slow_clock_unix_time_s FROM log_state");
    if (slow_time != 0) return slow_time;
  }
  return connection.query_integer(
      "SELECT unix_time_s FROM log_entries WHERE kind <> 0 ORDER BY log_index DESC LIMIT 1");
}

}  // namespace

Result<> copy_tables(Connection& source, Connection& destination) {
  RETURN_IF_ERROR(clear_destination(destination));
  RETURN_IF_ERROR(destination.allow_pauses());
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(source));
  RETURN_IF_ERROR(create_tables(destination, version));
  RETURN_IF_ERROR(insert_state_row(destination, NetworkId(), kIncompleteCopyVersion));
  ASSIGN_OR_RETURN(const auto names, list_tables(destination));
  for (const std::string_view name : names) {
    if (name == "books") continue;
    RETURN_IF_ERROR(destination.execute(fmt::format("DELETE FROM {}", name)));
    RETURN_IF_ERROR(copy_table(source, destination, name));
  }
  RETURN_IF_ERROR(destination.execute("DELETE FROM books"));
  RETURN_IF_ERROR(copy_table(source, destination, "books"));
  return version < kLogFormatVersion ? Result<>() : start_change_capture(destination);
}

Result<> copy_and_mark_tables(Connection& source, Connection& destination) {
  RETURN_IF_ERROR(copy_tables(source, destination));
  return mark_copy(destination);
}

Result<> mark_copy(Connection& destination) {
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(destination));
  if (version >= kLogFormatVersion) {
    RETURN_IF_ERROR(destination.execute("UPDATE log_state SET copy_id = $1", {SystemRandom()()}));
    ASSIGN_OR_RETURN(const auto position, get_log_position(destination));
    if (position.term > 0) return {};
  }
  return mark_restored(destination);
}

Result<> mark_restored(Connection& connection) {
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(connection));
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  // Ledger tables that are still being restored lack what the older backup lacked, so they keep its
  // values.
  if (state == RestoreState::kNone) {
    RETURN_IF_ERROR(connection.execute(
        "UPDATE books SET backup_unix_time_s = COALESCE((SELECT unix_time_s FROM journal "
        "WHERE id = last_journal_id), 1)"));
    if (version > 2) RETURN_IF_ERROR(record_backup_values(connection));
    if (version >= kLogFormatVersion) RETURN_IF_ERROR(clear_spending_offsets(connection));
  } else if (version > 2) {
    // Their earnings since then followed the payouts of that restore, but precede all later ones.
    RETURN_IF_ERROR(connection.execute(R"(
      UPDATE accounts
      SET interim_earnings = unpaid_earnings + spent_earnings - backup_earnings - backup_spent_earnings,
          interim_payout_number = CASE interim_earnings
            WHEN 0 THEN (SELECT min_payout_number FROM books) ELSE interim_payout_number END
      WHERE unpaid_earnings + spent_earnings > backup_earnings + backup_spent_earnings)"));
  }
  if (version > 1)
    RETURN_IF_ERROR(
        connection.execute("UPDATE nodes SET is_reconciled = 0 WHERE is_reconciled <> 0"));
  if (version > 2)
    RETURN_IF_ERROR(connection.execute("UPDATE books SET restore_count = restore_count + 1"));
  if (version > 6) RETURN_IF_ERROR(discard_outages(connection));
  return connection.execute("UPDATE books SET restore_state = 'restored'");
}

Result<> record_backup_values(Connection& connection) {
  RETURN_IF_ERROR(connection.execute(
      "UPDATE accounts SET backup_earnings = unpaid_earnings, interim_earnings = 0 "
      "WHERE backup_earnings <> unpaid_earnings OR interim_earnings <> 0"));
  RETURN_IF_ERROR(record_backup_spent_earnings(connection));
  RETURN_IF_ERROR(
      connection.execute("UPDATE accounts SET is_freeze_restored = 0 WHERE is_frozen = 1"));
  RETURN_IF_ERROR(connection.execute("UPDATE books SET min_node_count = 0"));
  ASSIGN_OR_RETURN(const int64_t last_change_time, get_last_change_time(connection));
  // The clock may have been set back since the last journal entry.
  RETURN_IF_ERROR(connection.execute(
      "UPDATE books SET backup_unix_time_s = $1 WHERE $1 BETWEEN 1 AND backup_unix_time_s",
      {last_change_time}));
  // A census may have run since the last change. A node of the last day may be running although no
  // census has reached it, and a census that reaches no node records no failure.
  constexpr std::string_view kStatement = R"(
    UPDATE nodes SET was_online = CASE
      WHEN state <> 'offline' THEN 1
      WHEN last_seen_unix_time_s > 0 AND failure_unix_time_s NOT BETWEEN 1 AND $1 THEN 1
      WHEN last_seen_unix_time_s = 0 AND
        registration_unix_time_s > (SELECT backup_unix_time_s FROM books) - 86400 THEN 1
      ELSE 0 END)";
  return connection.execute(kStatement, {last_change_time});
}

Result<> retain_revocations(Connection& connection) {
  constexpr std::string_view kStatement = R"(
    INSERT INTO retained_revocations
    SELECT public_key, '', removal_unix_time_s FROM admin_keys WHERE removal_unix_time_s <> 0
    UNION ALL SELECT $1, id, 0 FROM invitations WHERE is_revoked = 1)";
  return connection.execute(kStatement, {sql::Blob()});
}

Result<> apply_retained_revocations(Connection& connection) {
  RETURN_IF_ERROR(connection.execute(R"(
    UPDATE admin_keys SET removal_unix_time_s = retained.unix_time_s
    FROM retained_revocations AS retained
    WHERE retained.public_key = admin_keys.public_key AND removal_unix_time_s = 0)"));
  RETURN_IF_ERROR(connection.execute(R"(
    UPDATE invitations SET is_revoked = 1
    WHERE is_revoked <> 1 AND id IN (SELECT invitation_id FROM retained_revocations))"));
  return connection.execute("DELETE FROM retained_revocations");
}

Result<> freeze_payouts(Connection& connection) {
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (state != RestoreState::kNone) return {};
  RETURN_IF_ERROR(record_backup_values(connection));
  return connection.execute("UPDATE books SET restore_state = 'payments_recovered'");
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

Result<wire::FinishRestoreResponse> finish_restore(Connection& connection,
                                                   const wire::FinishRestoreRequest& request,
                                                   int64_t unix_time_s) {
  const auto refuse = [](std::string_view reason) {
    return make_error(ErrorCode::kPermissionDenied, "payouts stay frozen: {}", reason);
  };
  wire::FinishRestoreResponse response;
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (state == RestoreState::kNone) return response;
  if (state == RestoreState::kRestored) return refuse("the payments are not recovered yet");

  ASSIGN_OR_RETURN(const auto row, connection.find_row("SELECT reference, number FROM payouts "
                                                       "WHERE number > 0 ORDER BY number DESC"));
  const std::string last_reference = row ? row->front().get_text() : "";
  if (fold_case(last_reference) != fold_case(request.last_payout_reference())) {
    return refuse(
        fmt::format("the last payout in the database is '{}', not '{}'; pass the CSV file "
                    "of every payout since the backup",
                    last_reference, request.last_payout_reference()));
  }
  ASSIGN_OR_RETURN(const auto problems, check_payouts(connection));
  if (!problems.empty()) return refuse(problems.front());
  ASSIGN_OR_RETURN(const int64_t min_number,
                   connection.query_integer("SELECT min_payout_number FROM books"));
  const int64_t missing_count = min_number - (row ? row->back().get_integer() : 0);
  if (missing_count > 0 && !request.discards_missing_payouts()) {
    response.set_missing_payout_count(missing_count);
    return response;
  }
  RETURN_IF_ERROR(
      connection.execute("UPDATE books SET restore_state = 'none', min_payout_number = 0"));
  RETURN_IF_ERROR(resume_invitations(connection));
  RETURN_IF_ERROR(recompute_spent_earnings(connection));
  ASSIGN_OR_RETURN(const int64_t overdrawn_count, write_off_overdrafts(connection, unix_time_s));
  response.set_overdrawn_account_count(overdrawn_count);
  response.set_has_finished(true);
  return response;
}

}  // namespace larkspur::accounting
