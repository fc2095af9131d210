#pragma once

#include "ledger/log/recovery.hpp"

namespace larkspur::ledger_log {

// Wins terms for one process, one attempt at a time. An attempt polls the replicas, collects their
// promises, confirms those, and starts the term in the outbox.
class Elector {
 public:
  explicit Elector(WriterContext& context) : context_(context) {}

  // Continues the newest log with its set, or creates the first set. Once the process has had a
  // term, it yields to a running writer of a higher one.
  Task<Result<LogSummary>> win_term();
  // The first entry of `term` must be committed, and `replicas` differ from its set by one member.
  Task<Result<LogSummary>> change_set(Term term, ReplicaSet current, ReplicaSet replicas);
  Task<Result<LogSummary>> force_set(ReplicaSet replicas);

  // Replaces the outbox's last control entry, if it is damaged, with that of a seed or another
  // host.
  Task<> repair_control_entry();

  // Reports that the process writes in the term of `outbox`.
  void record_term(const LogSummary& outbox);

  // As of the running or the last attempt. The state is never kWriting.
  WriterState get_state() const { return state_; }
  const ReplicaSet& get_replicas() const { return replicas_; }

 private:
  using Votes = std::vector<Vote>;
  using Goal = std::function<bool(const Votes&)>;
  using Filter = std::function<bool(const Vote&, bool is_granted)>;

  struct Round {
    Term term;
    Filter filter;
    size_t pending_count;
    Condition answered;
    Votes votes{};
  };
  struct Poll {
    LogCopy newest;
    Votes votes;
    Term max_term = 0;  // Of the outbox, the newest log and this process.
    std::vector<Result<Replica>> seeds;
    std::vector<HostPort> hosts;  // The seed and fallback hosts at its start.
    int host_list_count = 0;      // How many of those two lists it has asked.
  };

  // Follows the sets in the replicas' logs to the newest one. With `additional` replicas it also
  // asks those, and waits for all.
  Task<Result<Poll>> poll_replicas(ReplicaSet additional);
  // Adds the seed hosts, and later the fallback hosts. Returns false once there is no new one.
  Task<bool> add_further_hosts(Poll& poll, ReplicaSet& additional);
  Task<std::vector<Result<Replica>>> identify_hosts(std::vector<HostPort> hosts);
  // Returns the hosts that the seeds of `poll` leave to be asked.
  std::vector<HostPort> list_remaining_hosts(const Poll& poll) const;
  // Fails if the nodes of `poll` know of other hosts that may have the log.
  Task<Result<>> confirm_hosts(const Poll& poll);
  bool may_have_lost_commit(const Control& control, Votes votes) const;
  Task<Result<LogSummary>> create_first_set(Poll poll);
  // Needs the promises of all of `control.replicas`, and takes those of the other polled replicas.
  Task<Result<LogSummary>> install_set(Poll poll, Term term_step, Control control);
  // Returns the votes of replicas that have all had the promise of `term` at the same time.
  Task<Result<Votes>> collect_promises(ReplicaSet targets, Term term, Goal goal,
                                       bool waits_for_all);
  // Sends `term` to `targets`, until all have answered or the votes that pass `filter` meet `goal`.
  Task<Votes> run_round(ReplicaSet targets, Term term, Filter filter, Goal goal);
  Task<> request_vote(Replica replica, Round& round);
  void set_state(WriterState state);

  WriterContext& context_;
  WriterState state_ = WriterState::kRecovering;
  ReplicaSet replicas_;
  // Keeps two processes from choosing one term if the replicas forget both promises.
  Term restore_term_offset_ = context_.random.generate_below(Term{1} << 19);
  uint64_t log_id_ = 0;
  Term own_term_ = 0;  // The highest one that this process has requested or written in.
  bool has_had_term_ = false;
  bool needs_all_votes_ = false;  // The first quorum of the last attempt did not decide the log.
};

}  // namespace larkspur::ledger_log
