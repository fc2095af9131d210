#pragma once

#include <deque>

#include "common/core/task_scope.hpp"
#include "ledger/log/commit_tracker.hpp"
#include "ledger/log/writer_context.hpp"

namespace larkspur::ledger_log {

// Sends the outbox to the replicas during a term that this process has won, with one pipeline for
// each. It stops once a replica or the outbox shows that the term has ended. Each read of the
// outbox checks that it still has all entries that were sent, so the replicas get only one history.
class TermReplicator {
 public:
  TermReplicator(WriterContext& context, const LogSummary& outbox);

  // Makes it read the outbox, unless it has seen `index`.
  void request_entries(Index index);
  // Returns a round that starts after this call, and that only an intact outbox gets confirmed.
  uint64_t request_round();
  // Also sends the log to `learner`, which is not in the set, until the next call.
  void set_learner(const std::optional<Replica>& learner);
  bool has_learner_caught_up() const;
  std::unexpected<Error> stop(std::string_view reason);

  bool is_stopped() const { return is_stopped_; }
  Term get_term() const { return term_; }
  const Control& get_control() const { return control_; }
  const CommitTracker& get_tracker() const { return tracker_; }
  // Returns null unless the entry is among the latest ones. The last committed one always is.
  const LogEntry* find_cached_entry(Index index) const;

 private:
  // The requests to one replica, up to the first failure.
  struct Pipeline {
    Replica replica;
    wire::LogPrefix sent_prefix{};
    uint64_t sent_round = 0;
    uint64_t sent_incarnation = 0;
    size_t in_flight_size = 0;
    TimePoint heartbeat_time{};
    Result<> result{};
  };

  Task<> follow_outbox();
  Task<Result<>> load_entries();
  Task<Result<std::vector<LogEntry>>> read_entries(Index after_index);
  // If the first entry is damaged, it is replaced with a replica's copy, or this is kCorruptData.
  Task<Result<std::vector<LogEntry>>> read_outbox(Index after_index, size_t max_size);
  Task<> scrub_outbox();
  Task<> repair_replica(Replica replica, Index index);
  Task<Result<>> append_marker(PublicKey key);
  // Runs `function` on the outbox. Stops instead if that has left the term or lost cached entries.
  template <typename Function, typename Output = std::invoke_result_t<Function&, LogTable&>>
  Task<Output> query_outbox(LogAccess access, Function function);

  // Sends a dropped replica the log until it names the new set, so that it confirms no old backup.
  Task<> retire_replica(Replica replica);
  Task<> follow_replica(Replica replica);
  Task<Result<>> run_pipeline(Replica replica);
  Task<Result<wire::LogPrefix>> find_common_prefix(Replica replica);
  // Ends the term if a member's log has a restore after `common_index`. That history may be
  // committed although its term is lower, since its replicas had forgotten this one's.
  Task<Result<>> detect_undone_restore(Replica replica, wire::LogReplicaState state,
                                       Index common_index);
  bool should_send(const Pipeline& pipeline) const;
  uint64_t get_admitted_incarnation(const Pipeline& pipeline) const;
  Task<> run_request(Pipeline& pipeline, Task<Result<>> request, size_t size);
  Task<Result<>> send_entries(Replica replica, wire::AppendLogRequest request, Index end_index,
                              uint64_t round);
  Task<Result<wire::AppendLogResponse>> call_append(Replica replica,
                                                    wire::AppendLogRequest request);

  WriterContext& context_;
  const Term term_;
  const Control control_;
  CommitTracker tracker_;
  // The end of the log as this process has seen it. Only these entries raise the commit index.
  std::deque<LogEntry> cache_;
  size_t cached_size_;
  uint64_t requested_round_ = 0;
  uint64_t started_round_ = 0;
  bool is_load_requested_ = false;
  bool is_stopped_ = false;
  std::optional<Replica> learner_;
  Index learner_index_ = 0;
  Condition load_requested_;
  Condition pipelines_changed_;
  TaskScope repairs_;
  TaskScope learner_scope_;
  TaskScope scope_;
};

}  // namespace larkspur::ledger_log
