#pragma once

#include "ledger/app/ledger_directory.hpp"
#include "ledger/services/ledger.hpp"

// Finds damage in a backup. The checksum covers the columns that no invariant does.
namespace larkspur::ledger_app {

// `backup` reads a database of this size again, in some seconds, to verify what it has written.
inline constexpr uint64_t kMaxSmallBackupSize = 512 * kMiB;

// Returns false for a database that is larger, or is no SQLite file.
bool is_small_backup(const LedgerDirectory& backup);

// No process may have the database open.
Result<> write_checksum(const LedgerDirectory& backup);
// Precedes each change of the database.
Result<> remove_checksum(const LedgerDirectory& backup);
// Fails with kCorruptData if the backup has a checksum, and its database another one.
Result<> verify_checksum(const LedgerDirectory& backup);

// Covers admin.pub, since a backup may lack admin.key.
Result<> write_key_checksum(const LedgerDirectory& backup);
// Fails with kCorruptData unless the ledger of `backup` would accept its administrator.
Result<> verify_admin_keys(const LedgerDirectory& backup, Database& database);

// Runs all of `check`, and fails with kCorruptData for any problem.
Result<> verify_accounts(Database& database);

}  // namespace larkspur::ledger_app
