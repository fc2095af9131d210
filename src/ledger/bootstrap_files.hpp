#pragma once

#include "rpc/network_file_exchange.hpp"

namespace larkspur::ledger {

// Exchanges network files with all of `hosts`, and returns whether one has answered. This needs no
// lookup, which an outdated section_depth can prevent.
Task<bool> exchange_with_hosts(NetworkContext context, NetworkFileExchange& files,
                               std::vector<HostPort> hosts);

}  // namespace larkspur::ledger
