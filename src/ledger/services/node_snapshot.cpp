#include "ledger/services/node_snapshot.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kMinNeighborCount = 32;

Position get_id_prefix(const RecordPtr& record) { return record->id.get_prefix(); }

}  // namespace

NodeSnapshot::NodeSnapshot(std::vector<RecordPtr> records, const NodeSnapshot* previous,
                           TimePoint now, std::set<NodeId> suspended_ids,
                           std::map<NodeId, Amount> prices,
                           const std::map<NodeId, uint64_t>& chunk_counts)
    : records_(std::move(records)),
      suspended_ids_(std::move(suspended_ids)),
      prices_(std::move(prices)) {
  std::ranges::sort(records_, {}, &NodeRecord::id);
  for (const RecordPtr& record : records_) {
    if (!record->has_positions()) continue;
    min_section_depth_ = std::min(min_section_depth_, get_section(*record).prefix_length);
  }
  for (const auto& [id, count] : chunk_counts) chunk_counts_[id] = {count, now};
  if (previous == nullptr) return;
  for (const auto& [id, earlier] : previous->chunk_counts_) {
    const auto found = chunk_counts_.find(id);
    if (found != chunk_counts_.end() && found->second.value >= earlier.value)
      found->second.growth_start_time = earlier.growth_start_time;
  }
  departed_nodes_ = previous->departed_nodes_;
  for (const RecordPtr& record : previous->records_) departed_nodes_.push_back({record, now});
  std::erase_if(departed_nodes_, [&](const DepartedNode& node) {
    return find_record(node.record->id) || now - node.departure_time > kMaxAbsence;
  });
}

Amount NodeSnapshot::get_price(const NodeId& id) const {
  const auto found = prices_.find(id);
  return found == prices_.end() ? Amount{} : found->second;
}

bool NodeSnapshot::has_kept_chunks_since(const NodeId& id, TimePoint time) const {
  const auto found = chunk_counts_.find(id);
  return found != chunk_counts_.end() && found->second.growth_start_time <= time;
}

RecordPtr NodeSnapshot::find_record(const NodeId& id) const {
  const auto found = std::ranges::lower_bound(records_, id, {}, &NodeRecord::id);
  return found != records_.end() && (*found)->id == id ? *found : nullptr;
}

std::span<const RecordPtr> NodeSnapshot::get_neighbors(Position target) const {
  for (int depth = min_section_depth_;; --depth) {
    const auto range = AddressRange::from_prefix(target, depth);
    const std::span<const RecordPtr> neighbors(
        std::ranges::lower_bound(records_, range.first, {}, get_id_prefix),
        std::ranges::upper_bound(records_, range.get_last(), {}, get_id_prefix));
    if (depth == 0 || neighbors.size() >= kMinNeighborCount) return neighbors;
  }
}

bool is_splitting(const NodeRecord& record, const NetworkParameters& parameters) {
  return record.has_positions() && get_section(record).prefix_length < parameters.section_depth;
}

}  // namespace larkspur::ledger
