#include "ledger/accounting/outbox.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

#include "ledger/accounting/invitations.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/accounting/snapshot.hpp"

namespace larkspur::accounting {
namespace {

using ledger_log::EntryKind;
using ledger_log::LogEntry;

// A large transaction has several entries. The first byte of each plaintext holds these flags.
constexpr char kFirstPartFlag = 1;
constexpr char kLastPartFlag = 2;
constexpr size_t kMaxPartSize = ledger_log::kMaxPlaintextSize - 1;

Result<LogEntry> select_last_entry(Connection& connection, std::string_view condition,
                                   const sql::Row& parameters) {
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row(
          fmt::format("SELECT content FROM log_entries WHERE {} ORDER BY log_index DESC LIMIT 1",
                      condition),
          parameters));
  return row ? LogEntry::from_bytes(row->front().get_bytes()) : LogEntry();
}

// A second upgrade of the network can leave another log on other nodes, even with a higher term.
Result<> check_same_log(Connection& connection, ledger_log::Index common_index) {
  constexpr std::string_view kQuery = R"(
    SELECT 1 FROM books, log_state WHERE has_witnesses <> 0 AND needs_witness_import = 0
      AND $1 < (SELECT MIN(log_index) FROM log_entries WHERE kind = 0))";
  ASSIGN_OR_RETURN(const auto is_other_log, connection.find_row(kQuery, {common_index}));
  if (!is_other_log) return {};
  return make_error(ErrorCode::kUnavailable,
                    "a node has the log of another upgrade than this database's; name its own "
                    "replicas with `serve --replica`");
}

// The entries' times never fall, so they hide a clock that is far behind them. A restore and a
// statement must know of it. Returns true once for each hour that such a clock shows.
Result<bool> record_slow_clock(Connection& connection, int64_t unix_time_s) {
  constexpr int64_t kMaxLagS = 12h / 1s;
  constexpr int64_t kResolutionS = 1h / 1s;
  constexpr std::string_view kStatement = R"(
    WITH clock AS (
      SELECT CASE WHEN unix_time_s > $1 THEN $2 ELSE 0 END AS slow_time FROM log_entries
      ORDER BY log_index DESC LIMIT 1)
    UPDATE log_state SET slow_clock_unix_time_s = (SELECT slow_time FROM clock)
    WHERE slow_clock_unix_time_s <> (SELECT slow_time FROM clock) RETURNING slow_clock_unix_time_s)";
  ASSIGN_OR_RETURN(
      const int64_t slow_time,
      connection.query_integer(kStatement,
                               {unix_time_s + kMaxLagS,
                                std::max<int64_t>(unix_time_s / kResolutionS * kResolutionS, 1)}));
  return slow_time != 0;
}

// The values of log_state.is_forced. The first two count as a restore.
constexpr int64_t kLogLost = 1;
constexpr int64_t kLogInDoubt = 2;
constexpr int64_t kLogIntact = 0;

// Returns the worse of `state` and what `control` reports.
int64_t merge_log_state(int64_t state, const ledger_log::Control& control) {
  if (!control.is_forced || state == kLogLost) return state;
  return control.has_surviving_majority ? kLogInDoubt : kLogLost;
}

// Before the first replica set, the database alone confirms commands and registrations.
bool undoes_confirmed_change(ledger_log::Term term, const sql::RowChanges& inverse) {
  const auto removes_rows = [&](const char* table) {
    return inverse.contains(table) && !inverse.at(table).removed_rows.empty();
  };
  return term == 0 && (removes_rows("audit_log") || removes_rows("nodes"));
}

}  // namespace

Result<ledger_log::LogPosition> get_log_position(Connection& connection) {
  ASSIGN_OR_RETURN(const auto row, connection.find_row("SELECT log_index, term, hash FROM "
                                                       "log_entries ORDER BY 1 DESC LIMIT 1"));
  if (!row) return ledger_log::LogPosition();
  return ledger_log::LogPosition{static_cast<ledger_log::Index>((*row)[0].get_integer()),
                                 static_cast<ledger_log::Term>((*row)[1].get_integer()),
                                 (*row)[2].get_id<Digest>()};
}

