#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <span>
#include <vector>

#include "placement/key_pattern.hpp"
#include "protocol/network_config.hpp"
#include "protocol/node_record.hpp"

namespace larkspur::placement {

// A part of the key space in which the set of holders and this node's role are constant.
struct Cell {
  KeyPattern pattern;
  // The own positions of which one is the nearest to each address of the cell.
  uint64_t position_mask = 0;
  // The other holders, as ascending indexes into HolderMap::co_holders.
  boost::container::small_vector<uint16_t, 8> holder_indexes;
  bool is_member = false;  // Otherwise this node is a standby.
  // The cell lies in a subtree with fewer nodes than a group, and beyond the known range of its
  // other members. They do not compare it, so its chunks must be offered to them.
  bool is_sparse = false;
};

// The addresses that a node holds, and with whom.
struct HolderMap {
  std::vector<RecordPtr> co_holders;  // In node id order.
  std::vector<Cell> cells;            // Disjoint, in pattern order.

  // The ranges around the own positions within which the cells lie.
  std::vector<AddressRange> known_ranges;
  bool has_retained_known_range =
      false;  // One of them would be wider without `retained_known_ranges`.

  // Both return null if there is no such cell.
  const Cell* find_cell(Position position) const;
  const Cell* find_cell(KeyPattern pattern) const;
  bool is_within_known_range(Position position) const;
  std::vector<RecordPtr> list_holders(const Cell& cell) const;
  // Returns the patterns of the cells that all of their members compare.
  std::vector<KeyPattern> list_compared_patterns() const;
  // Returns the patterns of the addresses that the node does not hold.
  std::vector<KeyPattern> list_surplus_patterns() const;
};

// Returns the cells in which rank_nodes places the node of `own_record` among the first
// get_copy_count() nodes, when all of its positions count as active. A peer counts with its active
// positions, and with its syncing ones if `is_returning` holds for it. Addresses beyond the
// nearest two dozen nodes of every own position are omitted, because `peers` is incomplete there.
// Each of `retained_known_ranges` stays in force while it has enough nodes for a group and
// standbys.
HolderMap compute_holder_map(const NodeRecord& own_record, std::span<const RecordPtr> peers,
                             const NetworkParameters& parameters,
                             const std::function<bool(const NodeRecord&)>& is_returning,
                             std::span<const AddressRange> retained_known_ranges = {});

// Returns whether `previous` has `cell` of `map`, with the same holders and the same own role.
bool is_unchanged(const HolderMap& previous, const HolderMap& map, const Cell& cell);

// How a cell of a new map relates to the previous map.
struct CellOrigin {
  std::vector<const Cell*> predecessors;  // The previous cells that overlap it.
  bool has_new_addresses = false;         // The predecessors do not cover it.
};

CellOrigin find_origin(const HolderMap& previous, KeyPattern pattern);

}  // namespace larkspur::placement
