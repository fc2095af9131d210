#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/core/random.hpp"
#include "common/protocol/placement.hpp"
#include "common/protocol/sanctions.hpp"

namespace larkspur::dht {

// The arguments of rank_nodes.
struct Query {
  Position target = 0;
  size_t count = 0;
  PositionSet set = PositionSet::kActive;
  FailureDomain failure_domain = FailureDomain::kNode;
  // The asker's own knowledge of suspensions, which is not sent. It outlives the query.
  const SanctionList* sanctions = nullptr;
  int section_depth = 0;

  Query with_sanctions(const SanctionList& list, const NetworkParameters& parameters) const {
    return {target, count, set, failure_domain, &list, parameters.section_depth};
  }
  // The positions of a suspended node count as syncing: it is in no group, but remains a source.
  bool omits_node(const NodeRecord& record) const {
    return set == PositionSet::kActive && sanctions != nullptr &&
           sanctions->is_suspended(record.id, section_depth);
  }
  // Calls rank_nodes without the omitted nodes.
  std::vector<RecordPtr> rank_candidates(std::span<const RecordPtr> candidates) const;
};

// At most one record per node, in id order, so that a section is a contiguous span. Nodes are keyed
// by the first 64 bits of their id, which a node cannot choose.
class RecordIndex {
 public:
  // Replaces the record of the same node.
  void insert_record(RecordPtr record);
  void insert_if_newer(RecordPtr record);
  // Has no effect unless the node is present.
  void erase_record(uint64_t id_prefix);

  // Both return null unless the node is present.
  RecordPtr find_record(uint64_t id_prefix) const;
  RecordPtr find_record(const NodeId& id) const;

  // The spans are valid until the next change.
  std::span<const RecordPtr> get_records(AddressRange id_range = {}) const;
  std::span<const uint64_t> get_id_prefixes(AddressRange id_range) const;
  size_t get_record_count() const { return records_.size(); }

  // Returns rank_nodes of all records, but reads only those of the nearest sections.
  std::vector<RecordPtr> rank_records(const Query& query, int section_depth) const;
  // Both return at most `count` nodes that are not relayed: those with the ids nearest to `target`,
  // and random ones.
  std::vector<RecordPtr> list_next_hops(Position target, size_t count) const;
  std::vector<RecordPtr> sample_dialable(Random& random, size_t count,
                                         AddressRange id_range = {}) const;

 private:
  size_t find_index(uint64_t id_prefix) const;

  std::vector<uint64_t> id_prefixes_;  // Sorted, and parallel to `records_`.
  std::vector<RecordPtr> records_;
  std::array<uint32_t, kMaxSectionDepth + 2> counts_by_depth_{};
};

}  // namespace larkspur::dht
