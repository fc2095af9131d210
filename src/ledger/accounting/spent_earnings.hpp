#pragma once

#include "ledger/accounting/schema.hpp"

// A payment or transfer spends an account's earnings last. Spent earnings are never paid out.
// Earnings that cover a reversal or a debt count as spent at the next credit from a deposit or
// transfer, unless that is the corrected deposit.
namespace larkspur::accounting {

struct PaymentSums {
  Amount total;
  Amount recovered;  // The part of `total` that was collected from the nodes.
};

// Returns zeros unless a restore is pending.
Result<PaymentSums> sum_payments_since_backup(Connection& connection, std::string_view account);

// Counts the unpaid earnings that the balance of `account` no longer covers as spent. During a
// restore it omits the recovered payments, since the deposits that covered them may still be
// missing.
Result<> deduct_spent_earnings(Connection& connection, std::string_view account);
// The same for all accounts, at the end of a restore.
Result<> deduct_all_spent_earnings(Connection& connection);

// Computes the spent earnings of format version 2 from its journal.
Result<> migrate_spent_earnings(Connection& connection);

}  // namespace larkspur::accounting
