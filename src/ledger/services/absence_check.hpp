#pragma once

#include "ledger/services/context.hpp"
#include "ledger/services/node_snapshot.hpp"

namespace larkspur::ledger {

// A chunk that a record of a team needs.
struct RequiredChunk {
  AccountId team;
  ChunkAddress address;
  int64_t record_unix_time_s = 0;
};

// Does at once for the payments of `team` for `addresses` what the next census would do.
Task<Result<>> confirm_team_chunks(const Context& context, SnapshotPtr snapshot, AccountId team,
                                   std::vector<ChunkAddress> addresses);

// Returns whether `chunk` was not saved at the time of its record: the team has not paid for it, or
// the ledger has never seen a copy, and fewer than a majority of a group can have one unnoticed. A
// saved chunk has the receipts of a majority, so an outage of its holders gives false. So does a
// record from before a restore without the log. `snapshot` may be null.
Task<bool> is_chunk_absent(const Context& context, SnapshotPtr snapshot, RequiredChunk chunk);

}  // namespace larkspur::ledger
