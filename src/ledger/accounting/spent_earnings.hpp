#pragma once

#include "ledger/accounting/schema.hpp"

// A payment or transfer spends an account's earnings last. Spent earnings are never paid out.
// Earnings that cover a reversal or a debt count as spent at the next credit from a deposit or
// transfer, unless that is the corrected deposit.
namespace larkspur::accounting {

// Counts the unpaid earnings that the balance of `account` no longer covers as spent. During a
// restore the result is provisional.
Result<> deduct_spent_earnings(Connection& connection, std::string_view account);

// At the start of a restore, from which on the journal is not in the order of the events.
Result<> record_backup_spent_earnings(Connection& connection);
// Marks an entry as one that the ledger tables had lost. `deficit` is what its credited account had
// then spent beyond its deposits and incoming transfers.
Result<> mark_entry_recovered(Connection& connection, int64_t journal_id, int64_t deficit);
// Returns the payments of `account` that the running restore has collected from the nodes.
Result<Amount> sum_recovered_payments(Connection& connection, std::string_view account);
// Marks the next journal entry, a credit of `account`, as one that preceded those payments.
Result<> mark_next_credit_repeated(Connection& connection, std::string_view account,
                                   bool is_correction);
// At the end of a restore, computes the spent earnings from the original order of the entries.
Result<> recompute_spent_earnings(Connection& connection);

// Computes the spent earnings of format version 2 from its journal.
Result<> migrate_spent_earnings(Connection& connection);

}  // namespace larkspur::accounting
