#pragma once

#include <span>
#include <string_view>

#include "ledger/sql/connection.hpp"
#include "protocol/types.hpp"

// The ledger's accounting, written once for SQLite and PostgreSQL. Every function in this namespace
// blocks and runs inside its caller's transaction. docs/reference/accounting.md describes the
// tables.
namespace larkspur::accounting {

using sql::Connection;

// The most rows in one page of a list.
inline constexpr int kPageSize = 1000;

struct Table {
  std::string_view name;
  std::string_view definition;
};

std::span<const Table> list_tables();

// Creates the tables and indexes, without rows.
Result<> create_tables(Connection& connection);

Result<bool> has_books(Connection& connection);
Result<> create_books(Connection& connection, const NetworkId& network_id);
// Fails with kUnsupportedVersion unless this program can use books of that `format_version`.
Result<> check_format_version(int64_t version);
// Fails with kNotInitialized, kUnsupportedVersion, or kInvalidDataDirectory for another network.
Result<> verify_books(Connection& connection, const NetworkId& network_id);

}  // namespace larkspur::accounting
