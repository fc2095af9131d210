#pragma once

#include "apps/ledger/ledger_directory.hpp"
#include "ledger/ledger.hpp"

// Finds damage in a backup. The checksum covers the columns that no invariant does.
namespace larkspur::ledger_app {

// Uploads wait for a restore. Verifying this much takes some seconds.
inline constexpr uint64_t kMaxVerifiedBackupSize = 512 * kMiB;

// Returns false for a database that is larger, or is no SQLite file.
bool is_verifiable(const LedgerDirectory& backup);

// No process may have the database open. It writes nothing unless is_verifiable.
Result<> write_checksum(const LedgerDirectory& backup);
// Precedes each change of the database.
Result<> remove_checksum(const LedgerDirectory& backup);
// Fails with kCorruptData if the backup has a checksum, and its database another one.
Result<> verify_checksum(const LedgerDirectory& backup);

// Runs all of `check`, and fails with kCorruptData for any problem.
Result<> verify_accounts(Database& database);

}  // namespace larkspur::ledger_app
