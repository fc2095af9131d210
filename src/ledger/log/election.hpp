#pragma once

#include "common/core/task_scope.hpp"
#include "ledger/log/recovery.hpp"

namespace larkspur::ledger_log {

// Wins terms for one process, one attempt at a time. An attempt polls the replicas, collects their
// promises, confirms those, and starts the term in the outbox.
class Elector {
 public:
  explicit Elector(WriterContext& context) : context_(context) {}

  // Continues the newest log with its set, or creates the first set. While another process writes,
  // it fails, and replays that process's entries in the background.
  Task<Result<LogSummary>> win_term();
  // The first entry of `term` must be committed with the set `current`, from which that of
  // `changed` differs by at most one member.
  Task<Result<LogSummary>> change_set(Term term, ReplicaSet current, Control changed);
  Task<Result<LogSummary>> force_set(ReplicaSet replicas);

  // Replaces the outbox's last control entry, if it is damaged, with that of a seed or another
  // host.
  Task<> repair_control_entry();

  // Reports that the process writes in the term of `outbox`.
  void record_term(const LogSummary& outbox);

  // As of the running or the last attempt. The state is never kWriting.
  WriterState get_state() const { return state_; }
  const Control& get_control() const { return control_; }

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
  // Fails, and follows, if another process writes or has to create the first set.
  Result<> yield_to_other_writer(const Votes& votes);
  // Returns whether a process other than this one may still reach a majority.
  bool has_other_writer(const Votes& votes) const;
  Task<> follow_writer(Votes votes);
  bool may_have_lost_commit(const Control& control, Votes votes) const;
  Task<Result<LogSummary>> create_first_set(Poll poll);
  // Needs the promises of all of `control.replicas`, and takes those of the other polled replicas.
  Task<Result<LogSummary>> install_set(Poll poll, Term term_step, Control control);
  // Returns the votes of replicas that have all had the promise of `term` at the same time.
  Task<Result<Votes>> collect_promises(ReplicaSet targets, Term term, Goal goal,
                                       bool waits_for_all);
  // Asks the voters of `promises` so far again, and adds the result to `confirmations`.
  Task<> confirm_promises(Round& promises, Goal goal, std::vector<Votes>& confirmations);
  // Sends `term` to `targets`, until all have answered or the votes that pass `filter` meet `goal`.
  // It then waits up to `extra_delay` for the rest.
  Task<Votes> run_round(ReplicaSet targets, Term term, Filter filter, Goal goal,
                        Duration extra_delay = 0s);
  Task<> request_vote(Replica replica, Round& round);
  void set_state(WriterState state);

  WriterContext& context_;
  WriterState state_ = WriterState::kRecovering;
  Control control_;  // Of the newest log.
  // Keeps two processes from choosing one term if the replicas forget both promises.
  Term restore_term_offset_ = context_.random.generate_below(Term{1} << 19);
  Term requested_term_ = 0;  // The highest one of each kind.
  Term won_term_ = 0;
  // Until then the replicas' last caller can be this process's dead predecessor, so it does not
  // wait.
  TimePoint preemption_deadline_ =
      context_.loop.get_time() + (context_.options.is_standby ? 0s : kTakeoverTimeout);
  bool is_writer_ = !context_.options.is_standby;  // False while it follows.
  bool needs_all_votes_ = false;  // The first quorum of the last attempt lacked an entry.
  std::string follower_error_;
  TaskScope follower_{context_.loop};
};

}  // namespace larkspur::ledger_log
