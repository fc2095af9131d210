#pragma once

#include "ledger/accounting/references.hpp"
#include "wire/admin.pb.h"

// A credit that the bank has taken back, or that returns a payout, looks like a deposit in a file
// that lacks the debit. So the ledger remembers the rows that any file has shown to be in doubt.
namespace larkspur::accounting {

// Stores those of `rows` that have a `return_reason`. Returns for each row why it may be returned
// or a return, or an empty string. The rows are from one file, with one amount, and
// name `account` as the file does. `unix_day` is the day of the import.
Result<std::vector<std::string>> assess_returns(Connection& connection, const std::string& account,
                                                std::span<const wire::DepositRequest> rows,
                                                int32_t unix_day);

}  // namespace larkspur::accounting
