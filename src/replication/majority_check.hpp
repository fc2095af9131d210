#pragma once

#include "replication/section_tracker.hpp"
#include "rpc/ledger_client.hpp"

namespace larkspur::replication {

// No timeout tells a partition from the loss of most nodes, so the ledger decides. A node that
// lacks many nodes of its section, or remembers none, attests only if the ledger answers and cannot
// reach many others either.
class MajorityCheck {
 public:
  MajorityCheck(ReplicationContext context, PersistentState& state, const SectionTracker& section)
      : context_(context),
        state_(state),
        section_(section),
        ledger_(context, context.transport, context.network),
        tasks_(context.loop) {}

  // Starts a check if the view requires one, and once in each process.
  void update_state();
  // Returns whether the first attempt of a required check has yet to end.
  bool is_pending() const { return !has_result_ && is_required(); }
  // Fails with kSyncing while the node must not attest.
  const Result<>& get_result() const { return result_; }
  // Returns whether, by the ledger's last answer, the nodes of the view that have been active are a
  // minority. A joiner must not activate then, or enough joiners would make them a majority.
  bool is_outnumbered() const { return is_outnumbered_; }

 private:
  bool is_required() const;
  // Counts the nodes that have left after `min_time` as missing.
  bool lacks_many_nodes(TimePoint min_time) const;
  // Returns whether the view would be a minority if all absent nodes ran, also those that only the
  // ledger remembers.
  bool may_be_minority() const;
  Task<> run_checks();
  // Returns whether the ledger reaches so many other nodes that those of the view are a minority.
  Task<Result<bool>> query_minority();
  // Returns the ledger's count of the active nodes that are missing from `view`.
  Task<Result<size_t>> count_other_nodes(placement::ViewPtr view, Duration grace_period);

  ReplicationContext context_;
  PersistentState& state_;
  const SectionTracker& section_;
  LedgerClient ledger_;
  TimePoint confirmation_time_ = TimePoint::min();  // The ledger has confirmed earlier absences.
  size_t known_node_count_ = 0;  // In the section, present or not, by the ledger's last answer.
  bool has_started_ = false;
  bool has_result_ = false;  // Of the running check.
  bool is_outnumbered_ = false;
  Result<> result_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
