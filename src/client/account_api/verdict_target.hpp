#pragma once

#include "client/archive/link.hpp"
#include "client/catalog/catalog.hpp"
#include "client/verify/tree_probe.hpp"

namespace larkspur {

class Account;

// Records the result of a verification without a source; see record_probe_verdict. A link works
// under any account, so this selects the account of the home that lists it: its own, or a team's.
// `job` belongs to `account`, which may have Access::kReader.
Task<> record_link_verdict(Account& account, Job& job, const ChunkProber& prober, LinkPath location,
                           const Result<TreeProbe>& probe);

}  // namespace larkspur
