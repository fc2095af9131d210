#pragma once

#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {

// Pays out the unpaid earnings of every account that is not frozen and is owed at least min_amount,
// as far as its balance covers them. A known reference only returns its payout. Fails with
// kPermissionDenied until a restore is finished.
Result<wire::RecordPayoutResponse> record_payout(Connection& connection,
                                                 const wire::RecordPayoutRequest& request,
                                                 int64_t unix_time_s);

Result<wire::ListPayoutItemsResponse> list_payout_items(
    Connection& connection, const wire::ListPayoutItemsRequest& request);

// Records the items that a restore forgot. What an item pays beyond the account's unpaid earnings
// was earned in forgotten epochs, and is released from the escrow again.
Result<wire::ImportPayoutResponse> import_payout(Connection& connection,
                                                 const wire::ImportPayoutRequest& request,
                                                 int64_t unix_time_s);

}  // namespace larkspur::accounting
