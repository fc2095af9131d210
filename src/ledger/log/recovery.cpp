#include "ledger/log/recovery.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"

namespace larkspur::ledger_log {
namespace {

std::unexpected<Error> make_superseded_error(Term term) {
  return make_error(ErrorCode::kUnavailable, "the database has changed during recovery in term {}",
                    term);
}

Task<Result<wire::LogPrefix>> fetch_prefix(WriterContext& context, const LogCopy& copy,
                                           Index index) {
  if (index == copy.log.last.index) co_return make_prefix(copy.log.last);
  const PrefixReader reader = copy.holder ? context.client.make_prefix_reader(*copy.holder)
                                          : context.make_outbox_prefix_reader();
  co_return co_await reader(index);
}

// Returns the length of the longest common prefix.
Task<Result<Index>> compare_copies(WriterContext& context, const LogCopy& first,
                                   const LogCopy& second) {
  return find_common_index(
      context.loop, [&](Index index) { return fetch_prefix(context, first, index); },
      [&](Index index) { return fetch_prefix(context, second, index); },
      std::min(first.log.last.index, second.log.last.index));
}

// Returns entry `index` of `source` from another replica that has the same history.
Task<Result<LogEntry>> fetch_intact_entry(WriterContext& context, const LogCopy& source,
                                          const std::vector<Vote>& votes, Index index) {
  for (const Vote& vote : votes) {
    if (vote.replica == source.holder) continue;
    const LogCopy other{vote.log, vote.replica};
    if ((co_await compare_copies(context, source, other)).value_or(0) < index) continue;
    const auto batch = co_await context.client.fetch_entries(vote.replica, context.codec,
                                                             vote.log.term, index - 1);
    if (!batch || batch->entries.empty() || batch->entries.front().index != index) continue;
    record_coverage<"ledger_log.damaged_entry_in_replay">();
    co_return batch->entries.front();
  }
  co_return make_error(ErrorCode::kCorruptData,
                       "log entry {} is damaged on {}, and no replica that answers has it intact",
                       index, source.holder->address.to_text());
}

Task<Result<>> fetch_entries(WriterContext& context, const LogCopy& source,
                             const std::vector<Vote>& votes, Index after_index,
                             std::vector<LogEntry>& entries) {
  CO_ASSIGN_OR_RETURN(EntryBatch batch,
                      co_await context.client.fetch_entries(*source.holder, context.codec,
                                                            source.log.term, after_index));
  entries = std::move(batch.entries);
  if (batch.damaged_index != 0) {
    CO_ASSIGN_OR_RETURN(LogEntry entry,
                        co_await fetch_intact_entry(context, source, votes, batch.damaged_index));
    entries.push_back(std::move(entry));
  }
  if (context.options.prefetch_entries) co_await context.options.prefetch_entries(entries);
  co_return {};
}

// Fails with kAlreadyExists if `source` may continue its entry `common_index` with a restore, and
// `outbox` with other entries. A restore skips at least kForcedTermStep terms.
Task<Result<>> check_suffix_is_unconfirmed(WriterContext& context, const LogCopy& outbox,
                                           const LogCopy& source, Index common_index) {
  if (common_index >= outbox.log.last.index) co_return {};
  const auto find_common = [=](LogTable& table) { return table.find_last_entry(common_index); };
  CO_ASSIGN_OR_RETURN(const LogEntry common,
                      co_await query_store(context.outbox, LogAccess::kRead, find_common));
  if (source.log.last.term < common.term + kForcedTermStep) co_return {};
  co_return make_error(
      ErrorCode::kAlreadyExists,
      "the log was restored without entries {} to {} of this database, which may be the only copy "
      "of confirmed changes; keep a backup of it, and replace it with a backup of the writer",
      common_index + 1, outbox.log.last.index);
}

// Refuses the ledger's own entries from now on, and returns the last entry.
Result<LogEntry> lock_outbox(LogTable& table, Term term) {
  ASSIGN_OR_RETURN(const Term stored_term, table.get_term());
  ASSIGN_OR_RETURN(LogEntry last, table.find_last_entry(kMaxIndex));
  if (stored_term > term || last.term >= term) return make_superseded_error(term);
  if (stored_term < term) RETURN_IF_ERROR(table.set_term(term));
  return last;
}

// The same for a follower of `term`. Term 0 also stops a writer whose database has gone back in
// time, from which the replay would otherwise hide that.
Result<LogEntry> lock_follower_outbox(LogTable& table, Term term) {
  ASSIGN_OR_RETURN(const Term stored_term, table.get_term());
  ASSIGN_OR_RETURN(LogEntry last, table.find_last_entry(kMaxIndex));
  if (std::max(stored_term, last.term) > term) return make_superseded_error(term);
  if (stored_term != 0) RETURN_IF_ERROR(table.set_term(0));
  return last;
}

using OutboxLock = std::function<Result<LogEntry>(LogTable&)>;

Result<> replace_suffix(LogTable& table, const OutboxLock& lock, wire::LogPrefix prefix,
                        std::span<const LogEntry> entries, bool may_be_confirmed) {
  // The search for `prefix` ends too early if either log is replaced during it.
  for (; !entries.empty(); entries = entries.subspan(1)) {
    ASSIGN_OR_RETURN(const bool is_stored, has_prefix(table, make_prefix(entries.front())));
    if (!is_stored) break;
    prefix = make_prefix(entries.front());
  }
  if (entries.empty()) return {};
  ASSIGN_OR_RETURN(LogEntry last, lock(table));
  ASSIGN_OR_RETURN(const bool is_continuation, has_prefix(table, prefix));
  if (!is_continuation) return make_superseded_error(entries.back().term);
  if (last.index > prefix.index()) {
    if (may_be_confirmed) RETURN_IF_ERROR(table.set_incomplete(true));
    RETURN_IF_ERROR(table.truncate_after(prefix.index()));
    ASSIGN_OR_RETURN(last, table.find_last_entry(kMaxIndex));
  }
  const LogEntry* previous = &last;
  for (const LogEntry& entry : entries) {
    if (!entry.can_follow(*previous)) {
      return make_error(ErrorCode::kCorruptData, "log entry {} does not continue the chain",
                        entry.index);
    }
    previous = &entry;
  }
  return table.append_entries(entries);
}

Task<Result<>> replay_log(WriterContext& context, const LogCopy& source,
                          const std::vector<Vote>& votes, OutboxLock lock, bool is_follower) {
  LogCopy outbox;
  CO_ASSIGN_OR_RETURN(outbox.log, co_await context.summarize_outbox());
  // The replicas that a force has dropped may have confirmed what the replay undoes.
  const bool may_be_confirmed =
      outbox.log.last.term > 0 && outbox.log.control.drop_term < source.log.control.drop_term;
  CO_ASSIGN_OR_RETURN(const Index common_index, co_await compare_copies(context, outbox, source));
  if (common_index == source.log.last.index) co_return {};
  if (is_follower || context.options.is_standby)
    CO_RETURN_IF_ERROR(co_await check_suffix_is_unconfirmed(context, outbox, source, common_index));
  spdlog::log(is_follower ? spdlog::level::debug : spdlog::level::warn,
              "the database lacks log entries {} to {}: undoing {} unconfirmed entries, and "
              "replaying from {}",
              common_index + 1, source.log.last.index, outbox.log.last.index - common_index,
              source.holder->address.to_text());
  if (common_index < outbox.log.last.index) record_coverage<"ledger_log.undo">();
  CO_ASSIGN_OR_RETURN(wire::LogPrefix prefix, co_await fetch_prefix(context, source, common_index));
  // Each iteration replays one batch while it fetches the next.
  for (std::vector<LogEntry> fetched; !fetched.empty() || prefix.index() < source.log.last.index;) {
    std::vector<Task<Result<>>> stages;
    if (!fetched.empty()) {
      wire::LogPrefix previous = std::exchange(prefix, make_prefix(fetched.back()));
      stages.push_back(context.outbox.run_transaction(
          LogAccess::kWrite, [lock, may_be_confirmed, previous = std::move(previous),
                              entries = std::exchange(fetched, {})](LogTable& table) {
            return replace_suffix(table, lock, previous, entries, may_be_confirmed);
          }));
    }
    if (prefix.index() < source.log.last.index)
      stages.push_back(fetch_entries(context, source, votes, prefix.index(), fetched));
    for (const Result<>& result : co_await gather(context.loop, std::move(stages)))
      CO_RETURN_IF_ERROR(result);
  }
  co_return {};
}

Result<LogEntry> parse_optional_entry(const EntryCodec& codec, const std::string& bytes) {
  if (bytes.empty()) return LogEntry();
  ASSIGN_OR_RETURN(LogEntry entry, LogEntry::from_bytes(bytes));
  RETURN_IF_ERROR(codec.open_entry(entry));
  return entry;
}

}  // namespace

Result<Vote> Vote::from_response(const EntryCodec& codec, Replica replica,
                                 const wire::PromiseLogTermResponse& response) {
  Vote vote{std::move(replica), response.state(), {}};
  vote.log.term = response.state().promised_term();
  ASSIGN_OR_RETURN(vote.log.last, parse_optional_entry(codec, response.last_entry()));
  ASSIGN_OR_RETURN(const LogEntry entry,
                   parse_optional_entry(codec, response.last_control_entry()));
  ASSIGN_OR_RETURN(vote.log.control, codec.open_control(entry));
  if (entry.term != vote.log.last.term) {
    return make_error(ErrorCode::kCorruptData, "a log in term {} has a control entry of term {}",
                      vote.log.last.term, entry.term);
  }
  return vote;
}

std::vector<LogCopy> list_newest_copies(const WriterContext& context, const LogSummary& outbox,
                                        const std::vector<Vote>& votes) {
  std::vector<LogCopy> copies = {{outbox, std::nullopt}};
  for (const Vote& vote : votes) {
    // A log without a term has nothing committed, and may end inside an upgrade's snapshot.
    if (vote.log.last.term > 0) copies.push_back({vote.log, vote.replica});
  }
  std::ranges::sort(copies, std::greater(), [&](const LogCopy& copy) {
    return std::tuple(context.get_rank(copy.log), copy.log.last.index, !copy.holder);
  });
  const auto rank = context.get_rank(copies.front().log);
  std::erase_if(copies, [&](const LogCopy& copy) { return context.get_rank(copy.log) < rank; });
  return copies;
}

// A writer sends only one history, so the longest replica has all that is committed. A database
// that has gone back in time can have a second one, which was never sent.
Task<Result<LogCopy>> choose_copy(WriterContext& context, const LogSummary& outbox,
                                  const std::vector<Vote>& votes) {
  const std::vector<LogCopy> copies = list_newest_copies(context, outbox, votes);
  if (copies.size() == 1 || copies[0].holder) co_return copies[0];
  CO_ASSIGN_OR_RETURN(const Index index, co_await compare_copies(context, copies[0], copies[1]));
  if (index == copies[1].log.last.index) co_return copies[0];
  record_coverage<"ledger_log.two_histories_in_one_term">();
  co_return copies[1];
}

Task<Result<>> check_replay_loses_nothing(WriterContext& context, const LogCopy& source) {
  if (!source.holder || source.log.last.term < kForcedTermStep) co_return {};
  LogCopy outbox;
  CO_ASSIGN_OR_RETURN(outbox.log, co_await context.summarize_outbox());
  CO_ASSIGN_OR_RETURN(const Index common_index, co_await compare_copies(context, outbox, source));
  if (common_index == source.log.last.index) co_return {};
  co_return co_await check_suffix_is_unconfirmed(context, outbox, source, common_index);
}

Task<Result<>> follow_log(WriterContext& context, std::vector<Vote> votes) {
  CO_ASSIGN_OR_RETURN(const LogSummary outbox, co_await context.summarize_outbox());
  const LogCopy source = list_newest_copies(context, outbox, votes).front();
  if (!source.holder) co_return {};
  const OutboxLock lock = [term = source.log.last.term](LogTable& table) {
    return lock_follower_outbox(table, term);
  };
  co_return co_await replay_log(context, source, votes, lock, /*is_follower=*/true);
}

Task<Result<LogSummary>> start_term(WriterContext& context, LogCopy source, std::vector<Vote> votes,
                                    Term term, Control control) {
  if (source.holder) {
    const OutboxLock lock = [term](LogTable& table) { return lock_outbox(table, term); };
    CO_RETURN_IF_ERROR(co_await query_store(context.outbox, LogAccess::kWrite, lock));
    CO_RETURN_IF_ERROR(co_await replay_log(context, source, votes, lock, /*is_follower=*/false));
  }
  control.nonce = context.random();
  // Times never fall, except here, once both this clock and the replicas' are behind the last one.
  const int64_t unix_time_s =
      std::max(context.get_unix_seconds(),
               std::min(source.log.last.unix_time_s,
                        context.client.get_median_unix_seconds(control.replicas)));
  const auto append = [term, control, expected = source.log.last, codec = context.codec,
                       unix_time_s](LogTable& table) -> Result<LogSummary> {
    // The previous writer of this database may have added entries since the election.
    ASSIGN_OR_RETURN(const LogEntry last, lock_outbox(table, term));
    ASSIGN_OR_RETURN(const bool has_source, has_prefix(table, make_prefix(expected)));
    if (!has_source || last.term != expected.term) return make_superseded_error(term);
    LogSummary summary{term, {}, control};
    ASSIGN_OR_RETURN(const bool is_incomplete, table.is_incomplete());
    if (is_incomplete) RETURN_IF_ERROR(table.set_incomplete(false));
    summary.control.is_forced |= is_incomplete;
    summary.control.has_surviving_majority &= !is_incomplete;
    summary.control.term_start_index = last.index + 1;
    summary.last = codec.seal_control(last, term, unix_time_s, summary.control);
    RETURN_IF_ERROR(table.append_entry(summary.last));
    return summary;
  };
  co_return co_await query_store(context.outbox, LogAccess::kWrite, append);
}

}  // namespace larkspur::ledger_log
