#pragma once

#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {

// Credits an existing account once per reference. Returns kAlreadyExists if the reference has
// another account or amount.
Result<wire::DepositResponse> record_deposit(Connection& connection,
                                             const wire::DepositRequest& request,
                                             int64_t unix_time_s);

// Takes a deposit back, once. If it was spent, the balance becomes negative.
Result<wire::ReverseDepositResponse> reverse_deposit(Connection& connection,
                                                     const wire::ReverseDepositRequest& request,
                                                     int64_t unix_time_s);

}  // namespace larkspur::accounting
