#pragma once

#include <span>

#include "common/dht/peer_table.hpp"

// Decides how much of the id space a node's sibling list covers. The holders of an address come
// from outside its section if that has too few nodes, so two such halves must know each other.
namespace larkspur::membership {

inline constexpr size_t kMinSectionSize = 32;

struct DepthChoice {
  int table_depth = 0;
  int dense_depth = 0;  // See wire::NodeCondition.
  bool operator==(const DepthChoice&) const = default;
};

// `members` are the nodes of the sibling range, this one included. `max_depth` is the index of the
// first bucket whose subtree is known to be sparse, if that is below the network's depth. With
// `follows_siblings`, the table splits as soon as it may, because theirs already have.
DepthChoice choose_depth(const dht::PeerTable& table, std::span<const RecordPtr> members,
                         const NetworkParameters& parameters, int max_depth, bool follows_siblings);

}  // namespace larkspur::membership
