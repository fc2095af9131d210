#include "testing/simulator/ground_truth.hpp"

#include <algorithm>

namespace larkspur::simulator {
namespace {

uint64_t get_id_prefix(const NodeMachine* node) { return node->identity.id.get_prefix(); }

}  // namespace

void GroundTruth::update_state(std::span<const ChunkAddress> removed_addresses) {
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
  NodeList nodes;
  for (const auto& [distance, node] : rank_active(target, count, &NodeMachine::is_responsive))
    nodes.push_back(node);
  return nodes;
}

NodeList GroundTruth::get_group(const ChunkAddress& address) const {
  return rank_responsive(address.get_prefix(), fleet_.get_parameters().group_size);
}

NodeList GroundTruth::get_holders(const ChunkAddress& address) const {
  return rank_responsive(address.get_prefix(), fleet_.get_parameters().get_copy_count());
}

bool GroundTruth::is_outranked(const NodeMachine& node, const ChunkAddress& address, size_t count,
                               TimePoint time, bool ignores_part_time_nodes) const {
  const NetworkParameters& parameters = fleet_.get_parameters();
  const BandMask mask = make_position_mask(node.options.replication.position_count);
  const Bands bands{mask, 0, node.last_parent_time > time - kViewDelay ? mask : 0,
                    parameters.section_depth};
  const Ranking nearest = rank_active(address.get_prefix(), count, [&](const NodeMachine& other) {
    return &other != &node && other.stable_since <= time - kViewDelay &&
           !(ignores_part_time_nodes && other.is_part_time);
  });
  return nearest.size() == count &&
         nearest.back().first < compute_distance(node.identity.id.get_prefix(), bands,
                                                 parameters.slot_count, address.get_prefix(),
                                                 PositionSet::kActive);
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
      signer.stable_bands != Bands{} && signer.stable_since <= read.start_time - kViewDelay;
  return (is_stable || can_hand_off) && signer.could_serve_read(read);
}

void GroundTruth::update_stability() {
  const bool is_partitioned = fleet_.world.get_network().is_partitioned();
  bool has_changed = false;
  for (NodeMachine& node : fleet_.nodes) {
    const RecordPtr record = node.is_responsive() ? node.get_record() : nullptr;
    const bool is_in_service = record && has_working_path(node);
    Bands bands = is_in_service && record->has_active_positions() ? record->get_bands() : Bands{};
    bands.syncing_mask = 0;
    if (record && (record->parent_mask != 0 ||
                   record->section_depth < fleet_.get_parameters().section_depth)) {
      node.last_parent_time = fleet_.world.get_time();
    }
    if (bands == Bands{} || bands != node.stable_bands || is_partitioned ||
        node.host.disk.is_stalled || node.host.disk.is_failing) {
      node.stable_since = fleet_.world.get_time();
    }
    has_changed |= std::exchange(node.stable_bands, bands) != bands;
    if (node.is_dialable() || is_in_service) node.last_reachable_time = fleet_.world.get_time();
  }
  if (!has_changed) return;
  active_nodes_ =
      fleet_.list_nodes([](const NodeMachine& node) { return node.stable_bands != Bands{}; });
  std::ranges::sort(active_nodes_, {}, get_id_prefix);
  min_section_depth_ = kMaxSectionDepth;
  for (const NodeMachine* node : active_nodes_) {
    const Bands& bands = node->stable_bands;
    min_section_depth_ =
        std::min(min_section_depth_, bands.section_depth - (bands.parent_mask != 0 ? 1 : 0));
  }
}

bool GroundTruth::has_working_path(const NodeMachine& node) const {
  const auto is_working = [&](const RelayAddress& address) {
    const NodeMachine& relay = *fleet_.find_node(address.key);
    return relay.is_alive() && relay.is_dialable() &&
           address.endpoint == sim::get_endpoint(relay.host);
  };
  const RecordPtr record = node.get_record();
  return node.advertises_true_path() &&
         (!record->is_relayed() || std::ranges::any_of(record->route.relays, is_working));
}

bool GroundTruth::has_running_copy(const ChunkAddress& address) const {
  const auto has_copy = [&](const NodeMachine& node) {
    return node.is_running() && node.has_intact_replica(address);
  };
  return std::ranges::any_of(get_holders(address),
                             [&](const NodeMachine* node) { return has_copy(*node); }) ||
         std::ranges::any_of(fleet_.nodes, has_copy);
}

// All nodes whose ids are in a subtree above the sections are nearer to its addresses than others.
GroundTruth::Ranking GroundTruth::rank_active(Position target, size_t count,
                                              const Filter& filter) const {
  Ranking ranking;
  for (int depth = min_section_depth_; depth >= 0 && ranking.size() < count; --depth) {
    const auto range = AddressRange::from_prefix(target, depth);
    Ranking candidates;
    for (auto node = std::ranges::lower_bound(active_nodes_, range.first, {}, get_id_prefix);
         node != active_nodes_.end() && range.contains(get_id_prefix(*node)); ++node) {
      candidates.emplace_back(
          *compute_distance(get_id_prefix(*node), (*node)->stable_bands,
                            fleet_.get_parameters().slot_count, target, PositionSet::kActive),
          *node);
    }
    ranking.clear();
    std::ranges::make_heap(candidates, std::greater());
    for (; !candidates.empty() && ranking.size() < count; candidates.pop_back()) {
      std::ranges::pop_heap(candidates, std::greater());
      if (filter(*candidates.back().second)) ranking.push_back(candidates.back());
    }
  }
  return ranking;
}

}  // namespace larkspur::simulator
