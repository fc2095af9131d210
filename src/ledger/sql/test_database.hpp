#pragma once

#include <cstdlib>
#include <string>

#include "common/core/check.hpp"
#include "common/core/random.hpp"
#include "ledger/sql/drivers.hpp"

namespace larkspur::sql {

// For tests: returns the URL of a new, empty database. It is on the throwaway PostgreSQL server
// whose URL, with a query, is in LARKSPUR_TEST_POSTGRESQL, and otherwise SQLite in memory.
inline std::string create_test_database() {
  const char* const server_url = std::getenv("LARKSPUR_TEST_POSTGRESQL");
  if (server_url == nullptr) return "sqlite::memory:";
  const std::string name = "test_" + encode_hex(SystemRandom().generate_bytes(8));
  const auto create_database = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const auto connection, connect_to_postgresql(server_url));
    // It copies hundreds of files, which can exceed kStatementTimeout on a busy disk.
    RETURN_IF_ERROR(connection->extend_timeout(5min));
    return connection->execute("CREATE DATABASE " + name);
  };
  const Result<> result = create_database();
  if (!result)
    abort_on_bug("the test server creates a database: " + result.error().message,
                 std::source_location::current());
  return fmt::format("{}&dbname={}", server_url, name);
}

}  // namespace larkspur::sql
