#pragma once

#include "ledger/accounting/catalog.hpp"
#include "ledger/services/context.hpp"

// The chunk from which a ledger that has lost its log recovers a team's roster.
namespace larkspur::ledger {

// Adds the copy of the caller's roster and its proof to `response`, unless the team gets none.
Task<Result<>> add_roster_copy(const Context& context, accounting::Credential credential,
                               uint32_t variant, wire::GetTeamResponse& response);

// Fetches `copy` from `node` and adopts its roster, unless the ledger tables have that version.
// Succeeds without effect if `node` does not supply it, since its other holders may.
Task<Result<>> recover_roster(const Context& context, const NodeRecord& node,
                              accounting::OwnedRecord copy);

}  // namespace larkspur::ledger
