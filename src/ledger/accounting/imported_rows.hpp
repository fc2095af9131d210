#pragma once

#include "ledger/accounting/references.hpp"
#include "wire/admin.pb.h"

// Decides whether a row of a bank's export is certainly an earlier deposit, or certainly none. The
// row's hash is `alternative_reference`. The first two functions fail with kAlreadyExists if it is
// in doubt.
namespace larkspur::accounting {

// For an unknown row with the reference, account and amount of `entry`. Records its hash there.
Result<> link_imported_row(Connection& connection, const wire::DepositRequest& row,
                           const ReferencedTransfer& entry);

// For an unknown row with a new reference, which a deposit without a row may have credited already.
Result<> check_manual_deposits(Connection& connection, const wire::DepositRequest& row,
                               const Transfer& transfer);

// Returns whether a manual deposit of `amount` to `account` was reversed. An imported row with both
// is then its correction, as the error of check_manual_deposits advises.
Result<bool> has_reversed_manual_deposit(Connection& connection, std::string_view account,
                                         Amount amount);

}  // namespace larkspur::accounting
