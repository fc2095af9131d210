#pragma once

#include "common/rpc/network_context.hpp"
#include "ledger/services/node_snapshot.hpp"

namespace larkspur::ledger {

struct CopySearch {
  size_t sufficient_count = 1;  // The search for an address ends at this many copies.
  size_t max_node_count = std::numeric_limits<size_t>::max();  // Asked per address.
  bool reads_chunks = false;        // Whether each node verifies its copy.
  std::function<Task<>()> pause{};  // Optional. It precedes the requests to each node.
};

// Returns for each address how many nodes of `snapshot` list it in a trusted index now. It asks the
// nearest nodes first, and then ever more of the address's neighbors, so a surplus copy counts too.
// A node that does not answer has no copy, so a count is never too high unless a node lies.
Task<std::vector<size_t>> count_copies(NetworkContext context, SnapshotPtr snapshot,
                                       std::vector<ChunkAddress> addresses, CopySearch search);

}  // namespace larkspur::ledger
