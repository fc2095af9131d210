#pragma once

#include <span>
#include <vector>

#include "protocol/placement.hpp"

namespace larkspur::ledger {

// The nodes that answered one census. Immutable, so any thread may read it.
class NodeSnapshot {
 public:
  struct DepartedNode {
    RecordPtr record;
    TimePoint departure_time;
  };

  // The nodes that `previous` has and `records` lack have departed at `now`.
  explicit NodeSnapshot(std::vector<RecordPtr> records, const NodeSnapshot* previous = nullptr,
                        TimePoint now = {});

  std::span<const RecordPtr> get_records() const { return records_; }
  // Returns the nodes that answered an earlier census of the last days, but not this one.
  std::span<const DepartedNode> get_departed_nodes() const { return departed_nodes_; }
  // Returns null unless the node has answered.
  RecordPtr find_record(const NodeId& id) const;
  // Returns the nodes among which the holders of `target` are: those of its section, or of a wider
  // range if the section is sparse or any node is still splitting.
  std::span<const RecordPtr> get_neighbors(Position target) const;

 private:
  std::vector<RecordPtr> records_;  // In id order.
  std::vector<DepartedNode> departed_nodes_;
  int min_section_depth_ = kMaxSectionDepth;
};

using SnapshotPtr = std::shared_ptr<const NodeSnapshot>;

// Returns whether the node has not finished its move to the network's section depth.
bool is_splitting(const NodeRecord& record, const NetworkParameters& parameters);

}  // namespace larkspur::ledger
