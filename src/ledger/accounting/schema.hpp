#pragma once

#include <span>
#include <string_view>

#include "common/protocol/types.hpp"
#include "ledger/sql/row_changes.hpp"

// The ledger's accounting, written once for SQLite and PostgreSQL. Every function in this namespace
// blocks and runs inside its caller's transaction. docs/reference/accounting.md describes the
// tables.
namespace larkspur::accounting {

using sql::Connection;

// The most rows in one page of a list.
inline constexpr int kPageSize = 1000;

inline constexpr int64_t kFormatVersion = 7;
// The first version that has the replicated log.
inline constexpr int64_t kLogFormatVersion = 4;
// Marks a copy that is still being written. No release serves it.
inline constexpr int64_t kIncompleteCopyVersion = -1;

// Returns the names of the tables that the ledger tables have in their format version.
Result<std::vector<std::string_view>> list_tables(Connection& connection);

// Returns the tables and columns whose changes the log holds: all that schema.cpp does not exempt.
Result<sql::Schema> load_logged_schema(Connection& connection);
// From this call on, each change of those gets into the log.
Result<> start_change_capture(Connection& connection);

// Creates the tables and indexes of `format_version`, without rows.
Result<> create_tables(Connection& connection, int64_t format_version);
// Fails as check_format_version does.
Result<int64_t> get_format_version(Connection& connection);
// Migrates the ledger tables to kFormatVersion. It reads no payment, but indexes the journal.
Result<> upgrade_database(Connection& connection);

Result<bool> has_ledger_tables(Connection& connection);
Result<> insert_state_row(Connection& connection, const NetworkId& network_id,
                          int64_t format_version);
Result<> initialize_database(Connection& connection, const NetworkId& network_id);
// Fails with kUnsupportedVersion unless this program can use or upgrade that `format_version`.
Result<> check_format_version(int64_t version);
// Fails with kNotInitialized, kUnsupportedVersion, or kInvalidDataDirectory for another network.
Result<> verify_database(Connection& connection, const NetworkId& network_id);

}  // namespace larkspur::accounting
