#pragma once

#include "common/protocol/currency.hpp"
#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {

// Ignores the case of `reference`.
Result<std::optional<wire::Payout>> find_payout(Connection& connection,
                                                const std::string& reference);
// Fails with kPermissionDenied until a restore is finished and each payout is exported.
Result<> check_payouts_allowed(Connection& connection);

// Lists the unpaid earnings of every account that is not frozen and is owed at least min_amount, as
// far as its balance covers them. With a currency they are rounded down to whole cents, which is
// what a bank can send.
Result<wire::PreviewPayoutResponse> preview_payout(Connection& connection,
                                                   const wire::PreviewPayoutRequest& request,
                                                   const Currency& currency);

// Pays out what preview_payout lists. A known reference only returns its payout, and a payout
// without items is not recorded. Fails with kPermissionDenied until a restore is finished.
Result<wire::RecordPayoutResponse> record_payout(Connection& connection,
                                                 const wire::RecordPayoutRequest& request,
                                                 const Currency& currency, int64_t unix_time_s);

Result<wire::ListPayoutItemsResponse> list_payout_items(
    Connection& connection, const wire::ListPayoutItemsRequest& request);

// Records the items that a restore forgot. What an item pays beyond the backup's unpaid earnings
// was earned in forgotten epochs, and is released from the escrow again.
Result<wire::ImportPayoutResponse> import_payout(Connection& connection,
                                                 const wire::ImportPayoutRequest& request,
                                                 int64_t unix_time_s);

// Its number is 0 if there is none.
Result<wire::Payout> get_last_payout(Connection& connection);
// Also covers the payouts that a restored database lacks.
Result<int64_t> get_max_known_payout_number(Connection& connection);
// Marks the database as restored if it lacks payout `number`, of which the nodes know.
Result<> expect_payout_number(Connection& connection, int64_t number);

// Freezes payouts if `reference`, which the bank has seen, is not empty and not in the ledger
// tables.
Result<> expect_payout(Connection& connection, const std::string& reference);

}  // namespace larkspur::accounting
