#pragma once

#include <map>
#include <variant>

#include "ledger/log/entry.hpp"
#include "wire/ledger_log.pb.h"

namespace larkspur::ledger_log {

// Derives the commit index of one term from the replicas' responses, and decides when a restarted
// replica counts again. It performs no I/O, and ignores a key that is not in the set.
//
// A round is a number that the writer raises before it sends requests, so a confirmed round shows
// that the term was still the newest afterwards.
class CommitTracker {
 public:
  explicit CommitTracker(const Control& control);

  // Reports any response. `last_index` is that of the writer's log.
  void record_state(const PublicKey& key, const wire::LogReplicaState& state, Index last_index);
  // Reports that this response has accepted the log up to `index`, in a request of `round`.
  void record_match(const PublicKey& key, Index index);
  void record_round(const PublicKey& key, uint64_t round);
  void record_failure(const PublicKey& key);

  // Returns whether the writer must add a control entry for the replica, and report its index.
  bool needs_marker(const PublicKey& key) const;
  void record_marker(const PublicKey& key, uint64_t incarnation, Index index);
  uint64_t get_incarnation(const PublicKey& key) const;
  // Returns whether a request that ends at `index` admits the replica.
  bool may_admit(const PublicKey& key, Index index) const;

  // 0 until the term's first entry is committed.
  Index get_commit_index() const { return commit_index_; }
  uint64_t get_confirmed_round() const { return confirmed_round_; }
  // Returns whether a majority is reachable and admitted.
  bool has_majority() const;
  // Returns whether too many replicas have restarted for this term, but another can be won.
  bool needs_election() const;

 private:
  struct Unknown {};
  struct CatchingUp {
    Index target_index;
  };
  // The marker was written after the replica's start. Once the others have committed it, the log up
  // to it includes all that the replica can have forgotten.
  struct AwaitingMarker {
    Index marker_index;
  };
  struct Approved {
    Index required_index;
  };
  struct Admitted {
    Index match_index = 0;
    uint64_t round = 0;
  };
  struct Member {
    std::variant<Unknown, CatchingUp, AwaitingMarker, Approved, Admitted> phase;
    wire::LogReplicaState state;
    Index accepted_index = 0;
    bool is_reachable = false;
  };

  template <typename Phase>
  const Phase* find_phase(const PublicKey& key) const;
  // Returns the highest value that a majority has reached.
  uint64_t get_majority_value(uint64_t Admitted::* field) const;
  void approve_members();

  std::map<PublicKey, Member> members_;
  Index first_index_;
  Index commit_index_ = 0;
  uint64_t confirmed_round_ = 0;
};

}  // namespace larkspur::ledger_log
