#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "ledger/sql/connection.hpp"

namespace larkspur::sql {

using TransactionBody = std::function<Result<>(Connection&)>;

inline constexpr std::string_view kSqliteScheme = "sqlite:";

// A pool of connections to one database. Thread-safe.
class Database {
 public:
  // `url` is "sqlite:PATH", "sqlite::memory:" or "postgresql://...". Does not connect yet.
  // With Access::kRead, an SQLite file that no process has open may be on a read-only mount.
  static Result<std::shared_ptr<Database>> from_url(const std::string& url,
                                                    Access access = Access::kWrite);

  using Connector = std::function<Result<std::unique_ptr<Connection>>()>;
  Database(Connector connect, bool is_in_memory)
      : connect_(std::move(connect)), is_in_memory_(is_in_memory) {}

  // Commits if `body` succeeds, and rolls back otherwise. After kUnavailable, the transaction may
  // or may not have committed. Blocks.
  Result<> run_transaction(Access access, const TransactionBody& body,
                           Duration timeout = kStatementTimeout);

  // Copies a snapshot of an SQLite database into the empty file at `path`, without decoding its
  // rows.
  Result<> copy_to_file(const std::string& path);

 private:
  Result<std::unique_ptr<Connection>> acquire_connection();

  Connector connect_;
  // An in-memory database is one connection, whose transactions run under `memory_mutex_`.
  bool is_in_memory_;
  std::mutex memory_mutex_;
  std::mutex pool_mutex_;
  std::vector<std::unique_ptr<Connection>> idle_connections_;
};

}  // namespace larkspur::sql
