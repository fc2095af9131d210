#pragma once

#include "ledger/accounting/schema.hpp"

// A payment or transfer spends an account's earnings last. Spent earnings are never paid out.
// A reversal spends none, since a corrected deposit may follow it.
namespace larkspur::accounting {

// Counts the unpaid earnings that the balance of `account` no longer covers as spent. Has no effect
// during a restore, when the balance may lack a deposit.
Result<> deduct_spent_earnings(Connection& connection, std::string_view account);
// The same for all accounts, at the end of a restore.
Result<> deduct_all_spent_earnings(Connection& connection);

// Computes the spent earnings of format version 2 from its journal.
Result<> migrate_spent_earnings(Connection& connection);

}  // namespace larkspur::accounting
