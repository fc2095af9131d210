#pragma once

#include "ledger_log/writer_context.hpp"

// Makes the outbox equal to the newest log, once a term is won.
namespace larkspur::ledger_log {

// A replica's authenticated answer in an election.
struct Vote {
  Replica replica;
  wire::LogReplicaState state;
  LogSummary log;

  static Result<Vote> from_response(const EntryCodec& codec, Replica replica,
                                    const wire::PromiseLogTermResponse& response);
};

struct LogCopy {
  LogSummary log;
  std::optional<Replica> holder;  // Absent for the outbox.
};

// Returns the length of the longest common prefix. The arguments must outlive the Task.
Task<Result<Index>> compare_copies(WriterContext& context, const LogCopy& first,
                                   const LogCopy& second);

// Returns the copies whose last entry has the highest term, longest first, and the outbox first
// among equals.
std::vector<LogCopy> list_newest_copies(const LogSummary& outbox, const std::vector<Vote>& votes);

// Returns the first of those copies that lacks no possibly committed entry. That is the longest one
// unless a database has gone back in time and written a second history in one term. Fails with
// kUnavailable if `votes` do not tell which history is committed.
Task<Result<LogCopy>> choose_copy(WriterContext& context, const LogSummary& outbox,
                                  const std::vector<Vote>& votes);

// Undoes and replays entries until the outbox has `source`, and then appends the first entry of
// `term`, with `control`. Fails if another process on the database has reached a higher term.
Task<Result<LogSummary>> start_term(WriterContext& context, LogCopy source, Term term,
                                    Control control);

}  // namespace larkspur::ledger_log
