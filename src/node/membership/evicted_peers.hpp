#pragma once

#include <map>

#include "common/dht/peer_table.hpp"

namespace larkspur::membership {

// The siblings that this node has evicted, and those of them that are returning: another node has
// reached them again, and this one has yet to dial them. After a partition those dials can take a
// minute, in which no farther node may take a returning peer's rank.
class EvictedPeers {
 public:
  void record_eviction(const NodeRecord& record, TimePoint now);
  // Returns whether the peer had been evicted.
  bool record_admission(const NodeId& id);
  // Returns whether the node of `record` has become a returning one. That requires the address that
  // this node has verified before, and happens at most once in kMaxFailureDetectionTime.
  // An eviction permits it for kHistoryLifetime, which bounds the records that a sibling can
  // replay.
  bool record_return(const RecordPtr& record, TimePoint now);
  void cancel_return(const NodeId& id);
  // Records that a sibling has signed `record`, which has no positions.
  void record_withdrawal(const RecordPtr& record, TimePoint now);
  // Returns whether the peer was evicted with an older record than `record`.
  bool is_superseded_by(const NodeRecord& record) const;
  // Returns whether the peer was evicted after `time`, and `record` is no newer than it had then.
  bool was_evicted_since(const NodeRecord& record, TimePoint time) const;
  // Returns whether a withdrawal is newer than `record`.
  bool is_withdrawn(const NodeRecord& record) const;
  // Returns the withdrawals after `time`, in id order. They are kept for kMaxGracePeriod.
  std::vector<RecordPtr> list_withdrawals_since(TimePoint time) const;

  bool contains(const NodeId& id) const { return evictions_.contains(id); }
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
    uint64_t sequence;
  };
  struct Withdrawal {
    RecordPtr record;
    TimePoint time;
  };
  struct Return {
    RecordPtr record;  // Null once it is cancelled.
    TimePoint expiry_time;
  };

  std::map<NodeId, Eviction> evictions_;
  std::map<NodeId, Return> returns_;
  std::map<NodeId, Withdrawal> withdrawals_;
};

}  // namespace larkspur::membership
