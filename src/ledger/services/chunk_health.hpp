#pragma once

#include "ledger/services/context.hpp"
#include "ledger/services/node_snapshot.hpp"
#include "wire/admin.pb.h"

// Compares the payments in the ledger tables with the copies on the nodes of a snapshot.
namespace larkspur::ledger {

// Confirms the unconfirmed payments whose chunks have a copy, and returns their number.
Task<Result<size_t>> confirm_stored_payments(const Context& context, SnapshotPtr snapshot);

// Sets copy_histogram, unsent_count and undetermined_count of `census`, from all payments or a
// sample of them.
Task<Result<>> sample_copy_counts(const Context& context, SnapshotPtr snapshot,
                                  wire::Census& census);

Task<Result<wire::ListAtRiskResponse>> list_chunks_at_risk(const Context& context,
                                                           SnapshotPtr snapshot,
                                                           wire::ListAtRiskRequest request);

}  // namespace larkspur::ledger
