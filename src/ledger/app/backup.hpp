#pragma once

#include "ledger/app/ledger_directory.hpp"
#include "wire/admin.pb.h"

// A backup is a ledger directory with SQLite ledger tables whose payouts are frozen. An empty
// `database_url` stands for the directory's default.
namespace larkspur::ledger_app {

// Works while the ledger runs. `destination` appears only once it is complete.
Result<> create_backup(const LedgerDirectory& directory, const std::string& database_url,
                       std::filesystem::path destination);

// Brings an existing backup up to date from the database's log, and returns the number of entries.
Result<int64_t> update_backup(const LedgerDirectory& directory, const std::string& database_url,
                              const LedgerDirectory& backup);

// The database must be empty. With `moves_file` it takes the backup's file instead of a copy.
// Without `skips_check`, it refuses a damaged backup.
// Returns whether it is marked as restored, because it names no log replicas.
Result<bool> restore_backup(const LedgerDirectory& backup, const LedgerDirectory& directory,
                            const std::string& database_url, bool moves_file, bool skips_check);

// Checks one page without a running ledger.
Result<wire::CheckBooksResponse> check_database(const LedgerDirectory& directory,
                                                const std::string& database_url,
                                                const wire::CheckBooksRequest& request);

// Verifies the database's checksum and the administrator's keys.
Result<> check_backup_files(const LedgerDirectory& backup);

}  // namespace larkspur::ledger_app
