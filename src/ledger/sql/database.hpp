#pragma once

#include <atomic>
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
  // Opens an SQLite file that no other process may use meanwhile.
  static std::shared_ptr<Database> open_exclusive(const std::string& path);

  using Connector = std::function<Result<std::unique_ptr<Connection>>()>;
  Database(Connector connect, bool is_in_memory)
      : connect_(std::move(connect)), is_in_memory_(is_in_memory) {}

  // Commits if `body` succeeds, and rolls back otherwise. After kUnavailable, the transaction may
  // or may not have committed. Blocks.
  Result<> run_transaction(Access access, const TransactionBody& body,
                           Duration timeout = kStatementTimeout);

  // Whether it is an SQLite file that others share, whose commits are faster if another thread
  // calls run_checkpoint.
  bool is_shared_file() const { return is_shared_file_; }
  Result<> run_checkpoint();

  // Copies a snapshot of an SQLite database into the empty file at `path`, without decoding its
  // rows.
  Result<> copy_to_file(const std::string& path);

  // With Access::kRead, a file that no process shares is read without any lock. This fails with
  // kBusy if it has changed since from_url, as each transaction and copy then does.
  Result<> check_unchanged() const { return check_unchanged_ ? check_unchanged_() : Result<>(); }
  // Changes whenever later transactions may reach another server than earlier ones.
  uint64_t get_generation() const { return generation_; }

 private:
  struct PooledConnection {
    std::unique_ptr<Connection> connection;
    uint64_t generation = 0;
  };

  using ConnectionList = std::vector<std::unique_ptr<Connection>>;

  Result<PooledConnection> acquire_connection(Access access);
  // These two need `pool_mutex_`.
  ConnectionList& get_idle_connections(Access access);
  void discard_connections();

  Connector connect_;
  std::function<Result<>()> check_unchanged_;
  // An in-memory database is one connection, whose transactions run under `memory_mutex_`.
  bool is_in_memory_;
  std::mutex memory_mutex_;
  std::mutex pool_mutex_;
  bool is_shared_file_ = false;
  // An SQLite connection drops its page cache when another one has committed, so writes keep their
  // own connections to a shared file.
  ConnectionList idle_readers_;
  ConnectionList idle_writers_;
  std::atomic<uint64_t> generation_ = 0;
  std::optional<int64_t> server_id_;  // Of the newest connection.
};

}  // namespace larkspur::sql