Result<ledger_log::EntryBatch> read_log_entries(Connection& connection,
                                                ledger_log::Index after_index, size_t max_size) {
  constexpr std::string_view kQuery = R"(
    SELECT log_index, hash, content FROM log_entries WHERE log_index > $1 AND log_index <= (
      SELECT MAX(log_index) FROM (
        SELECT log_index, size, SUM(size) OVER (ORDER BY log_index) AS total_size FROM (
          SELECT log_index, size FROM log_entries WHERE log_index > $1 ORDER BY 1 LIMIT $3) AS page
      ) AS sizes WHERE total_size <= $2 OR total_size = size)
    ORDER BY log_index)";
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows(kQuery, {after_index, max_size, kPageSize}));
  ledger_log::EntryBatch batch;
  for (const sql::Row& row : rows)
    batch.add_row(row[0].get_integer(), row[1].get_bytes(), row[2].get_bytes());
  return batch;
}

Result<std::optional<ledger_log::Term>> Outbox::begin_write() {
  // The update makes the commit wait until all that the transaction reads is durable too.
  ASSIGN_OR_RETURN(const int64_t version,
                   connection_.query_integer("UPDATE books SET commit_count = commit_count + 1 "
                                             "RETURNING format_version"));
  // A newer process on another host may have converted the database. Callers then turn to that one.
  if (const auto result = check_format_version(version); !result)
    return make_error(ErrorCode::kUnavailable, "{}", result.error().message);
  ASSIGN_OR_RETURN(const int64_t needs_snapshot,
                   connection_.query_integer("UPDATE log_state SET needs_snapshot = 0 "
                                             "WHERE needs_snapshot = 1 RETURNING 1"));
  if (needs_snapshot != 0) RETURN_IF_ERROR(log_snapshot());
  RETURN_IF_ERROR(connection_.assign_transaction_id());
  ASSIGN_OR_RETURN(const auto term, find_started_term());
  ASSIGN_OR_RETURN(const bool is_recovering, needs_recovery(connection_));
  if (!term || is_recovering) return std::nullopt;
  RETURN_IF_ERROR(log_changes(EntryKind::kPermanent));
  return term;
}

Result<> Outbox::log_snapshot() {
  RETURN_IF_ERROR(take_changes());
  ASSIGN_OR_RETURN(Transaction snapshot, create_snapshot(connection_, schema_));
  RETURN_IF_ERROR(append_transaction(EntryKind::kPermanent, std::move(snapshot)));
  for (int64_t after_id = 0;;) {
    Transaction page;
    std::vector<sql::Row>& rows = page.changes["journal"].added_rows;
    ASSIGN_OR_RETURN(rows, read_earnings_page(connection_, after_id));
    if (rows.empty()) return {};
    after_id = rows.back().front().get_integer();
    RETURN_IF_ERROR(append_transaction(EntryKind::kPermanent, std::move(page)));
  }
}

Result<bool> Outbox::log_changes(EntryKind kind) {
  ASSIGN_OR_RETURN(sql::RowChanges changes, take_changes());
  if (changes.empty()) return false;
  RETURN_IF_ERROR(append_transaction(kind, {.changes = std::move(changes)}));
  ASSIGN_OR_RETURN(const bool is_clock_slow, record_slow_clock(connection_, unix_time_s_));
  if (!is_clock_slow) return true;
  RETURN_IF_ERROR(connection_.execute("UPDATE books SET clock_step_count = clock_step_count + 1"));
  ASSIGN_OR_RETURN(changes, take_changes());
  RETURN_IF_ERROR(append_transaction(EntryKind::kPermanent, {.changes = std::move(changes)}));
  return true;
}

Result<bool> needs_recovery(Connection& connection) {
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row("SELECT 1 FROM log_state WHERE gap_unix_time_s <> 0 OR is_forced <> 0"));
  return row.has_value();
}

Result<> Outbox::finish_recovery(ledger_log::Term won_term) {
  ASSIGN_OR_RETURN(const auto term, find_started_term());
  if (term != won_term)
    return make_error(ErrorCode::kUnavailable, "the ledger is replaying its log");
  ASSIGN_OR_RETURN(const bool lacks_payments, rebuild_balances(connection_));
  ASSIGN_OR_RETURN(const int64_t log_state,
                   connection_.query_integer("SELECT is_forced FROM log_state"));
  if (log_state != kLogIntact) {
    RETURN_IF_ERROR(connection_.execute("UPDATE log_state SET is_forced = 0"));
    RETURN_IF_ERROR(mark_restored(connection_));
    RETURN_IF_ERROR(log_state == kLogLost ? expire_invitations(connection_, unix_time_s_)
                                          : suspend_invitations(connection_));
  }
  RETURN_IF_ERROR(apply_retained_revocations(connection_));
  if (lacks_payments || log_state != kLogIntact) {
    spdlog::error(
        "{}, so the ledger collects the payments from the nodes; payouts are frozen until "
        "`larkspur-ledger reconcile`",
        lacks_payments ? "the database is older than the payments in the log"
                       : "the log may have lost confirmed changes");
  }
  ASSIGN_OR_RETURN(sql::RowChanges changes, take_changes());
  if (changes.empty()) return {};
  return append_transaction(EntryKind::kPermanent, {lacks_payments ? wire::TRANSACTION_KIND_REBUILD
                                                                   : wire::TRANSACTION_KIND_CHANGE,
                                                    std::move(changes)});
}

