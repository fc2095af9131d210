#pragma once

#include "ledger/log/writer_context.hpp"

// Makes the outbox equal to the newest log, once a term is won or while another process writes.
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

// Returns the copies of the highest rank, longest first, and the outbox first among equals.
std::vector<LogCopy> list_newest_copies(const WriterContext& context, const LogSummary& outbox,
                                        const std::vector<Vote>& votes);

// Returns the first of those copies that lacks no committed entry.
Task<Result<LogCopy>> choose_copy(WriterContext& context, const LogSummary& outbox,
                                  const std::vector<Vote>& votes);

// Fails with kAlreadyExists if a replay of `source` would undo entries that a restore has lost.
// The outbox may have their only copy, so neither a follower nor a standby does that.
Task<Result<>> check_replay_loses_nothing(WriterContext& context, const LogCopy& source);

// Makes the outbox equal to the newest log among `votes`, if that has entries which it lacks. It
// thus changes nothing in the database of a running writer.
Task<Result<>> follow_log(WriterContext& context, std::vector<Vote> votes);

// Undoes and replays entries until the outbox has `source`, and then appends the first entry of
// `term`, with `control`. Fails if another process on the database has reached a higher term.
// `votes` supply the entries that are damaged in `source`.
Task<Result<LogSummary>> start_term(WriterContext& context, LogCopy source, std::vector<Vote> votes,
                                    Term term, Control control);

}  // namespace larkspur::ledger_log
