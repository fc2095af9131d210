#pragma once

#include "ledger/accounting/references.hpp"
#include "wire/admin.pb.h"

// Decides whether a row of a bank's export is certainly an earlier deposit, or certainly none. The
// row's hash is `alternative_reference`. Both functions fail with kAlreadyExists if it is in doubt.
namespace larkspur::accounting {

// For an unknown row with the reference, account and amount of `entry`. Records its hash there.
Result<> link_imported_row(Connection& connection, const wire::DepositRequest& row,
                           const ReferencedTransfer& entry);

// For an unknown row with a new reference, which a deposit without a row may have credited already.
Result<> check_manual_deposits(Connection& connection, const wire::DepositRequest& row,
                               const Transfer& transfer);

}  // namespace larkspur::accounting
