#include "ledger/sql/database.hpp"

#include "core/file.hpp"
#include "ledger/sql/drivers.hpp"

namespace larkspur::sql {

Result<std::shared_ptr<Database>> Database::from_url(const std::string& url, Access access) {
  if (url.starts_with(kSqliteScheme) && url != kSqliteScheme) {
    const std::string path = url.substr(kSqliteScheme.size());
    std::error_code error;
    // SQLite keeps the log beside the target of a symbolic link.
    const std::string target = std::filesystem::canonical(path, error);
    const bool is_immutable = access == Access::kRead && !error && is_absent(target + "-wal");
    return std::make_shared<Database>([=] { return connect_to_sqlite(path, is_immutable); },
                                      path == ":memory:");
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
  ASSIGN_OR_RETURN(auto connection, acquire_connection());
  Result<> result = connection->begin_transaction(access, timeout);
  if (result) result = body(*connection);
  const bool is_committing = result.has_value();
  if (is_committing) result = connection->commit_transaction(access);
  // A server that cannot confirm a commit may have been replaced.
  const bool is_reusable =
      result || (connection->execute("ROLLBACK") && !is_committing) || is_in_memory_;

  const std::scoped_lock lock(pool_mutex_);
  if (is_reusable) {
    idle_connections_.push_back(std::move(connection));
  } else {
    // After a failover the other connections are dead too, and each would cost a timeout.
    idle_connections_.clear();
  }
  return result;
}

Result<> Database::copy_to_file(const std::string& path) {
  ASSIGN_OR_RETURN(const auto connection, connect_());
  return connection->copy_to_file(path);
}

Result<std::unique_ptr<Connection>> Database::acquire_connection() {
  std::unique_lock lock(pool_mutex_);
  if (idle_connections_.empty()) {
    lock.unlock();
    return connect_();
  }
  auto connection = std::move(idle_connections_.back());
  idle_connections_.pop_back();
  return connection;
}

}  // namespace larkspur::sql
