#pragma once

#include "ledger/log/log_store.hpp"
#include "wire/ledger_log.pb.h"

// What a replica does with each request, as functions of its table. An error is the table's; a
// refusal is part of the response. The caller sets the volatile fields of LogReplicaState.
namespace larkspur::ledger_log {

struct AppendBatch {
  Term term = 0;
  wire::LogPrefix prefix;
  std::vector<LogEntry> entries{};
  std::optional<LogEntry> intact_entry{};
  bool is_admission = false;  // Whether the replica is admitted if it accepts the entries.

  // Fails unless the entries form a chain that continues the prefix, with no term above `term`.
  static Result<AppendBatch> from_request(const wire::AppendLogRequest& request);
};

Result<wire::PromiseLogTermResponse> promise_term(LogTable& table, Term term);
// Refuses an old term, a missing prefix, and the removal of an entry of `batch.term`.
Result<wire::AppendLogResponse> append_batch(LogTable& table, const AppendBatch& batch,
                                             int64_t unix_time_s);
// Returns no entry unless `term` is the promised one.
Result<wire::ReadLogResponse> read_batch(LogTable& table, Term term, Index after_index);

}  // namespace larkspur::ledger_log
