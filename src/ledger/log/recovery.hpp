#pragma once

#include "ledger/log/writer_context.hpp"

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

// Returns the copies of the highest rank, longest first, and the outbox first among equals.
std::vector<LogCopy> list_newest_copies(const WriterContext& context, const LogSummary& outbox,
                                        const std::vector<Vote>& votes);

struct ChosenCopy {
  LogCopy copy;
  bool is_decided = true;  // False if the votes do not tell which history is committed.
};

// Returns the first of those copies that lacks no possibly committed entry. That is the longest one
// unless a database has gone back in time and written a second history in one term. If there is
// none, it returns the one with which the most replicas that have kept their disks agree.
Task<Result<ChosenCopy>> choose_copy(WriterContext& context, const LogSummary& outbox,
                                     const std::vector<Vote>& votes);

// Undoes and replays entries until the outbox has `source`, and then appends the first entry of
// `term`, with `control`. Fails if another process on the database has reached a higher term.
// `votes` supply the entries that are damaged in `source`.
Task<Result<LogSummary>> start_term(WriterContext& context, LogCopy source, std::vector<Vote> votes,
                                    Term term, Control control);

}  // namespace larkspur::ledger_log
