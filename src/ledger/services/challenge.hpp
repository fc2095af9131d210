#pragma once

#include <vector>

#include "common/protocol/sanctions.hpp"
#include "ledger/accounting/audits.hpp"
#include "ledger/services/context.hpp"
#include "ledger/services/node_snapshot.hpp"

namespace larkspur::ledger {

struct Holder {
  enum class Role {
    kMember,
    kStandby,
    kSubstitute,  // It has its rank only while nearer nodes are syncing, and owes no copy.
                  // A suspended node is audited so that it can return.
    kSuspendedMember,
    kSuspendedStandby,
  };
  RecordPtr record;
  Role role = Role::kMember;
};

// Looks up the holders of `address`. It omits nodes at an implausible distance, which a lookup
// returns only if it was misled. Lookups omit suspended nodes, so those come from `snapshot`.
Task<Result<std::vector<Holder>>> find_holders(const Context& context,
                                               const SanctionList& sanctions, wire::Beacon beacon,
                                               SnapshotPtr snapshot, ChunkAddress address);

// Challenges `holders` all at once, and then fetches one copy to check the answers. Returns a
// report without a price and times, or an error if the audit proves nothing either way.
//
// Nobody fails for a chunk of which there is no copy, since nobody could fetch it. A chunk is
// under-replicated if fewer than group_size holders prove it or are busy.
Task<Result<accounting::AuditReport>> challenge_holders(NetworkContext context,
                                                        ChunkAddress address,
                                                        std::vector<Holder> holders);

}  // namespace larkspur::ledger
