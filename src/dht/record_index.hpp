#pragma once

#include <absl/container/btree_set.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "core/random.hpp"
#include "protocol/placement.hpp"

namespace larkspur::dht {

inline constexpr uint64_t kUnboundedRadius = std::numeric_limits<uint64_t>::max();

// The arguments of rank_nodes.
struct Query {
  Position target = 0;
  size_t count = 0;
  PositionSet set = PositionSet::kActive;
  FailureDomain failure_domain = FailureDomain::kNode;
};

// At most one record per node, with a sorted index of all positions. A query costs time in
// proportion to its result, not to the number of records.
//
// Each record has a slot, which does not change until it is erased. Nodes are keyed by the first 64
// bits of their id, which a node cannot choose.
class RecordIndex {
 public:
  using Slot = uint32_t;
  static constexpr size_t kMaxRecordCount = size_t{1} << 19;

  // Replaces the record of the same node.
  Slot insert_record(RecordPtr record);
  void erase_record(Slot slot);

  std::optional<Slot> find_slot(uint64_t id_prefix) const;
  // Returns null unless the node is present.
  RecordPtr find_record(const NodeId& id) const;
  // Indexed by slot. A free slot is null.
  std::span<const RecordPtr> get_slots() const { return records_; }
  size_t get_record_count() const { return slots_by_id_prefix_.size(); }
  std::vector<RecordPtr> list_records() const;
  // Returns at most `count` distinct records.
  std::vector<RecordPtr> sample_records(Random& random, size_t count) const;

  // Returns rank_nodes of the records and `extra_record`, which may be null.
  std::vector<RecordPtr> rank_records(const Query& query,
                                      const RecordPtr& extra_record = nullptr) const;
  // Both return the nodes of the ranking, and those that it skips for their failure domain, nearest
  // first. They are cheaper than rank_records, because they read no record.
  std::vector<RecordPtr> list_nearest_records(const Query& query) const;
  std::vector<Slot> list_nearest_slots(const Query& query) const;
  // Returns an upper bound of the distance of the last node of the ranking, or kUnboundedRadius if
  // the ranking is shorter than query.count.
  uint64_t compute_radius(const Query& query) const;
  // Returns the number of nodes with an active position in `range`, at most `limit`.
  size_t count_active_nodes(AddressRange range, size_t limit) const;

 private:
  // Calls `visit(entry)` in the order of increasing distance until it returns false.
  template <typename Visit>
  void visit_nearest(Position target, Visit visit) const;
  // Appends the slots that `query` can rank, and returns compute_radius(query).
  uint64_t collect_nearest(const Query& query, std::vector<Slot>& slots) const;

  std::vector<RecordPtr> records_;
  std::vector<Slot> free_slots_;
  boost::unordered_flat_map<uint64_t, Slot> slots_by_id_prefix_;
  // Each entry is the high 44 bits of a position, a bit that is set if it is active, and a slot.
  absl::btree_set<uint64_t> entries_;
};

}  // namespace larkspur::dht
