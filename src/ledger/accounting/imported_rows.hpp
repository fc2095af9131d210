#pragma once

#include <functional>

#include "ledger/accounting/references.hpp"
#include "wire/admin.pb.h"

// Imports the rows of a bank's file. A deposit stores two references for each row that has listed
// it: the row's hash, which is its `alternative_reference`, and its RowOrigin.
namespace larkspur::accounting {

// Credits a deposit, unless one with its reference or row hash exists, and stores the row hash.
using DepositFunction = std::function<Result<wire::DepositOutcome>(const wire::DepositRequest&)>;

// Passes each row to `apply_deposit` under the reference of the deposit that it repeats, or under a
// free one. Refuses a row that is ambiguous.
Result<wire::ImportDepositsResponse> import_rows(Connection& connection,
                                                 const wire::ImportDepositsRequest& request,
                                                 int64_t unix_time_s,
                                                 const DepositFunction& apply_deposit);

// Returns whether a manual deposit of `amount` to `account` was reversed. An imported row with both
// is then its correction, as the refusal of that row advises.
Result<bool> has_reversed_manual_deposit(Connection& connection, std::string_view account,
                                         Amount amount);

}  // namespace larkspur::accounting
