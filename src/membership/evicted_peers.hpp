#pragma once

#include <map>

#include "dht/peer_table.hpp"

namespace larkspur::membership {

// The siblings that this node has evicted, and those of them that are returning: another node has
// reached them again, and this one has yet to dial them. After a partition those dials can take a
// minute, in which no farther node may take a returning peer's rank.
class EvictedPeers {
 public:
  // An older eviction permits no return, which bounds the records that a sibling can replay.
  static constexpr Duration kEvictionLifetime = 1h;

  void record_eviction(const NodeRecord& record, TimePoint now);
  // Returns whether the peer had been evicted.
  bool record_admission(const NodeId& id);
  // Returns whether the node of `record` has become a returning one. That requires the address that
  // this node has verified before, and happens at most once in kMaxFailureDetectionTime.
  bool record_return(const RecordPtr& record, TimePoint now);
  void cancel_return(const NodeId& id);

  // Returns whether the peer is evicted, and no other node has reported that it has reached it.
  bool is_absent(const NodeId& id) const {
    return evictions_.contains(id) && !returns_.contains(id);
  }
  bool is_returning(const NodeId& id, TimePoint now) const;
  std::vector<RecordPtr> list_returning_peers(TimePoint now) const;
  // Counts the peers that were evicted after `time`, and not admitted since.
  size_t count_evictions_since(TimePoint time) const;

 private:
  struct Eviction {
    IpAddress address;
    TimePoint time;
  };
  struct Return {
    RecordPtr record;  // Null once it is cancelled.
    TimePoint expiry_time;
  };

  std::map<NodeId, Eviction> evictions_;
  std::map<NodeId, Return> returns_;
};

}  // namespace larkspur::membership
