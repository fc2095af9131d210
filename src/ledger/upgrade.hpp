#pragma once

#include "ledger/ledger.hpp"

namespace larkspur {

// Returns once the ledger tables may be converted: when the first log replicas run a release that
// can store the log. Until then the earlier release can still serve them, and each request to
// `context.transport` gets a temporary error that names the missing nodes. It first blocks on a
// read.
Task<Result<>> wait_until_upgradable(NetworkContext context, std::shared_ptr<Database> database,
                                     std::vector<HostPort> seed_hosts);

}  // namespace larkspur
