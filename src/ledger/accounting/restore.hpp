#pragma once

#include "ledger/accounting/schema.hpp"
#include "wire/admin.pb.h"

namespace larkspur::accounting {

// Payouts are frozen in every state but kNone. In kRestored, no account is served either.
enum class RestoreState { kNone, kRestored, kPaymentsRecovered };

// Copies all ledger tables into an empty database, as of the snapshot of `source`. It commits
// `destination` repeatedly, but until the caller's commit the copy cannot be served, and another
// one replaces it. The copy keeps its format version.
Result<> copy_tables(Connection& source, Connection& destination);
// Calls copy_tables and mark_copy.
Result<> copy_and_mark_tables(Connection& source, Connection& destination);
// Marks a copy as restored unless it names log replicas, from which it catches up.
Result<> mark_copy(Connection& destination);

Result<RestoreState> get_restore_state(Connection& connection);
// Returns the time of the last journal entry in the backup that was last restored, or 0.
Result<int64_t> get_backup_time(Connection& connection);

Result<> mark_restored(Connection& connection);
// Records the unpaid earnings and the online nodes of ledger tables that have just gone back in
// time.
Result<> record_backup_values(Connection& connection);
// An undo that counts as a restore must revive no administrative key and no invitation. The first
// saves the revoked ones before it, and the second revokes them again after the replay.
Result<> retain_revocations(Connection& connection);
Result<> apply_retained_revocations(Connection& connection);
// Freezes payouts until finish_restore, for ledger tables that lack a payout.
Result<> freeze_payouts(Connection& connection);

// Allows payouts again, if the payments are recovered and the ledger tables hold every payout up to
// the one that the administrator names as the last, and up to the last one of a checkpoint.
Result<wire::FinishRestoreResponse> finish_restore(Connection& connection,
                                                   const wire::FinishRestoreRequest& request,
                                                   int64_t unix_time_s);

}  // namespace larkspur::accounting
