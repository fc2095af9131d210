#pragma once

#include "replication/attestation_state.hpp"
#include "replication/section_tracker.hpp"
#include "rpc/ledger_client.hpp"

namespace larkspur::replication {

// Runs the AttestationState for the addresses of one subtree, with the counts of the view and the
// ledger. It counts the smallest enclosing range that has enough nodes for its own groups, present
// or not. Both sides of a partition thus count the same nodes, however wide their tables are.
class MajorityCheck {
 public:
  // `on_answer` is called after each answer of the ledger.
  MajorityCheck(ReplicationContext context, const SectionTracker& section, LedgerClient& ledger,
                std::function<void()> on_answer);

  const AttestationState& get_state() const { return state_; }
  AddressRange get_counted_range() const { return counted_range_; }

  // Starts again from a stored history, or with `needs_confirmation` from none.
  void reset_state(bool needs_confirmation);
  // Call after each change of the view. `peer_counts` has what the peers say of the known range.
  void update_state(AddressRange subtree, const SectionCounts& peer_counts);

 private:
  size_t get_min_node_count() const;
  // Ignores what the ledger has said.
  AddressRange select_range_by_history() const;
  // Returns whether counted_range_ has changed.
  bool apply_section_counts();
  SectionCounts count_nodes(AddressRange range) const;
  bool should_poll_ledger() const;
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
  TaskScope tasks_;
};

}  // namespace larkspur::replication
