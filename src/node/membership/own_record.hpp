#pragma once

#include <functional>

#include "common/rpc/network_context.hpp"

namespace larkspur::membership {

// The node's current signed record.
//
// Its sequence must exceed that of every earlier record, which three sources ensure together: the
// wall clock, the stored sequence, and any higher record that a peer still has.
class OwnRecord {
 public:
  OwnRecord(NetworkContext context, NodeIdentity identity, Endpoint endpoint);

  // Is called after each new record.
  std::function<void()> on_change = [] {};

  const RecordPtr& get_record() const { return record_; }
  const KeyPair& get_key_pair() const { return identity_.key_pair; }

  // Both sign a new record unless nothing changes.
  void set_route(Endpoint endpoint, RelayRoute route);
  void set_positions(NodeState state, const Bands& bands);
  // Signs a record without positions, and no other one afterwards. It does not call on_change.
  void sign_final_record();

  // Signs a new record unless the current sequence is at least `sequence`.
  void exceed_sequence(uint64_t sequence);
  // Calls exceed_sequence if `encoded` is a valid record of this node.
  void supersede_record(std::string_view encoded);

 private:
  Result<RecordPtr> sign_announcement(NodeAnnouncement announcement) const;
  void replace_record(const NodeAnnouncement& announcement);

  NetworkContext context_;
  NodeIdentity identity_;
  RecordPtr record_;
  bool is_final_ = false;
};

}  // namespace larkspur::membership