Result<> Outbox::prefetch_payments(std::span<const LogEntry> entries) {
  sql::Row addresses;
  for (const LogEntry& entry : entries) {
    if (entry.kind != EntryKind::kExpiring) continue;
    ASSIGN_OR_RETURN(const std::string part, codec_.open_entry(entry));
    if (part[0] != (kFirstPartFlag | kLastPartFlag)) continue;
    ASSIGN_OR_RETURN(Transaction transaction, decode_transaction(schema_, part.substr(1)));
    for (sql::Row& row : transaction.changes["payments"].added_rows)
      addresses.push_back(std::move(row[0]));
  }
  RETURN_IF_ERROR(
      connection_.query_by_keys("SELECT 1 FROM payments WHERE address IN {}", addresses));
  return {};
}

Result<ledger_log::Term> Outbox::get_term() {
  return connection_.query_integer("SELECT term FROM log_state");
}

Result<> Outbox::set_term(ledger_log::Term term) {
  return connection_.execute("UPDATE log_state SET term = $1", {term});
}

Result<bool> Outbox::is_incomplete() {
  ASSIGN_OR_RETURN(const int64_t value,
                   connection_.query_integer("SELECT is_incomplete FROM log_state"));
  return value != 0;
}

Result<> Outbox::set_incomplete(bool is_incomplete) {
  return connection_.execute("UPDATE log_state SET is_incomplete = $1", {is_incomplete});
}

Result<LogEntry> Outbox::find_last_entry(Index max_index) {
  return select_last_entry(connection_, "log_index <= $1", {max_index});
}

Result<LogEntry> Outbox::find_last_control_entry() {
  static_assert(std::to_underlying(EntryKind::kControl) == 0);
  return select_last_entry(connection_, "kind = 0", {});
}

Result<ledger_log::EntryBatch> Outbox::read_entries(Index after_index, size_t max_size) {
  return read_log_entries(connection_, after_index, max_size);
}

Result<bool> Outbox::repair_entry(const LogEntry& entry) {
  ASSIGN_OR_RETURN(const auto row, connection_.find_row(
                                       "UPDATE log_entries SET hash = $1, content = $2 WHERE "
                                       "log_index = $3 AND (hash = $1 OR content = $2) RETURNING 1",
                                       {entry.hash, sql::Blob{entry.to_bytes()}, entry.index}));
  return row.has_value();
}

Result<> Outbox::append_entry(const LogEntry& entry) {
  ASSIGN_OR_RETURN(const auto last, get_log_position(connection_));
  if (entry.index > last.index + 1) RETURN_IF_ERROR(mark_payment_gap(connection_));
  if (entry.kind == EntryKind::kControl) {
    ASSIGN_OR_RETURN(const auto control, codec_.open_control(entry));
    ASSIGN_OR_RETURN(const int64_t log_state,
                     connection_.query_integer("SELECT is_forced FROM log_state"));
    RETURN_IF_ERROR(connection_.execute("UPDATE log_state SET is_forced = $1",
                                        {merge_log_state(log_state, control)}));
    return insert_entry(entry, "");
  }
  ASSIGN_OR_RETURN(const auto transaction, assemble_transaction(entry));
  if (!transaction) return insert_entry(entry, "");
  ASSIGN_OR_RETURN(const std::string undo_record, replay_transaction(*transaction));
  return insert_entry(entry, undo_record);
}

