#include "ledger/sql/database.hpp"

#include "common/core/file.hpp"
#include "ledger/sql/drivers.hpp"

namespace larkspur::sql {
namespace {

SqliteMode choose_read_mode(const std::string& path) {
  std::error_code error;
  // SQLite keeps the log beside the target of a symbolic link.
  const std::string target = std::filesystem::canonical(path, error);
  if (error) return SqliteMode::kShared;
  if (is_absent(target + "-wal") || std::filesystem::file_size(target + "-wal", error) == 0)
    return SqliteMode::kImmutable;
  return is_absent(target + "-shm") ? SqliteMode::kImmutableWithLog : SqliteMode::kShared;
}

auto get_file_version(const std::string& path) {
  std::error_code ignored;
  return std::pair(std::filesystem::last_write_time(path, ignored),
                   std::filesystem::file_size(path, ignored));
}

}  // namespace

std::shared_ptr<Database> Database::open_exclusive(const std::string& path) {
  return std::make_shared<Database>([=] { return connect_to_sqlite(path, SqliteMode::kExclusive); },
                                    false);
}

Result<std::shared_ptr<Database>> Database::from_url(const std::string& url, Access access) {
  if (url.starts_with(kSqliteScheme) && url != kSqliteScheme) {
    const std::string path = url.substr(kSqliteScheme.size());
    const SqliteMode mode = access == Access::kRead ? choose_read_mode(path) : SqliteMode::kShared;
    auto database = std::make_shared<Database>([=] { return connect_to_sqlite(path, mode); },
                                               path == ":memory:");
    database->is_shared_file_ = mode == SqliteMode::kShared && path != ":memory:";
    if (mode == SqliteMode::kShared) return database;
    std::error_code ignored;
    const std::string log_path = std::filesystem::canonical(path, ignored).string() + "-wal";
    const auto get_versions = [=] {
      return std::pair(get_file_version(path),
                       get_file_version(mode == SqliteMode::kImmutable ? path : log_path));
    };
    database->check_unchanged_ = [path, get_versions, versions = get_versions()]() -> Result<> {
      if (get_versions() == versions) return {};
      return make_error(ErrorCode::kBusy,
                        "another process has changed '{}' while it was read; repeat the command",
                        path);
    };
    return database;
  }
  if (url.starts_with("postgresql://") || url.starts_with("postgres://")) {
    return std::make_shared<Database>([url] { return connect_to_postgresql(url); }, false);
  }
  // The URL is not repeated, since it may contain a password.
  return make_error(ErrorCode::kInvalidArgument,
                    "the database URL is neither sqlite:PATH nor postgresql://...");
}

Result<> Database::run_transaction(Access access, const TransactionBody& body, Duration timeout) {
  std::unique_lock memory_lock(memory_mutex_, std::defer_lock);
  if (is_in_memory_) memory_lock.lock();
  ASSIGN_OR_RETURN(PooledConnection pooled, acquire_connection(access));
  std::unique_ptr<Connection>& connection = pooled.connection;
  Result<> result = connection->begin_transaction(access, timeout);
  if (result) result = body(*connection);
  const bool is_committing = result.has_value();
  if (is_committing) result = connection->commit_transaction(access);
  // A server that cannot confirm a commit may have been replaced.
  const bool is_reusable =
      result || (connection->execute("ROLLBACK") && !is_committing) || is_in_memory_;

  RETURN_IF_ERROR(check_unchanged());

  const std::scoped_lock lock(pool_mutex_);
  if (pooled.generation != generation_) return result;
  if (is_reusable) {
    get_idle_connections(access).push_back(std::move(connection));
  } else {
    // After a failover the other connections are dead too, and each would cost a timeout.
    discard_connections();
  }
  return result;
}

Result<> Database::run_checkpoint() {
  ASSIGN_OR_RETURN(PooledConnection pooled, acquire_connection(Access::kRead));
  RETURN_IF_ERROR(pooled.connection->run_checkpoint());
  const std::scoped_lock lock(pool_mutex_);
  if (pooled.generation == generation_) idle_readers_.push_back(std::move(pooled.connection));
  return {};
}

Result<> Database::copy_to_file(const std::string& path) {
  ASSIGN_OR_RETURN(const PooledConnection pooled, acquire_connection(Access::kRead));
  const Result<> result = pooled.connection->copy_to_file(path);
  RETURN_IF_ERROR(check_unchanged());
  return result;
}

Result<Database::PooledConnection> Database::acquire_connection(Access access) {
  std::unique_lock lock(pool_mutex_);
  if (ConnectionList& idle = get_idle_connections(access); !idle.empty()) {
    PooledConnection pooled{std::move(idle.back()), generation_};
    idle.pop_back();
    return pooled;
  }
  lock.unlock();
  ASSIGN_OR_RETURN(auto connection, connect_());
  ASSIGN_OR_RETURN(const int64_t server_id, connection->get_server_id());
  lock.lock();
  // A replaced primary may still answer the other connections.
  if (std::exchange(server_id_, server_id).value_or(server_id) != server_id) discard_connections();
  return PooledConnection{std::move(connection), generation_};
}

Database::ConnectionList& Database::get_idle_connections(Access access) {
  return access == Access::kWrite && is_shared_file_ ? idle_writers_ : idle_readers_;
}

void Database::discard_connections() {
  idle_readers_.clear();
  idle_writers_.clear();
  ++generation_;
}

}  // namespace larkspur::sql
