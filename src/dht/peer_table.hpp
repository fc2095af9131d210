#pragma once

#include <vector>

#include "dht/record_index.hpp"

namespace larkspur::membership {
class Pinger;
}  // namespace larkspur::membership

namespace larkspur::dht {

inline constexpr size_t kNeighborCount = 32;
// Syncing nodes must not crowd out the nodes that hold the data.
inline constexpr size_t kActiveNeighborCount = 32;
inline constexpr size_t kBucketSize = 4;

// The proof that this node dialled a peer and got its current record. Only Pinger makes one; every
// other RecordPtr is a mere candidate.
class VerifiedPeer {
 public:
  const RecordPtr& get_record() const { return record_; }
  // Returns the sequence of this node's record that the peer has.
  uint64_t get_acknowledged_sequence() const { return acknowledged_sequence_; }
  bool is_overloaded() const { return is_overloaded_; }

 private:
  friend class membership::Pinger;
  VerifiedPeer(RecordPtr record, uint64_t acknowledged_sequence, bool is_overloaded)
      : record_(std::move(record)),
        acknowledged_sequence_(acknowledged_sequence),
        is_overloaded_(is_overloaded) {}

  RecordPtr record_;
  uint64_t acknowledged_sequence_;
  bool is_overloaded_;
};

struct PeerStatus {
  TimePoint heartbeat_time;  // When a heartbeat is due, if the peer is monitored.
  TimePoint dial_time;       // When the peer last answered on a new connection.
  TimePoint contact_time;    // When it last sent or answered a ping, on any connection.
  uint64_t acknowledged_sequence = 0;
  bool is_present = false;
  bool is_monitored = false;
  bool is_suspect = false;
  bool is_in_check = false;
  bool is_reported = false;    // Another node has evicted it since dial_time.
  bool is_overloaded = false;  // It said so in its last ping or answer.

  // A dial would add to an overloaded peer's load, so its heartbeats decide.
  void raise_suspicion() { is_suspect |= !is_overloaded || !is_monitored; }
  void record_successful_dial(TimePoint time) {
    dial_time = time;
    is_suspect = false;
    is_reported = false;
  }
};

// One of the node's own positions, and the distances within which it keeps every node.
struct Neighborhood {
  Position position = 0;
  uint64_t radius = kUnboundedRadius;
  uint64_t active_radius = kUnboundedRadius;

  uint64_t get_radius(PositionSet set) const {
    return set == PositionSet::kActive ? std::max(radius, active_radius) : radius;
  }
};

// The verified peers of a node: the neighbors of each of its positions, and kBucketSize active
// nodes in each Kademlia bucket of each position. A peer counts in every bucket that one of its
// positions falls in.
class PeerTable {
 public:
  explicit PeerTable(FailureDomain failure_domain) : failure_domain_(failure_domain) {}

  void set_own_positions(std::span<const Position> positions);
  std::span<const Neighborhood> get_neighborhoods() const { return neighborhoods_; }

  bool is_neighbor(const NodeRecord& record) const;
  // Returns whether `record` is in the inner half of a neighborhood.
  bool is_close_neighbor(const NodeRecord& record) const;
  // Returns whether the table would keep `record` for one of its buckets.
  bool fills_bucket(const NodeRecord& record) const;
  bool is_full() const;

  PeerStatus& insert_peer(const VerifiedPeer& peer);
  // Replaces a peer's record by one with the same endpoint.
  void update_record(RecordPtr record);
  void erase_peer(const NodeId& id);
  // Removes the peers that are neither neighbors, nor monitored, nor needed for a bucket. Returns
  // their number.
  size_t prune_peers();

  const RecordIndex& get_index() const { return index_; }
  size_t get_peer_count() const { return index_.get_record_count(); }
  // Returns null unless the node is a peer. The pointer is valid until the next insertion.
  PeerStatus* find_status(const NodeId& id);
  // Indexed as RecordIndex::get_slots.
  std::span<PeerStatus> get_statuses() { return statuses_; }

  // Returns whether the table has every node of `set` within `distance` of `target`.
  bool covers_range(Position target, uint64_t distance, PositionSet set) const;
  // Returns whether `target` is in or next to a neighborhood.
  bool is_near(Position target) const;
  // Returns the buckets of one position that have too few nodes and are not known to have no more.
  std::vector<AddressRange> list_short_buckets(const Neighborhood& neighborhood) const;
  // Derives the number of dialable nodes from the radii.
  double estimate_node_count(size_t positions_per_node) const;

 private:
  RecordIndex::Slot store_record(RecordPtr record);
  bool has_bucket_below(const NodeRecord& record, size_t node_count) const;
  void update_radii(Neighborhood& neighborhood) const;
  // Updates the derived values after the index has changed. Either record may be null.
  void apply_change(const RecordPtr& old_record, const RecordPtr& new_record);

  FailureDomain failure_domain_;
  RecordIndex index_;
  std::vector<PeerStatus> statuses_;
  std::vector<Neighborhood> neighborhoods_;
  size_t active_peer_count_ = 0;
};

}  // namespace larkspur::dht
