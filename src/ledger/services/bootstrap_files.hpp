#pragma once

#include "common/rpc/network_file_exchange.hpp"
#include "ledger/services/context.hpp"

namespace larkspur::ledger {

// Exchanges network files with all of `hosts`, and returns whether one has answered. This needs no
// lookup, which an outdated section_depth can prevent.
Task<bool> exchange_with_hosts(NetworkContext context, NetworkFileExchange& files,
                               std::vector<HostPort> hosts);

// Exchanges the network file with the holders of a random address. Fails if none has answered.
Task<Result<>> exchange_with_random_group(const Context& context, NetworkFileExchange& files);

}  // namespace larkspur::ledger
