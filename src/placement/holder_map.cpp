#include "placement/holder_map.hpp"

#include <algorithm>
#include <boost/sort/spreadsort/integer_sort.hpp>
#include <map>

#include "dht/peer_table.hpp"

namespace larkspur::placement {
namespace {

using NodeIndex = uint16_t;
using NodeIndexes = boost::container::small_vector<NodeIndex, 16>;

struct Entry {
  Position position = 0;
  NodeIndex node = 0;
  bool operator<(const Entry& other) const {
    return std::tie(position, node) < std::tie(other.position, other.node);
  }
};

// The sorted positions below one node of the binary trie of all positions.
using Subtree = std::span<const Entry>;

// Walks the trie in XOR order for all addresses at once. It fixes a bit of the address only where
// that bit changes the set of holders or this node's role.
class CellSplitter {
 public:
  CellSplitter(const NodeRecord& own_record, std::span<const RecordPtr> peers,
               const NetworkParameters& parameters)
      : parameters_(parameters), own_index_(static_cast<NodeIndex>(peers.size())) {
    add_own_positions(own_record.active_positions, own_record.active_mask);
    add_own_positions(own_record.syncing_positions, own_record.syncing_mask);
    std::map<IpAddress, NodeIndex> subnets;
    for (NodeIndex node = 0; node <= own_index_; ++node) {
      const IpAddress& address = (node == own_index_ ? own_record : *peers[node]).endpoint.address;
      domains_.push_back(parameters.failure_domain == FailureDomain::kNode
                             ? node
                             : subnets.emplace(address.get_subnet(), node).first->second);
    }
  }

  void add_positions(NodeIndex node, std::span<const Position> positions) {
    for (const Position position : positions) entries_.push_back({position, node});
  }

  // The holder indexes of the result refer to `peers`.
  HolderMap split_key_space(std::span<const AddressRange> retained_known_ranges) && {
    boost::sort::spreadsort::integer_sort(
        entries_.begin(), entries_.end(),
        [](const Entry& entry, unsigned shift) { return entry.position >> shift; });
    std::vector<AddressRange> known_ranges;
    known_ranges.reserve(own_positions_.size());
    for (const auto& [position, bit] : own_positions_) {
      known_ranges.push_back(find_known_range(position, retained_known_ranges));
    }
    std::ranges::sort(known_ranges);
    std::optional<AddressRange> previous;
    for (const AddressRange known_range : known_ranges) {
      if (previous && previous->contains(known_range.first)) continue;
      previous = known_range;
      continue_walk({.cell = {.pattern = KeyPattern::from_range(known_range)},
                     .pending = {find_subtree(known_range)}});
    }
    for (const AddressRange known_range : known_ranges) mark_sparse_cells(known_range);
    map_.known_ranges = std::move(known_ranges);
    return std::move(map_);
  }

 private:
  struct Walk {
    Cell cell;
    NodeIndexes holders;
    boost::container::small_vector<Subtree, 24> pending;  // The nearest one is last.
  };

  struct Candidates {
    NodeIndexes nodes;               // One per failure domain that has no holder yet.
    bool has_shared_domain = false;  // So the order within the subtree decides between two nodes.
  };

  void add_own_positions(std::span<const Position> positions, uint64_t mask) {
    add_positions(own_index_, positions);
    for (const Position position : positions) {
      own_positions_.emplace_back(position, mask & -mask);
      mask &= mask - 1;
    }
  }

  Subtree find_subtree(AddressRange range) const {
    return {std::ranges::lower_bound(entries_, range.first, {}, &Entry::position),
            std::ranges::upper_bound(entries_, range.get_last(), {}, &Entry::position)};
  }

  // Returns the smallest range around `position` that nearly fills the table's neighborhood. Beyond
  // it the table has only a few nodes per bucket, which would rank this node far too high.
  AddressRange find_known_range(Position position,
                                std::span<const AddressRange> retained_known_ranges) {
    constexpr int kMaxPrefixLength = 32;
    const size_t copy_count = parameters_.get_copy_count();
    for (int prefix_length = kMaxPrefixLength; prefix_length > 0; --prefix_length) {
      const auto range = AddressRange::from_prefix(position, prefix_length);
      const Subtree subtree = find_subtree(range);
      if (has_node_count(subtree, get_known_range_node_count())) return range;
      if (std::ranges::count(retained_known_ranges, range) > 0 &&
          has_node_count(subtree, copy_count + 1)) {
        map_.has_retained_known_range = true;
        return range;
      }
    }
    return {};
  }

  size_t get_known_range_node_count() const {
    const size_t copy_count = parameters_.get_copy_count();
    return std::max(size_t{32} - copy_count, copy_count + 1);
  }

