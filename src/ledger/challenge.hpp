#pragma once

#include <vector>

#include "ledger/accounting/epochs.hpp"
#include "rpc/network_context.hpp"

namespace larkspur::ledger {

// Challenges `holders`, nearest first, all at once, and then fetches one copy to check the answers.
// Returns a report without a price, or an error if the audit proves nothing either way.
//
// A busy holder, and a standby that awaits its delayed refill, neither pass nor fail. Nobody fails
// for a chunk of which there is no copy, since its payer may never have sent it.
Task<Result<accounting::AuditReport>> challenge_holders(NetworkContext context,
                                                        ChunkAddress address,
                                                        std::vector<RecordPtr> holders);

}  // namespace larkspur::ledger
