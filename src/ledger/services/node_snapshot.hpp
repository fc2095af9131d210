#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "common/protocol/placement.hpp"

namespace larkspur::ledger {

// The nodes that answered one census. Immutable, so any thread may read it.
class NodeSnapshot {
 public:
  static constexpr Duration kMaxAbsence = 72h;

  struct DepartedNode {
    RecordPtr record;
    TimePoint departure_time;
  };

  // The nodes that `previous` has and `records` lack have departed at `now`.
  explicit NodeSnapshot(std::vector<RecordPtr> records, const NodeSnapshot* previous = nullptr,
                        TimePoint now = {}, std::set<NodeId> suspended_ids = {},
                        std::map<NodeId, Amount> prices = {},
                        const std::map<NodeId, uint64_t>& chunk_counts = {});

  std::span<const RecordPtr> get_records() const { return records_; }
  // Returns the nodes that answered an earlier census of the last days, but not this one.
  std::span<const DepartedNode> get_departed_nodes() const { return departed_nodes_; }
  // Returns whether the chunks in the node's index count as copies. A suspended node has not proved
  // them, and one that has withdrawn its positions without leaving may have a failed disk.
  bool is_index_trusted(const NodeRecord& record) const {
    return !suspended_ids_.contains(record.id) &&
           (record.has_positions() || record.state == NodeState::kLeaving);
  }
  // Returns 0 if the node has named no price.
  Amount get_price(const NodeId& id) const;

  // Returns whether the node has answered each census since `time`, and never with fewer chunks.
  bool has_kept_chunks_since(const NodeId& id, TimePoint time) const;

  // Returns null unless the node has answered.
  RecordPtr find_record(const NodeId& id) const;
  // Returns the nodes among which the holders of `target` are: those of its section, or of a wider
  // range if the section is sparse or any node is still splitting.
  std::span<const RecordPtr> get_neighbors(Position target) const;

 private:
  struct ChunkCount {
    uint64_t value = 0;
    TimePoint growth_start_time;
  };

  std::vector<RecordPtr> records_;  // In id order.
  std::set<NodeId> suspended_ids_;
  std::map<NodeId, Amount> prices_;
  std::map<NodeId, ChunkCount> chunk_counts_;
  std::vector<DepartedNode> departed_nodes_;
  int min_section_depth_ = kMaxSectionDepth;
};

using SnapshotPtr = std::shared_ptr<const NodeSnapshot>;

// Returns whether the node has not finished its move to the network's section depth.
bool is_splitting(const NodeRecord& record, const NetworkParameters& parameters);

}  // namespace larkspur::ledger
