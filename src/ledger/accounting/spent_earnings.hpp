#pragma once

#include "ledger/accounting/schema.hpp"

// A payment or transfer spends an account's earnings last. Spent earnings are never paid out.
// Earnings that cover a reversal or a debt count as spent at the next credit from a deposit or
// transfer, unless that is the corrected deposit.
namespace larkspur::accounting {

// Counts the unpaid earnings that the balance of `account` no longer covers as spent. During a
// restore the result is provisional.
Result<> deduct_spent_earnings(Connection& connection, std::string_view account);
// Returns what `account` has spent beyond its deposits and incoming transfers, or 0.
Result<int64_t> get_deficit(Connection& connection, std::string_view account);

// At the start of a restore, from which on the journal is not in the order of the events.
Result<> record_backup_spent_earnings(Connection& connection);
// Marks an entry as one that the books had lost. `deficit` is what its credited account had then.
Result<> mark_entry_recovered(Connection& connection, int64_t journal_id, int64_t deficit);
// At the end of a restore, computes the spent earnings from the original order of the entries.
Result<> recompute_spent_earnings(Connection& connection);

// Computes the spent earnings of format version 2 from its journal.
Result<> migrate_spent_earnings(Connection& connection);

}  // namespace larkspur::accounting
