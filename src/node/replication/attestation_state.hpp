#pragma once

#include <optional>
#include <variant>

#include "common/core/result.hpp"

namespace larkspur::replication {

// What a peer says of its section. See CompareListsResponse.
struct PeerReport {
  size_t node_count = 0;
  bool is_in_majority = false;
  bool operator==(const PeerReport&) const = default;
};

// The nodes of one range of sections, by the own history and by the peers.
struct SectionCounts {
  size_t present_count = 0;
  size_t holder_count = 0;       // The present nodes that have been active.
  size_t absent_count = 0;       // The remembered nodes that are not present.
  size_t lost_count = 0;         // See SectionNode::is_lost.
  size_t expected_count = 0;     // Most peers expect at least this many holders; 0 if unknown.
  size_t old_release_count = 0;  // The absent nodes of the table that may run release 0.4.0.
  bool has_absent_part = false;  // Most nodes of another range that others may count are absent.
  bool is_confirmed_by_peers = false;  // They are in the majority themselves.
};

// The active nodes of that range that are not present, by the ledger.
struct LedgerCounts {
  size_t answering_count = 0;
  size_t silent_count = 0;  // They stopped answering it within kIsolationTimeout.
  size_t known_count = 0;   // All that it remembers.
  // They are most nodes of another range around the addresses, which they may count instead.
  bool has_outnumbered_part = false;
};

// Decides whether a node is in the majority of its section, and so may attest. No timeout tells a
// partition from the loss of most nodes, so the ledger has the last word. It does no I/O.
// docs/design/attestation.md has the diagram.
class AttestationState {
 public:
  // The only state that attests.
  struct Majority {
    std::optional<size_t> section_size;  // By the ledger, once it has answered.
  };
  // So many nodes have just been lost that they may be restarting, or beyond a partition.
  struct Isolated {};
  // The ledger must confirm the majority, and its first call is running.
  struct Checking {};
  // The same after that call has failed, or while only the age of the history is in doubt.
  struct Unconfirmed {
    Error ledger_error;
  };
  // The present nodes are a minority if the ledger's silent or few other nodes count.
  struct SuspectedMinority {};
  // The present holders are a minority of the nodes that answer the ledger.
  struct Minority {};
  using State =
      std::variant<Majority, Isolated, Checking, Unconfirmed, SuspectedMinority, Minority>;

  // `receipt_count` receipts save a chunk. `needs_confirmation` is the stored value.
  AttestationState(size_t receipt_count, bool needs_confirmation);

  // The counts now cover nodes of which the node has no history.
  void require_confirmation();
  // The section may have grown while the node was away. So it attests only once the ledger has
  // answered, or its peers have confirmed it.
  void mark_history_as_old() { has_old_history_ = true; }
  // The counts now cover other nodes.
  void forget_section_size();

  void handle_section_counts(const SectionCounts& counts);
  // The call must have started after the last change of the state by handle_section_counts.
  void handle_ledger_counts(const Result<LedgerCounts>& counts);

  const State& get_state() const { return state_; }
  template <typename... States>
  bool is_in() const {
    return (std::holds_alternative<States>(state_) || ...);
  }
  // Fails with kSyncing, and a message for the operator, unless the state is Majority.
  Result<> check_majority() const;
  // Joiners that activated in a minority could make it a majority, so they wait for longer.
  bool may_activate(bool is_joiner) const;
  // Returns whether an answer of the ledger could change the state, now or later.
  bool needs_ledger_counts() const;
  // Returns whether most peers expect far more holders than are present.
  bool is_minority_by_peers() const;
  // Returns whether the node began without a history or was in a minority, and the ledger has not
  // confirmed it since. A restart must not reset that.
  bool needs_confirmation() const { return needs_confirmation_; }

 private:
  bool has_lost_majority() const;
  bool requires_ledger() const;
  State judge_ledger_counts(const LedgerCounts& ledger) const;

  size_t receipt_count_;
  State state_ = Majority();
  SectionCounts section_;
  bool needs_confirmation_;
  bool has_old_history_ = false;
};

}  // namespace larkspur::replication
