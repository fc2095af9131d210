#pragma once

#include "ledger/services/ledger.hpp"

namespace larkspur {

// Returns once the ledger tables may be converted: when the first log replicas run a release that
// can store the log. Until then the earlier release can still serve them, and each request to
// `context.transport` gets a temporary error that names the missing nodes. It first blocks on a
// read.
Task<Result<>> wait_until_upgradable(NetworkContext context, std::shared_ptr<Database> database,
                                     std::vector<HostPort> seed_hosts);

// Ends once `database` needs a conversion again, as after the rollback of its host.
Task<Result<>> wait_for_earlier_format(EventLoop& loop, std::shared_ptr<Database> database);

}  // namespace larkspur
