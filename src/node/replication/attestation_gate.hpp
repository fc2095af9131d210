#pragma once

#include <map>

#include "node/replication/majority_check.hpp"

namespace larkspur::replication {

// Runs a MajorityCheck for the own section, and one for each other part of a wider table. It
// supplies the counts of the peers, and stores what must outlast a restart.
class AttestationGate {
 public:
  AttestationGate(ReplicationContext context, PersistentState& persistent_state,
                  SectionTracker& section);

  // Returns the state in the own section.
  const AttestationState& get_state() const { return own_check_.get_state(); }
  // Fails with kSyncing if `target` is in another section, whose majority the node may not reach.
  Result<> check_other_section(Position target) const;

  // Records the report of a peer's CompareListsResponse. A node that catches up may have no
  // history, and is thereby isolated together with its peers.
  void record_peer_count(uint64_t peer, const PeerReport& report);
  void clear_peer_counts();
  // Returns the node_count of the report for the peer with `caller_key`, which knows the nodes of
  // `range`.
  size_t count_expected_nodes(const PublicKey& caller_key, AddressRange range) const;

 private:
  void update_state();
  SectionCounts summarize_peer_reports() const;
  void save_state();

  ReplicationContext context_;
  PersistentState& persistent_state_;
  const SectionTracker& section_;
  LedgerClient ledger_;
  MajorityCheck own_check_;
  std::map<AddressRange, MajorityCheck> other_checks_;  // By the subtrees beside the own id.
  std::map<uint64_t, PeerReport> counts_by_peer_;
  std::set<uint64_t> current_release_peers_;  // Release 0.4.0 never reports is_in_majority.
};

}  // namespace larkspur::replication
