#pragma once

#include "common/dht/record_index.hpp"

namespace larkspur::membership {
class Pinger;
}  // namespace larkspur::membership

namespace larkspur::dht {

inline constexpr size_t kBucketSize = 4;
inline constexpr size_t kMaxPeerCount = 4096;

// The proof that a new connection over the peer's advertised route brought its current record. Only
// Pinger makes one; every other RecordPtr is a mere candidate.
class VerifiedPeer {
 public:
  const RecordPtr& get_record() const { return record_; }

 private:
  friend class membership::Pinger;
  explicit VerifiedPeer(RecordPtr record) : record_(std::move(record)) {}

  RecordPtr record_;
};

// Returns whether a verification of `verified` also holds for its node's record `other`: they have
// one endpoint, or one failure domain and a common relay.
bool has_same_route(const NodeRecord& verified, const NodeRecord& other);

// The Kademlia table of a node, on node ids. Its sibling list has every node of one subtree around
// the own id, normally the section. Each bucket above it has kBucketSize nodes that are not
// relayed.
class PeerTable {
 public:
  explicit PeerTable(uint64_t own_id_prefix) : own_id_prefix_(own_id_prefix) {}

  // Sets the prefix length of the sibling list, and removes the peers that no longer fit.
  void set_depth(int depth);
  int get_depth() const { return depth_; }
  AddressRange get_sibling_range() const { return get_own_subtree(depth_); }
  AddressRange get_own_subtree(int depth) const {
    return AddressRange::from_prefix(own_id_prefix_, depth);
  }
  // Returns the ids that share exactly `index` leading bits with the own id.
  AddressRange get_bucket_range(int index) const {
    return AddressRange::from_prefix(own_id_prefix_ ^ (Position{1} << (63 - index)), index + 1);
  }
  bool is_sibling(const NodeRecord& record) const {
    return get_sibling_range().contains(record.id.get_prefix());
  }

  // Returns whether the table would keep `record`.
  bool has_room_for(const NodeRecord& record) const;
  void insert_peer(const VerifiedPeer& peer) { index_.insert_record(peer.get_record()); }
  // Replaces a peer's record by one with the same route.
  void update_record(RecordPtr record);
  void erase_peer(const NodeId& id) { index_.erase_record(id.get_prefix()); }
  void clear_peers() { index_ = {}; }

  const RecordIndex& get_index() const { return index_; }
  std::span<const RecordPtr> get_siblings() const {
    return index_.get_records(get_sibling_range());
  }
  size_t get_peer_count() const { return index_.get_record_count(); }

 private:
  uint64_t own_id_prefix_;
  int depth_ = 0;
  RecordIndex index_;
};

}  // namespace larkspur::dht
