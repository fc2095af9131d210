#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/protocol/types.hpp"
#include "wire/signed.pb.h"

namespace larkspur {

// The ledger may be the faulty party, so each section honors only this many open suspensions.
constexpr size_t get_suspension_limit(int section_depth) {
  return 4 * (static_cast<size_t>(section_depth) + 1);
}

// The revoked and suspended nodes, as a function of the ledger's signed sequence alone.
class SanctionList {
 public:
  // Applies a verified entry. Returns false, without effect, unless it continues the sequence.
  bool apply(const wire::Revocation& entry);
  // Returns the sequence number of the last entry, or 0.
  uint64_t get_sequence() const { return sequence_; }

  bool is_revoked(const NodeId& id) const { return revoked_ids_.contains(id); }
  // An entry that release 0.4.0 has signed names no key.
  bool is_revoked_key(const PublicKey& key) const { return revoked_keys_.contains(key); }
  // Whether the ledger has suspended the node, also beyond the limit of its section.
  bool has_open_suspension(const NodeId& id) const { return open_suspensions_.contains(id); }
  // Whether the node has lost its rank: its suspension is among the get_suspension_limit()
  // lowest-numbered open ones of its section.
  bool is_suspended(const NodeId& id, int section_depth) const;
  std::vector<NodeId> list_suspended(int section_depth) const;

 private:
  uint64_t sequence_ = 0;
  std::set<NodeId> revoked_ids_;
  std::set<PublicKey> revoked_keys_;
  std::map<NodeId, uint64_t> open_suspensions_;  // The values are sequence numbers.
};

}  // namespace larkspur
