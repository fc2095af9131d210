#pragma once

#include <set>

#include "common/core/condition.hpp"
#include "ledger/log/replica_client.hpp"

namespace larkspur::ledger_log {

inline constexpr Duration kHeartbeatInterval = 1s;
// A fenced process wins a new term once the replicas have not heard from the other one for this
// long.
inline constexpr Duration kTakeoverTimeout = 5 * kHeartbeatInterval;

// The replicas that a forced set leaves behind may have promised terms that it has not seen.
// Elections that fail continuously take five days for this many.
inline constexpr Term kForcedTermStep = Term{1} << 20;

// A promised term is not authenticated, so one faulty replica could otherwise use up all terms.
inline bool is_plausible_term(Term promised_term, Term authentic_term) {
  constexpr Term kMaxTermStep = Term{1} << 24;
  return promised_term <= authentic_term + kMaxTermStep;
}

// The end of one copy of the log.
struct LogSummary {
  Term term = 0;  // As LogTable::get_term returns it.
  LogEntry last;
  Control control;
};

// What the parts of a LogWriter share.
struct WriterContext : Environment {
  WriterContext(Environment environment, Transport& transport, const KeySeed& ledger_seed,
                LogStore& outbox_store, WriterOptions writer_options)
      : Environment(environment),
        options(std::move(writer_options)),
        codec(ledger_seed),
        outbox(outbox_store),
        client(loop, transport, options),
        progress(loop) {}

  int64_t get_unix_seconds() const { return to_unix_seconds(loop.get_unix_time()); }

  bool is_superseded(const Control& control) const {
    return control.drop_term < options.get_forced_term();
  }

  // The newer log has the higher rank. The terms of dropped replicas can outrun those of a force.
  std::pair<bool, Term> get_rank(const LogSummary& log) const {
    return {!is_superseded(log.control), log.last.term};
  }

  Task<Result<LogSummary>> summarize_outbox() const {
    return query_store(outbox, LogAccess::kRead,
                       [codec = codec](LogTable& table) -> Result<LogSummary> {
                         LogSummary summary;
                         ASSIGN_OR_RETURN(summary.term, table.get_term());
                         ASSIGN_OR_RETURN(summary.last, table.find_last_entry(kMaxIndex));
                         ASSIGN_OR_RETURN(const LogEntry entry, table.find_last_control_entry());
                         ASSIGN_OR_RETURN(summary.control, codec.open_control(entry));
                         return summary;
                       });
  }

  PrefixReader make_outbox_prefix_reader() const {
    return [this](Index index) {
      return query_store(outbox, LogAccess::kRead,
                         [index](LogTable& table) { return read_prefix(table, index); });
    };
  }

  const WriterOptions options;
  const EntryCodec codec;
  LogStore& outbox;
  ReplicaClient client;
  Condition progress;  // For the callers of the LogWriter.
  // The last terms of other histories that have counted as a restore. Two processes would
  // otherwise end each other's terms for ever.
  std::set<Term> undone_terms;
};

}  // namespace larkspur::ledger_log
