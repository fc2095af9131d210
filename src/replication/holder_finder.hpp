#pragma once

#include "replication/replication_context.hpp"

namespace larkspur::replication {

// Finds the holders of addresses that may lie beyond the own table. One lookup serves all nearby
// addresses, so ask in address order. Not for concurrent use.
class HolderFinder {
 public:
  explicit HolderFinder(ReplicationContext context) : context_(context) {}

  // Returns the members and then the standbys of `address` as they are without this node.
  Task<Result<std::vector<RecordPtr>>> find_other_holders(ChunkAddress address);
  uint64_t get_lookup_count() const { return lookup_count_; }

 private:
  std::vector<RecordPtr> rank_neighbors(Position target) const;
  bool is_exact(Position target, const std::vector<RecordPtr>& ranking) const;

  ReplicationContext context_;
  uint64_t lookup_count_ = 0;
  Position lookup_target_ = 0;
  std::optional<TimePoint> lookup_time_;
  std::vector<RecordPtr> neighbors_;
  // `neighbors_` has every node within this distance of the lookup's target.
  uint64_t radius_ = 0;
};

}  // namespace larkspur::replication
