#pragma once

#include "ledger/accounting/journal.hpp"

// A ledger that has lost payments shows too high a balance until their proofs reach it, and lets
// that be spent. The escrow then pays for the overdraft, so that the bank account covers all
// claims. An overdraft from a missing deposit or from a reversal stays a debt.
namespace larkspur::accounting {

// These have no effect during a restore, in which deposits are still to be repeated.
Result<> write_off_overdraft(Connection& connection, const std::string& account,
                             int64_t unix_time_s);
// Returns the number of accounts that stay overdrawn.
Result<int64_t> write_off_overdrafts(Connection& connection, int64_t unix_time_s);
// Returns to the escrow what the posted `credit`, which the restore had lost, shows to have been
// spent only once.
Result<> repay_write_off(Connection& connection, const Transfer& credit);

}  // namespace larkspur::accounting
