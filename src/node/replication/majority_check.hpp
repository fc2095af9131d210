#pragma once

#include "common/rpc/ledger_client.hpp"
#include "node/replication/attestation_state.hpp"
#include "node/replication/section_tracker.hpp"

namespace larkspur::replication {

// Runs the AttestationState for the addresses of one subtree, with the counts of the view and the
// ledger. It counts the smallest enclosing range that has enough nodes for its own groups, present
// or not, however wide the table is. The other side of a partition may remember more nodes, and so
// count a smaller range. This side therefore must not be outnumbered in a smaller range either.
class MajorityCheck {
 public:
  // `on_answer` is called after each answer of the ledger.
  MajorityCheck(ReplicationContext context, const SectionTracker& section, LedgerClient& ledger,
                std::function<void()> on_answer);

  const AttestationState& get_state() const { return state_; }
  AddressRange get_counted_range() const { return counted_range_; }

  // Starts again from a stored history, or with `needs_confirmation` from none.
  void reset_state(bool needs_confirmation);
  // See AttestationState::mark_history_as_old. Call update_state afterwards.
  void mark_history_as_old() { state_.mark_history_as_old(); }
  // Call after each change of the view. `peer_counts` has what the peers say of the known range.
  void update_state(AddressRange subtree, const SectionCounts& peer_counts);

 private:
  size_t get_min_node_count() const;
  // Ignores what the ledger has said.
  AddressRange select_range_by_history() const;
  // Returns whether counted_range_ has changed.
  bool apply_section_counts();
  SectionCounts count_nodes(AddressRange range) const;
  // Returns whether `other_count` nodes of a range that is too small to be counted, and that has
  // had `known_count` absent ones, could attest for it beyond a partition.
  bool is_outnumbered(size_t present_count, size_t other_count, size_t known_count) const;
  // Returns whether absent nodes of release 0.4.0, which count the whole table, may have most of
  // it.
  bool may_old_release_attest() const;
  bool should_poll_ledger() const;
  void schedule_routine_poll();
  Task<> poll_ledger();
  // Also sets ledger_depth_.
  Task<Result<LedgerCounts>> fetch_deciding_counts();
  Task<Result<LedgerCounts>> fetch_ledger_counts(AddressRange range);

  ReplicationContext context_;
  const SectionTracker& section_;
  LedgerClient& ledger_;
  std::function<void()> on_answer_;
  AttestationState state_;
  AddressRange subtree_;
  AddressRange counted_range_;
  int ledger_depth_ = 0;  // Of the smallest range in which the ledger has found enough nodes.
  SectionCounts peer_counts_;
  bool is_routine_poll_due_ = false;
  Timer routine_timer_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
