#include "testing/simulator/ground_truth.hpp"

#include <algorithm>

namespace larkspur::simulator {

void GroundTruth::update_state(std::span<const ChunkAddress> removed_addresses) {
  index_new_nodes();
  update_stability();
  const size_t alive_count = std::ranges::count_if(fleet_.nodes, &NodeMachine::is_alive);
  if (std::exchange(alive_count_, alive_count) != alive_count || !removed_addresses.empty() ||
      fleet_.world.get_network().is_partitioned()) {
    last_change_time_ = fleet_.world.get_time();
  }
  lost_addresses_.insert(removed_addresses.begin(), removed_addresses.end());
  std::erase_if(lost_addresses_,
                [&](const ChunkAddress& address) { return has_running_copy(address); });
}

NodeList GroundTruth::rank_responsive(Position target, size_t count) const {
  return rank_entries(target, count, [](const Entry& entry) {
    return (entry.node->stable_mask & entry.mask_bit) != 0 && entry.node->is_responsive();
  });
}

NodeList GroundTruth::get_group(const ChunkAddress& address) const {
  return rank_responsive(address.get_prefix(), fleet_.get_parameters().group_size);
}

NodeList GroundTruth::get_holders(const ChunkAddress& address) const {
  return rank_responsive(address.get_prefix(), fleet_.get_parameters().get_copy_count());
}

bool GroundTruth::is_outranked(const NodeMachine& node, const ChunkAddress& address, size_t count,
                               TimePoint time) const {
  const NodeList nearest = rank_entries(address.get_prefix(), count, [&](const Entry& entry) {
    return entry.node == &node || ((entry.node->stable_mask & entry.mask_bit) != 0 &&
                                   entry.node->stable_since <= time - kViewDelay);
  });
  return std::ranges::count(nearest, &node) == 0;
}

bool GroundTruth::has_stable_holder(const Outcome<Payload>& read) const {
  return std::ranges::any_of(get_holders(read.address), [&](const NodeMachine* node) {
    return node->stable_since <= read.start_time - kViewDelay && node->could_serve_read(read);
  });
}

bool GroundTruth::is_live_holder(const NodeMachine& signer, const Outcome<Payload>& read) const {
  const bool can_hand_off = signer.is_alive() && !signer.host.disk.is_stalled &&
                            !signer.host.disk.is_failing &&
                            last_change_time_ <= read.start_time - kHandoffDelay;
  const bool is_stable =
      signer.stable_mask != 0 && signer.stable_since <= read.start_time - kViewDelay;
  return (is_stable || can_hand_off) && signer.could_serve_read(read);
}

void GroundTruth::index_new_nodes() {
  if (indexed_node_count_ == fleet_.nodes.size()) return;
  for (; indexed_node_count_ < fleet_.nodes.size(); ++indexed_node_count_) {
    NodeMachine& node = fleet_.nodes[indexed_node_count_];
    const NetworkParameters& parameters = fleet_.get_parameters();
    const BandLayout layout(node.identity.id.get_prefix(), parameters.section_depth,
                            parameters.slot_count);
    for (uint32_t band = 0; band < node.options.replication.position_count; ++band) {
      for (const Position position : layout.list_positions(uint64_t{1} << band)) {
        entries_.push_back({position, &node, uint64_t{1} << band});
      }
    }
  }
  std::ranges::sort(entries_, {}, &Entry::position);
}

void GroundTruth::update_stability() {
  const bool is_partitioned = fleet_.world.get_network().is_partitioned();
  for (NodeMachine& node : fleet_.nodes) {
    const RecordPtr record = node.is_responsive() ? node.get_record() : nullptr;
    const bool is_in_service = record && record->endpoint == sim::get_endpoint(node.host);
    const uint64_t mask = is_in_service ? record->active_mask : 0;
    if (mask == 0 || mask != node.stable_mask || is_partitioned || node.host.disk.is_stalled ||
        node.host.disk.is_failing) {
      node.stable_since = fleet_.world.get_time();
    }
    node.stable_mask = mask;
    if (node.is_dialable()) node.last_reachable_time = fleet_.world.get_time();
    if (node.is_running() && !node.host.is_online) node.last_outage_time = fleet_.world.get_time();
  }
}

bool GroundTruth::has_running_copy(const ChunkAddress& address) const {
  const auto has_copy = [&](const NodeMachine& node) {
    return node.is_running() && node.has_intact_replica(address);
  };
  return std::ranges::any_of(get_holders(address),
                             [&](const NodeMachine* node) { return has_copy(*node); }) ||
         std::ranges::any_of(fleet_.nodes, has_copy);
}

NodeList GroundTruth::rank_entries(Position target, size_t count, const Filter& filter) const {
  NodeList nearest;
  if (!entries_.empty()) collect_nearest(entries_, target, count, filter, nearest);
  return nearest;
}

// Splits the entries at the first bit in which they differ. All entries of the half that has the
// target's value of that bit are nearer than any of the other half.
void GroundTruth::collect_nearest(std::span<const Entry> entries, Position target, size_t count,
                                  const Filter& filter, NodeList& nearest) {
  if (nearest.size() == count) return;
  const uint64_t bit = std::bit_floor(entries.front().position ^ entries.back().position);
  if (bit == 0) {
    const Entry& entry = entries.front();
    if (filter(entry) && std::ranges::count(nearest, entry.node) == 0) {
      nearest.push_back(entry.node);
    }
    return;
  }
  const auto middle = std::ranges::partition_point(
      entries, [&](const Entry& entry) { return (entry.position & bit) == 0; });
  std::span<const Entry> near_half(entries.begin(), middle);
  std::span<const Entry> far_half(middle, entries.end());
  if ((target & bit) != 0) std::swap(near_half, far_half);
  collect_nearest(near_half, target, count, filter, nearest);
  collect_nearest(far_half, target, count, filter, nearest);
}

}  // namespace larkspur::simulator
