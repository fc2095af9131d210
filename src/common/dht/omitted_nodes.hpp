#pragma once

#include <vector>

#include "common/protocol/placement.hpp"
#include "common/rpc/ledger_client.hpp"
#include "common/rpc/network_context.hpp"

namespace larkspur::dht {

struct OmittedNodes {
  size_t node_count = 0;  // By the ledger or the bootstrap nodes, which the network file names.
  std::vector<RecordPtr> records;  // Can be a sample.
};

// The nodes on one side of a partition list only each other. Finds the active nodes of `section`
// that are not `listed`: through the ledger, or if that fails through each bootstrap node and the
// peers that the dialable `known_nodes` have lost.
Task<OmittedNodes> search_omitted_nodes(NetworkContext context, LedgerClient& ledger,
                                        AddressRange section, std::vector<RecordPtr> listed,
                                        std::vector<RecordPtr> known_nodes);

}  // namespace larkspur::dht
