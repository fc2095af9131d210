#pragma once

#include "ledger/accounting/schema.hpp"
#include "ledger/accounting/transaction_codec.hpp"

// The log lacks the payments from before its snapshot, and those that have expired. A replay across
// either is followed by rebuild_balances.
namespace larkspur::accounting {

// Returns all logged rows but the payments, and the journal entries of payments and earnings.
Result<Transaction> create_snapshot(Connection& connection, const sql::Schema& schema);
// The entries of earnings are too many for one transaction, so they follow the snapshot in pages.
Result<std::vector<sql::Row>> read_earnings_page(Connection& connection, int64_t after_id);
// Replaces the rows that a snapshot covers, and deletes the payments that are newer than
// `snapshot`.
// The changes that only this database had are kept for rebuild_balances, which replays them.
Result<> apply_snapshot(Connection& connection, const sql::Schema& schema,
                        const Transaction& snapshot);

// Records that payments since the last journal entry of a payment may be missing or duplicated.
Result<> mark_payment_gap(Connection& connection);

// Returns whether the balances wait for rebuild_balances.
Result<bool> has_payment_gap(Connection& connection);

// After mark_payment_gap, derives the payments' journal entries and all balances from the payment
// rows. If some are missing, it marks the database as restored and returns true. It scans the
// payments.
Result<bool> rebuild_balances(Connection& connection);

}  // namespace larkspur::accounting
