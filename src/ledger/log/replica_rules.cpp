#include "ledger/log/replica_rules.hpp"

#include <span>

#include "ledger/log/log_prefix.hpp"
#include "ledger/log/log_rpc.hpp"

namespace larkspur::ledger_log {
namespace {

// Each appended entry removes this many, so that a peak expires soon after its retention period.
constexpr size_t kExpiryCountPerEntry = 8;

Result<wire::LogReplicaState> make_state(LogTable& table, Term promised_term,
                                         const LogEntry& last) {
  ASSIGN_OR_RETURN(const bool is_incomplete, table.is_incomplete());
  wire::LogReplicaState state;
  state.set_has_started_empty(is_incomplete || last.index == 0);
  state.set_promised_term(promised_term);
  state.set_last_index(last.index);
  state.set_last_term(last.term);
  state.set_last_hash(last.hash.to_bytes());
  return state;
}

bool can_follow_prefix(const LogEntry& entry, const wire::LogPrefix& prefix) {
  return entry.index > prefix.index() &&
         entry.previous_anchor_hash.get_view() == prefix.anchor_hash() &&
         (entry.index > prefix.index() + 1 || prefix.hash().empty() ||
          entry.previous_hash.get_view() == prefix.hash());
}

// Returns whether the table now has all of `batch`.
Result<bool> merge_entries(LogTable& table, const AppendBatch& batch) {
  ASSIGN_OR_RETURN(const bool is_continuation, has_prefix(table, batch.prefix));
  if (!is_continuation) return false;
  ASSIGN_OR_RETURN(const LogEntry last, table.find_last_entry(kMaxIndex));
  Index common_index = batch.prefix.index();
  std::span<const LogEntry> missing = batch.entries;
  for (; !missing.empty() && missing.front().index <= last.index; missing = missing.subspan(1)) {
    ASSIGN_OR_RETURN(const bool is_stored, has_prefix(table, make_prefix(missing.front())));
    if (!is_stored) break;
    common_index = missing.front().index;
  }
  if (missing.empty()) return true;
  if (last.index == 0) RETURN_IF_ERROR(table.set_incomplete(true));
  if (!missing.front().can_follow(last)) {
    // A term has only one history.
    if (last.term == batch.term) return false;
    ASSIGN_OR_RETURN(const LogEntry common, table.find_last_entry(common_index));
    if (!missing.front().can_follow(common)) return false;
    RETURN_IF_ERROR(table.truncate_after(common_index));
  }
  for (const LogEntry& entry : missing) RETURN_IF_ERROR(table.append_entry(entry));
  return true;
}

}  // namespace

Result<AppendBatch> AppendBatch::from_request(const wire::AppendLogRequest& request) {
  if (request.term() == 0 || request.term() > kMaxTerm)
    return make_error(ErrorCode::kProtocolError, "term {} is out of range", request.term());
  AppendBatch batch{request.term(), request.prefix()};
  if (!request.intact_entry().empty()) {
    ASSIGN_OR_RETURN(batch.intact_entry, LogEntry::from_bytes(request.intact_entry()));
  }
  for (const std::string& bytes : request.entries()) {
    ASSIGN_OR_RETURN(LogEntry entry, LogEntry::from_bytes(bytes));
    const bool is_chained = batch.entries.empty() ? can_follow_prefix(entry, batch.prefix)
                                                  : entry.can_follow(batch.entries.back());
    if (!is_chained || entry.term > batch.term) {
      return make_error(ErrorCode::kProtocolError, "log entry {} does not continue the chain",
                        entry.index);
    }
    batch.entries.push_back(std::move(entry));
  }
  return batch;
}

Result<wire::PromiseLogTermResponse> promise_term(LogTable& table, Term term) {
  ASSIGN_OR_RETURN(const Term promised_term, table.get_term());
  wire::PromiseLogTermResponse response;
  response.set_is_granted(term > promised_term && term <= kMaxTerm);
  if (response.is_granted()) RETURN_IF_ERROR(table.set_term(term));
  ASSIGN_OR_RETURN(const LogEntry last, table.find_last_entry(kMaxIndex));
  ASSIGN_OR_RETURN(const LogEntry control, table.find_last_control_entry());
  ASSIGN_OR_RETURN(*response.mutable_state(),
                   make_state(table, response.is_granted() ? term : promised_term, last));
  if (last.index > 0) response.set_last_entry(last.to_bytes());
  if (control.index > 0) response.set_last_control_entry(control.to_bytes());
  return response;
}

Result<wire::AppendLogResponse> append_batch(LogTable& table, const AppendBatch& batch,
                                             int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const Term promised_term, table.get_term());
  if (batch.term > promised_term) RETURN_IF_ERROR(table.set_term(batch.term));
  if (batch.intact_entry) RETURN_IF_ERROR(table.repair_entry(*batch.intact_entry));
  wire::AppendLogResponse response;
  if (batch.term >= promised_term) {
    ASSIGN_OR_RETURN(const bool is_accepted, merge_entries(table, batch));
    response.set_is_accepted(is_accepted);
  }
  if (response.is_accepted() && batch.is_admission) RETURN_IF_ERROR(table.set_incomplete(false));
  if (response.is_accepted() && !batch.entries.empty()) {
    RETURN_IF_ERROR(
        expire_entries(table, unix_time_s, kExpiryCountPerEntry * batch.entries.size()));
  }
  ASSIGN_OR_RETURN(const LogEntry last, table.find_last_entry(kMaxIndex));
  ASSIGN_OR_RETURN(*response.mutable_state(),
                   make_state(table, std::max(promised_term, batch.term), last));
  return response;
}

Result<wire::ReadLogResponse> read_batch(LogTable& table, Term term, Index after_index) {
  wire::ReadLogResponse response;
  ASSIGN_OR_RETURN(const Term promised_term, table.get_term());
  if (term != promised_term) return response;
  ASSIGN_OR_RETURN(const EntryBatch batch,
                   table.read_entries(std::min(after_index, kMaxIndex), kMaxBatchSize));
  for (const LogEntry& entry : batch.entries) response.add_entries(entry.to_bytes());
  response.set_damaged_index(batch.damaged_index);
  return response;
}

}  // namespace larkspur::ledger_log
