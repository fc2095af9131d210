#pragma once

#include <memory>
#include <string>

#include "ledger/sql/connection.hpp"

namespace larkspur::sql {

// All but the first need no shared-memory file, and so open on a full disk.
enum class SqliteMode { kShared, kImmutable, kImmutableWithLog, kExclusive };

Result<std::unique_ptr<Connection>> connect_to_sqlite(const std::string& path,
                                                      SqliteMode mode = SqliteMode::kShared);

// `url` may list several hosts, of which the primary is used.
Result<std::unique_ptr<Connection>> connect_to_postgresql(const std::string& url);

}  // namespace larkspur::sql