  // A half of `known range` that has enough nodes is the known range of those nodes, or contains
  // it.
  void mark_sparse_cells(AddressRange known_range) {
    for (const unsigned bit : {0, 1}) {
      const AddressRange half = known_range.get_half(bit);
      if (has_node_count(find_subtree(half), parameters_.group_size) ||
          !has_node_count(find_subtree(known_range.get_half(1 - bit)),
                          get_known_range_node_count())) {
        continue;
      }
      for (Cell& cell : map_.cells) {
        cell.is_sparse |= KeyPattern::from_range(half).intersects(cell.pattern);
      }
    }
  }

  bool has_node_count(Subtree subtree, size_t node_count) const {
    return subtree.size() >= node_count &&
           collect_candidates(subtree, {}, node_count).nodes.size() == node_count;
  }

  uint64_t find_own_positions(Subtree subtree) const {
    uint64_t mask = 0;
    for (const auto& [position, bit] : own_positions_) {
      if (subtree.front().position <= position && position <= subtree.back().position) mask |= bit;
    }
    return mask;
  }

  const NodeIndex* find_in_domain(const NodeIndexes& nodes, NodeIndex node) const {
    const auto found = std::ranges::find_if(
        nodes, [&](NodeIndex other) { return domains_[other] == domains_[node]; });
    return found == nodes.end() ? nullptr : &*found;
  }

  // Stops after `limit` candidates.
  Candidates collect_candidates(Subtree subtree, const NodeIndexes& holders, size_t limit) const {
    Candidates candidates;
    for (const Entry& entry : subtree) {
      if (find_in_domain(holders, entry.node) != nullptr) continue;
      if (const NodeIndex* same_domain = find_in_domain(candidates.nodes, entry.node)) {
        candidates.has_shared_domain |= *same_domain != entry.node;
        continue;
      }
      candidates.nodes.push_back(entry.node);
      if (candidates.nodes.size() == limit) break;
    }
    return candidates;
  }

  void continue_walk(Walk walk) {
    while (walk.holders.size() < parameters_.get_copy_count() && !walk.pending.empty()) {
      if (!visit_nearest_subtree(walk)) return;
    }
    if (walk.cell.position_mask == 0) return;
    for (const NodeIndex node : walk.holders) {
      if (node != own_index_) walk.cell.holder_indexes.push_back(node);
    }
    map_.cells.push_back(std::move(walk.cell));
  }

  // Returns false if this node can no longer become a holder.
  bool visit_nearest_subtree(Walk& walk) {
    const Subtree subtree = walk.pending.back();
    walk.pending.pop_back();
    const size_t rank = walk.holders.size();
    const size_t vacancy_count = parameters_.get_copy_count() - rank;
    const Candidates candidates = collect_candidates(subtree, walk.holders, vacancy_count + 1);
    const size_t candidate_count = candidates.nodes.size();

    uint64_t own_mask = 0;
    if (walk.cell.position_mask == 0) {
      if (find_in_domain(walk.holders, own_index_) != nullptr) return false;
      own_mask = find_own_positions(subtree);
      if (own_mask == 0 && candidate_count >= vacancy_count) return false;
    }
    const bool is_role_open = own_mask != 0 && rank < parameters_.group_size &&
                              rank + candidate_count > parameters_.group_size;
    if (candidate_count > vacancy_count || candidates.has_shared_domain || is_role_open) {
      split_subtree(walk, subtree);
      return true;
    }
    walk.holders.insert(walk.holders.end(), candidates.nodes.begin(), candidates.nodes.end());
    if (own_mask != 0) {
      walk.cell.position_mask = own_mask;
      walk.cell.is_member = rank < parameters_.group_size;
    }
    return true;
  }

  void split_subtree(Walk& walk, Subtree subtree) {
    const uint64_t bit = std::bit_floor(subtree.front().position ^ subtree.back().position);
    if (bit == 0) {  // Two nodes have an equal position.
      walk.pending.insert(walk.pending.end(), {subtree.subspan(1), subtree.first(1)});
      return;
    }
    const auto middle = std::ranges::partition_point(
        subtree, [bit](const Entry& entry) { return (entry.position & bit) == 0; });
    const Subtree lower(subtree.begin(), middle);
    const Subtree upper(middle, subtree.end());
    const auto descend = [&](Walk& target, bool is_set) {
      target.cell.pattern = target.cell.pattern.fix_bit(bit, is_set);
      target.pending.push_back(is_set ? lower : upper);
      target.pending.push_back(is_set ? upper : lower);
    };
    if ((walk.cell.pattern.mask & bit) == 0) {
      Walk fork = walk;
      descend(fork, true);
      continue_walk(std::move(fork));
    }
    descend(walk, (walk.cell.pattern.value & bit) != 0);
  }