Result<> Outbox::append_entries(std::span<const LogEntry> entries) {
  // This copy has missed the censuses of that time too.
  RETURN_IF_ERROR(restart_observation(connection_, unix_time_s_));
  RETURN_IF_ERROR(discard_outages(connection_));
  for (size_t index = 0; index < entries.size();) {
    ASSIGN_OR_RETURN(const auto sequence, decode_leading_changes(entries.subspan(index)));
    // The first entry may follow a gap or a forced set.
    RETURN_IF_ERROR(append_entry(entries[index++]));
    if (sequence.size() < 2) continue;
    ASSIGN_OR_RETURN(auto effects, sql::apply_change_sequence(connection_, schema_,
                                                              std::span(sequence).subspan(1)));
    for (sql::RowChanges& effect : effects) {
      ASSIGN_OR_RETURN(const std::string undo_record,
                       make_undo_record({.changes = std::move(effect)}));
      RETURN_IF_ERROR(insert_entry(entries[index++], undo_record));
    }
  }
  return {};
}

Result<std::vector<sql::RowChanges>> Outbox::decode_leading_changes(
    std::span<const LogEntry> entries) const {
  const auto has_all_columns = [&](const auto& table) {
    const std::vector<sql::Row>& rows = table.second.added_rows;
    return rows.empty() || rows.front().size() == schema_.at(table.first).size();
  };
  std::vector<sql::RowChanges> sequence;
  for (const LogEntry& entry : entries) {
    if (entry.kind != EntryKind::kExpiring ||
        entry.index != entries.front().index + sequence.size())
      break;
    ASSIGN_OR_RETURN(const std::string part, codec_.open_entry(entry));
    if (part[0] != (kFirstPartFlag | kLastPartFlag)) break;
    ASSIGN_OR_RETURN(Transaction transaction, decode_transaction(schema_, part.substr(1)));
    if (transaction.kind != wire::TRANSACTION_KIND_CHANGE ||
        !std::ranges::all_of(transaction.changes, has_all_columns))
      break;
    sequence.push_back(std::move(transaction.changes));
  }
  return sequence;
}

Result<> Outbox::truncate_after(Index index) {
  RETURN_IF_ERROR(check_same_log(connection_, index));
  RETURN_IF_ERROR(retain_revocations(connection_));
  bool has_gap = false;
  ASSIGN_OR_RETURN(auto last, get_log_position(connection_));
  while (last.index > index) {
    const Index removed_index = last.index;
    ASSIGN_OR_RETURN(
        const auto rows,
        connection_.query_rows("DELETE FROM log_entries WHERE log_index = $1 RETURNING undo_record",
                               {removed_index}));
    ASSIGN_OR_RETURN(const auto inverse, decode_transaction(schema_, rows.at(0)[0].get_bytes()));
    if (undoes_confirmed_change(last.term, inverse.changes)) RETURN_IF_ERROR(set_incomplete(true));
    RETURN_IF_ERROR(sql::apply_changes(connection_, schema_, inverse.changes));
    RETURN_IF_ERROR(take_changes());
    ASSIGN_OR_RETURN(last, get_log_position(connection_));
    has_gap |= std::max(last.index, index) + 1 < removed_index ||
               inverse.kind == wire::TRANSACTION_KIND_REBUILD;
  }
  if (has_gap) RETURN_IF_ERROR(mark_payment_gap(connection_));
  RETURN_IF_ERROR(connection_.execute(
      "DELETE FROM retained_revocations WHERE (SELECT is_incomplete FROM log_state) = 0"));
  ASSIGN_OR_RETURN(const int64_t log_state, derive_log_state());
  return connection_.execute("UPDATE log_state SET is_forced = $1", {log_state});
}

Result<int64_t> Outbox::derive_log_state() {
  int64_t state = kLogIntact;
  ASSIGN_OR_RETURN(LogEntry entry, find_last_entry(ledger_log::kMaxIndex));
  while (entry.index > 0) {
    if (entry.kind == EntryKind::kControl) {
      ASSIGN_OR_RETURN(const auto control, codec_.open_control(entry));
      state = merge_log_state(state, control);
    } else {
      ASSIGN_OR_RETURN(const std::string part, codec_.open_entry(entry));
      if ((part[0] & kLastPartFlag) != 0) break;
    }
    ASSIGN_OR_RETURN(entry, find_last_entry(entry.index - 1));
  }
  return state;
}

Result<size_t> Outbox::remove_expired(int64_t unix_time_s, size_t max_count) {
  static_assert(std::to_underlying(EntryKind::kExpiring) == 2);
  constexpr std::string_view kStatement = R"(
    DELETE FROM log_entries WHERE log_index IN (
      SELECT log_index FROM log_entries WHERE kind = 2 AND unix_time_s < $1
      ORDER BY unix_time_s LIMIT $2)
    RETURNING log_index)";
  ASSIGN_OR_RETURN(const auto rows, connection_.query_rows(kStatement, {unix_time_s, max_count}));
  return rows.size();
}

