#pragma once

#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {

// Credits an existing account once per reference. Returns kAlreadyExists if the reference has
// another account or amount. A reversal frees the reference for a corrected deposit, but repeating
// the reversed one stays kAlreadyExists, so that a second import of a bank's export undoes nothing.
Result<wire::DepositResponse> record_deposit(Connection& connection,
                                             const wire::DepositRequest& request,
                                             int64_t unix_time_s);

// Records each deposit that is valid and new, and reports the outcome of each.
Result<wire::ImportDepositsResponse> import_deposits(Connection& connection,
                                                     const wire::ImportDepositsRequest& request,
                                                     int64_t unix_time_s);

// Takes a deposit back, once. If it was spent, the balance becomes negative.
Result<wire::ReverseDepositResponse> reverse_deposit(Connection& connection,
                                                     const wire::ReverseDepositRequest& request,
                                                     int64_t unix_time_s);

// Moves part of one account's balance to another, once per reference.
Result<wire::TransferResponse> record_transfer(Connection& connection,
                                               const wire::TransferRequest& request,
                                               int64_t unix_time_s);

}  // namespace larkspur::accounting