  const NetworkParameters& parameters_;
  NodeIndex own_index_;
  std::vector<std::pair<Position, uint64_t>> own_positions_;  // Each with its bit in a mask.
  std::vector<NodeIndex> domains_;
  std::vector<Entry> entries_;
  HolderMap map_;
};

// Converts holder indexes into `peers` to indexes into HolderMap::co_holders.
HolderMap index_co_holders(HolderMap map, std::span<const RecordPtr> peers) {
  std::vector<NodeIndex> used_indexes;
  std::vector<bool> is_used(peers.size());
  for (const Cell& cell : map.cells) {
    for (const NodeIndex index : cell.holder_indexes) {
      if (!is_used[index]) used_indexes.push_back(index);
      is_used[index] = true;
    }
  }
  std::ranges::sort(used_indexes, {},
                    [&](NodeIndex index) -> const NodeId& { return peers[index]->id; });

  map.co_holders.reserve(used_indexes.size());
  std::vector<NodeIndex> new_indexes(peers.size());
  for (const NodeIndex index : used_indexes) {
    new_indexes[index] = static_cast<NodeIndex>(map.co_holders.size());
    map.co_holders.push_back(peers[index]);
  }
  for (Cell& cell : map.cells) {
    for (NodeIndex& index : cell.holder_indexes) index = new_indexes[index];
    std::ranges::sort(cell.holder_indexes);
  }
  std::ranges::sort(map.cells, {}, &Cell::pattern);
  map.cells.shrink_to_fit();
  return map;
}

}  // namespace

const Cell* HolderMap::find_cell(Position position) const {
  const auto cell = std::ranges::find_if(
      cells, [position](const Cell& candidate) { return candidate.pattern.matches(position); });
  return cell == cells.end() ? nullptr : &*cell;
}

const Cell* HolderMap::find_cell(KeyPattern pattern) const {
  const auto cell = std::ranges::lower_bound(cells, pattern, {}, &Cell::pattern);
  return cell == cells.end() || cell->pattern != pattern ? nullptr : &*cell;
}

bool HolderMap::is_within_known_range(Position position) const {
  return std::ranges::any_of(known_ranges, [position](AddressRange known_range) {
    return known_range.contains(position);
  });
}

std::vector<RecordPtr> HolderMap::list_holders(const Cell& cell) const {
  std::vector<RecordPtr> holders;
  holders.reserve(cell.holder_indexes.size());
  for (const uint16_t index : cell.holder_indexes) holders.push_back(co_holders[index]);
  return holders;
}

std::vector<KeyPattern> HolderMap::list_compared_patterns() const {
  std::vector<KeyPattern> patterns;
  for (const Cell& cell : cells) {
    if (!cell.is_sparse) patterns.push_back(cell.pattern);
  }
  return patterns;
}

std::vector<KeyPattern> HolderMap::list_surplus_patterns() const {
  std::vector<KeyPattern> patterns(cells.size());
  std::ranges::transform(cells, patterns.begin(), &Cell::pattern);
  return subtract_patterns({}, patterns);
}

HolderMap compute_holder_map(const NodeRecord& own_record, std::span<const RecordPtr> peers,
                             const NetworkParameters& parameters,
                             const std::function<bool(const NodeRecord&)>& is_returning,
                             std::span<const AddressRange> retained_known_ranges) {
  if ((own_record.active_mask | own_record.syncing_mask) == 0) return {};
  CellSplitter splitter(own_record, peers, parameters);
  for (size_t index = 0; index < peers.size(); ++index) {
    const NodeRecord& peer = *peers[index];
    splitter.add_positions(static_cast<NodeIndex>(index), peer.active_positions);
    if (peer.syncing_mask != 0 && is_returning(peer)) {
      splitter.add_positions(static_cast<NodeIndex>(index), peer.syncing_positions);
    }
  }
  return index_co_holders(std::move(splitter).split_key_space(retained_known_ranges), peers);
}

bool is_unchanged(const HolderMap& previous, const HolderMap& map, const Cell& cell) {
  const Cell* previous_cell = previous.find_cell(cell.pattern);
  return previous_cell != nullptr && previous_cell->is_member == cell.is_member &&
         std::ranges::equal(
             previous_cell->holder_indexes, cell.holder_indexes, {},
             [&](NodeIndex index) -> const NodeId& { return previous.co_holders[index]->id; },
             [&](NodeIndex index) -> const NodeId& { return map.co_holders[index]->id; });
}

CellOrigin find_origin(const HolderMap& previous, KeyPattern pattern) {
  if (const Cell* cell = previous.find_cell(pattern)) return {.predecessors = {cell}};
  CellOrigin origin;
  std::vector<KeyPattern> patterns;
  for (const Cell& cell : previous.cells) {
    if (!cell.pattern.intersects(pattern)) continue;
    origin.predecessors.push_back(&cell);
    patterns.push_back(cell.pattern);
  }
  origin.has_new_addresses = !subtract_patterns(pattern, patterns).empty();
  return origin;
}

}  // namespace larkspur::placement
