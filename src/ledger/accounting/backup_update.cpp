#include "ledger/accounting/backup_update.hpp"

#include "ledger/accounting/outbox.hpp"
#include "ledger/accounting/snapshot.hpp"
#include "ledger/log/log_prefix.hpp"

namespace larkspur::accounting {
namespace {

constexpr size_t kTransactionSize = kMiB;  // Of log entries.
constexpr size_t kExpiryBatchSize = 4096;

std::unexpected<Error> make_refusal(std::string_view reason) {
  return make_error(ErrorCode::kInvalidArgument,
                    "cannot update the backup, since {}; write a new one", reason);
}

Result<> commit_progress(Connection& backup) {
  RETURN_IF_ERROR(backup.commit_transaction(sql::Access::kWrite));
  return backup.begin_transaction(sql::Access::kWrite, sql::kScanTimeout);
}

Result<> check_continuation(Connection& source, Outbox& source_log,
                            const ledger_log::LogEntry& last) {
  if (last.term == 0) return make_refusal("it precedes the first log replicas");
  ASSIGN_OR_RETURN(const bool has_prefix,
                   ledger_log::has_prefix(source_log, ledger_log::make_prefix(last)));
  if (!has_prefix) return make_refusal("it has changes that the database lacks");
  ASSIGN_OR_RETURN(
      const int64_t expired_count,
      source.query_integer(
          "SELECT MAX(log_index) - $1 - COUNT(*) FROM log_entries WHERE log_index > $1",
          {last.index}));
  if (expired_count > 0) return make_refusal("it is older than the payments in the log");
  return {};
}

// A restore without the log expects the nodes that were online, which no entry states.
Result<> copy_node_states(Connection& source, Connection& backup) {
  ASSIGN_OR_RETURN(const auto columns, source.list_columns("nodes"));
  sql::RowChanges changes;
  ASSIGN_OR_RETURN(changes["nodes"].added_rows, source.query_rows("SELECT * FROM nodes"));
  RETURN_IF_ERROR(sql::apply_changes(backup, {{"nodes", columns}}, changes));
  return backup.execute("DELETE FROM captured_rows");
}

}  // namespace

Result<int64_t> update_backup(Connection& source, Connection& backup,
                              const ledger_log::EntryCodec& codec, int64_t unix_time_s) {
  for (Connection* connection : {&source, &backup}) {
    ASSIGN_OR_RETURN(const int64_t version, get_format_version(*connection));
    if (version != kFormatVersion)
      return make_refusal("it or the database is of an earlier release");
  }
  ASSIGN_OR_RETURN(const sql::Schema schema, load_logged_schema(backup));
  Outbox source_log(source, schema, codec, unix_time_s);
  Outbox backup_log(backup, schema, codec, unix_time_s);
  ASSIGN_OR_RETURN(ledger_log::LogEntry last, backup_log.find_last_entry(ledger_log::kMaxIndex));
  RETURN_IF_ERROR(check_continuation(source, source_log, last));

  const ledger_log::Index start_index = last.index;
  while (true) {
    ASSIGN_OR_RETURN(const auto batch, source_log.read_entries(last.index, kTransactionSize));
    const std::vector<ledger_log::LogEntry>& entries = batch.entries;
    if (batch.get_end_index() == 0) break;
    if (entries.empty()) {
      return make_error(ErrorCode::kCorruptData, "log entry {} is damaged in the database",
                        batch.damaged_index);
    }
    if (!entries.front().can_follow(last))
      return make_refusal("it has changes that the database lacks");
    RETURN_IF_ERROR(backup_log.append_entries(entries));
    // Only a running ledger rebuilds the balances. The caller rolls this batch back.
    ASSIGN_OR_RETURN(const bool has_gap, has_payment_gap(backup));
    if (has_gap) return make_refusal("the ledger has recovered payments from the nodes");
    last = entries.back();
    RETURN_IF_ERROR(backup_log.set_term(last.term));
    RETURN_IF_ERROR(commit_progress(backup));
  }
  RETURN_IF_ERROR(copy_node_states(source, backup));
  while (true) {
    ASSIGN_OR_RETURN(const size_t count,
                     ledger_log::expire_entries(backup_log, unix_time_s, kExpiryBatchSize));
    if (count < kExpiryBatchSize) return last.index - start_index;
    RETURN_IF_ERROR(commit_progress(backup));
  }
}

}  // namespace larkspur::accounting