Result<std::optional<ledger_log::Term>> Outbox::find_started_term() {
  ASSIGN_OR_RETURN(const auto last, get_log_position(connection_));
  ASSIGN_OR_RETURN(const auto term, get_term());
  return last.term == term ? std::optional(term) : std::nullopt;
}

Result<sql::RowChanges> Outbox::take_changes() {
  return sql::take_captured_changes(connection_, schema_);
}

Result<> Outbox::insert_entry(const LogEntry& entry, const std::string& undo_record) {
  return connection_.execute(
      "INSERT INTO log_entries VALUES ($1, $2, $3, $4, $5, $6, $7, $8)",
      {entry.index, entry.term, entry.hash, entry.kind, entry.unix_time_s, entry.get_encoded_size(),
       sql::Blob{entry.to_bytes()}, sql::Blob{undo_record}});
}

Result<> Outbox::append_transaction(EntryKind kind, Transaction transaction) {
  ASSIGN_OR_RETURN(const std::string bytes, encode_transaction(schema_, transaction));
  ASSIGN_OR_RETURN(const std::string undo_record, make_undo_record(std::move(transaction)));
  ASSIGN_OR_RETURN(LogEntry entry, find_last_entry(ledger_log::kMaxIndex));
  // Under a clock that is behind, the entry would expire early.
  const int64_t unix_time_s = std::max(unix_time_s_, entry.unix_time_s);
  for (size_t offset = 0; offset < bytes.size(); offset += kMaxPartSize) {
    const bool is_last = offset + kMaxPartSize >= bytes.size();
    const auto flags =
        static_cast<char>((offset == 0 ? kFirstPartFlag : 0) | (is_last ? kLastPartFlag : 0));
    entry = codec_.seal_entry(entry, kind, unix_time_s, flags + bytes.substr(offset, kMaxPartSize));
    RETURN_IF_ERROR(insert_entry(entry, is_last ? undo_record : ""));
  }
  return {};
}

Result<std::optional<Transaction>> Outbox::assemble_transaction(LogEntry entry) {
  std::vector<std::string> parts;
  for (Index index = entry.index; index > 0 && entry.index == index; --index) {
    ASSIGN_OR_RETURN(parts.emplace_back(), codec_.open_entry(entry));
    if ((parts.front()[0] & kLastPartFlag) == 0) break;
    if ((parts.back()[0] & kFirstPartFlag) != 0) {
      // Only the upgrade's snapshot, which has term 0, can take minutes to decode.
      if (parts.size() > 1)
        RETURN_IF_ERROR(entry.term == 0 ? connection_.allow_pauses()
                                        : connection_.extend_timeout(sql::kScanTimeout));
      std::string bytes;
      for (const std::string& part : std::views::reverse(parts)) bytes.append(part, 1);
      return decode_transaction(schema_, bytes);
    }
    ASSIGN_OR_RETURN(entry, find_last_entry(index - 1));
  }
  return std::nullopt;
}

Result<std::string> Outbox::replay_transaction(const Transaction& transaction) {
  // The first transaction after a forced set is that of finish_recovery.
  RETURN_IF_ERROR(connection_.execute("UPDATE log_state SET is_forced = 0 WHERE is_forced <> 0"));
  RETURN_IF_ERROR(transaction.kind == wire::TRANSACTION_KIND_SNAPSHOT
                      ? apply_snapshot(connection_, schema_, transaction)
                      : sql::apply_changes(connection_, schema_, transaction.changes));
  if (transaction.kind != wire::TRANSACTION_KIND_CHANGE)
    RETURN_IF_ERROR(mark_payment_gap(connection_));
  ASSIGN_OR_RETURN(sql::RowChanges changes, take_changes());
  return make_undo_record({transaction.kind, std::move(changes)});
}

Result<std::string> Outbox::make_undo_record(Transaction transaction) const {
  // Only another snapshot can replace a snapshot, and overwrites its rows.
  if (transaction.kind == wire::TRANSACTION_KIND_SNAPSHOT) return "";
  return encode_transaction(
      schema_, {transaction.kind, sql::invert_changes(std::move(transaction.changes))});
}

}  // namespace larkspur::accounting
