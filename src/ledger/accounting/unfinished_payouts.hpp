#pragma once

#include "ledger/accounting/schema.hpp"

// A payout is finished once the nodes know its number, and the treasurer has its file.
namespace larkspur::accounting {

Result<> add_unfinished_payout(Connection& connection, int64_t number);
Result<bool> needs_announcement(Connection& connection, int64_t number);
Result<> mark_payout_announced(Connection& connection, int64_t number);
Result<> mark_payout_exported(Connection& connection, int64_t number);
// Fails with kPermissionDenied, and names the payout, if one has no export.
Result<> check_payouts_exported(Connection& connection);

}  // namespace larkspur::accounting
