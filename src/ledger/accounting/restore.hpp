#pragma once

#include "ledger/accounting/schema.hpp"
#include "wire/admin.pb.h"

namespace larkspur::accounting {

// Payouts are frozen in every state but kNone.
enum class RestoreState { kNone, kRestored, kPaymentsRecovered };

// Copies all books into an empty database, as of the snapshot of `source`. It commits `destination`
// repeatedly, but until the caller's commit the copy cannot be served, and another one replaces it.
// The copy keeps its format version, and is in the state kRestored however it comes to be served.
Result<> copy_books(Connection& source, Connection& destination);

Result<RestoreState> get_restore_state(Connection& connection);
// Returns the time of the last journal entry in the backup that was last restored, or 0.
Result<int64_t> get_backup_time(Connection& connection);

Result<> mark_restored(Connection& connection);
// The progress of one scan of the nodes, which mark_payments_recovered ends.
Result<> mark_node_reconciled(Connection& connection, const NodeId& id);
Result<std::vector<NodeId>> list_reconciled_nodes(Connection& connection);
Result<> mark_payments_recovered(Connection& connection);

// Allows payouts again, if the payments are recovered and the books hold every payout up to the one
// that the administrator names as the last.
Result<wire::FinishRestoreResponse> finish_restore(Connection& connection,
                                                   const wire::FinishRestoreRequest& request);

}  // namespace larkspur::accounting
