#pragma once

#include <map>

#include "replication/attestation_state.hpp"
#include "replication/section_tracker.hpp"
#include "rpc/ledger_client.hpp"

namespace larkspur::replication {

// Runs an AttestationState: it supplies the counts of the view, the peers and the ledger, and
// stores what must outlast a restart.
class AttestationGate {
 public:
  AttestationGate(ReplicationContext context, PersistentState& persistent_state,
                  SectionTracker& section);

  const AttestationState& get_state() const { return state_; }

  // Records the node_count of a peer's CompareListsResponse. A node that catches up may have no
  // history, and is thereby isolated together with its peers.
  void record_peer_count(uint64_t peer, size_t node_count);
  void clear_peer_counts();
  // Returns that node_count for the peer with `caller_key`, which knows the nodes of `range`.
  size_t count_expected_nodes(const PublicKey& caller_key, AddressRange range) const;

 private:
  void update_state();
  SectionCounts count_section_nodes() const;
  bool should_poll_ledger() const;
  Task<> poll_ledger();
  Task<Result<LedgerCounts>> fetch_ledger_counts();

  ReplicationContext context_;
  PersistentState& persistent_state_;
  const SectionTracker& section_;
  LedgerClient ledger_;
  AttestationState state_;
  std::map<uint64_t, size_t> counts_by_peer_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
