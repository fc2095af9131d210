#include "common/sqlite/database.hpp"

#include <sqlite3.h>

#include "common/core/check.hpp"
#include "common/core/file.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::sqlite {
namespace {

struct ParameterBinder {
  int operator()(std::monostate) const { return sqlite3_bind_null(statement, index); }
  int operator()(int64_t integer) const { return sqlite3_bind_int64(statement, index, integer); }
  // SQLite binds a null pointer as NULL, and an empty view may hold one.
  int operator()(std::string_view text) const {
    return sqlite3_bind_text64(statement, index, text.empty() ? "" : text.data(), text.size(),
                               SQLITE_STATIC, SQLITE_UTF8);
  }
  int operator()(Blob blob) const {
    return sqlite3_bind_blob64(statement, index, blob.bytes.empty() ? "" : blob.bytes.data(),
                               blob.bytes.size(), SQLITE_STATIC);
  }

  sqlite3_stmt* statement;
  int index;
};

ErrorCode to_error_code(int extended_code) {
  if (extended_code == SQLITE_CONSTRAINT_PRIMARYKEY || extended_code == SQLITE_CONSTRAINT_UNIQUE) {
    return ErrorCode::kAlreadyExists;
  }
  switch (extended_code & 0xff) {
    case SQLITE_FULL:
      return ErrorCode::kDiskFull;
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
      return ErrorCode::kCorruptData;
    case SQLITE_BUSY:
      return ErrorCode::kBusy;
    case SQLITE_ERROR:
    case SQLITE_CONSTRAINT:
      return ErrorCode::kInternal;
    default:
      return ErrorCode::kIoError;
  }
}

// SQLite would create the file readable by all, and gives its WAL file the same mode. An existing
// file is not opened: closing any descriptor of it would release this process's POSIX locks on it.
Result<> create_private_file(const std::filesystem::path& path) {
  const auto file = File::open(path, FileAccess::kCreateNew);
  if (file || file.error().code == ErrorCode::kAlreadyExists) return {};
  return std::unexpected(file.error());
}

}  // namespace

int Row::get_column_count() const { return sqlite3_column_count(statement_); }

bool Row::is_null(int column_index) const {
  return sqlite3_column_type(statement_, column_index) == SQLITE_NULL;
}

bool Row::is_integer(int column_index) const {
  return sqlite3_column_type(statement_, column_index) == SQLITE_INTEGER;
}

bool Row::is_blob(int column_index) const {
  return sqlite3_column_type(statement_, column_index) == SQLITE_BLOB;
}

int64_t Row::get_integer(int column_index) const {
  return sqlite3_column_int64(statement_, column_index);
}

std::string_view Row::get_bytes(int column_index) const {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_, column_index));
  return {data, static_cast<size_t>(sqlite3_column_bytes(statement_, column_index))};
}

void Database::Deleter::operator()(sqlite3* connection) const { sqlite3_close_v2(connection); }

void Database::Deleter::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

Result<Database> Database::open(const std::filesystem::path& path, const Options& options) {
  if (options.is_immutable) {
    std::string uri = "file:";
    for (const unsigned char byte : path.string()) uri += fmt::format("%{:02x}", byte);
    sqlite3* connection = nullptr;
    // An immutable file's log is ignored. Without locks, the log's index can be on the heap.
    uri += options.reads_log ? "?vfs=unix-none" : "?immutable=1";
    const int code = sqlite3_open_v2(
        uri.c_str(), &connection, SQLITE_OPEN_READONLY | SQLITE_OPEN_URI | SQLITE_OPEN_NOMUTEX, {});
    Database database(connection, path);
    if (code != SQLITE_OK) return database.get_last_error();
    if (!options.reads_log) return database;
    sqlite3_db_config(connection, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    RETURN_IF_ERROR(database.execute_script("PRAGMA locking_mode = EXCLUSIVE"));
    return database;
  }
  const bool is_file = path != ":memory:";
  if (is_file) RETURN_IF_ERROR(create_private_file(path));
  // Debian's build takes a name that starts with "file:" for a URI.
  const std::filesystem::path name = is_file ? "." / path : path;
  sqlite3* connection = nullptr;
  const int code = sqlite3_open_v2(name.string().c_str(), &connection,
                                   SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, {});
  Database database(connection, path);
  if (code != SQLITE_OK) return database.get_last_error();
  if (is_file && !options.is_exclusive) database.writer_lock_.emplace(path, options.busy_timeout);
  // Of two connections that switch a new file to WAL mode, one fails despite its busy_timeout.
  std::error_code size_error;
  if (database.writer_lock_ && std::filesystem::file_size(path, size_error) == 0) {
    RETURN_IF_ERROR(database.writer_lock_->acquire());
  }
  // Without fullfsync, a commit on macOS stays in the drive's volatile cache.
  RETURN_IF_ERROR(database.execute_script(fmt::format(
      "PRAGMA page_size = {};"
      "PRAGMA busy_timeout = {}; PRAGMA locking_mode = {}; PRAGMA journal_mode = WAL;"
      "PRAGMA synchronous = {}; PRAGMA cache_size = -{}; PRAGMA foreign_keys = ON;"
      "PRAGMA fullfsync = ON",
      options.page_size, options.busy_timeout / 1ms, options.is_exclusive ? "EXCLUSIVE" : "NORMAL",
      options.is_commit_durable ? "FULL" : "NORMAL", options.cache_size / kKiB)));
  if (database.writer_lock_) database.writer_lock_->release();
  return database;
}

Result<> Database::apply_migrations(const std::vector<std::string_view>& scripts) {
  return run_transaction([&]() -> Result<> {
    ASSIGN_OR_RETURN(const auto stored_version, query_integer("PRAGMA user_version"));
    const auto version = static_cast<size_t>(*stored_version);
    if (version > scripts.size()) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "database '{}' has format version {}, but this program supports versions "
                        "up to {}; upgrade the program",
                        path_.string(), *stored_version, scripts.size());
    }
    for (size_t index = version; index < scripts.size(); ++index) {
      RETURN_IF_ERROR(
          execute_script(fmt::format("{}; PRAGMA user_version = {}", scripts[index], index + 1)));
    }
    return {};
  });
}

Result<> Database::execute_script(const std::string& sql) {
  if (sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr) == SQLITE_OK) {
    return {};
  }
  return get_last_error();
}

Result<> Database::execute(std::string_view sql, const Parameters& parameters) {
  return for_each_row(sql, parameters, [](const Row&) {});
}

Result<> Database::for_each_row(std::string_view sql, const Parameters& parameters,
                                const std::function<void(const Row&)>& visit) {
  ASSIGN_OR_RETURN(sqlite3_stmt* const statement, prepare_statement(sql));
  check_invariant(sqlite3_stmt_busy(statement) == 0, "a visitor does not run its own statement");
  check_invariant(sqlite3_bind_parameter_count(statement) == std::ssize(parameters),
                  "a statement gets one value per parameter");
  if (writer_lock_ && sqlite3_stmt_readonly(statement) == 0) {
    RETURN_IF_ERROR(writer_lock_->acquire());
  }
  const ScopeExit finish([&] { finish_statement(statement); });
  for (int index = 0; index < std::ssize(parameters); ++index) {
    if (std::visit(ParameterBinder{statement, index + 1}, parameters[index].content) != SQLITE_OK) {
      return get_last_error();
    }
  }
  int code = SQLITE_OK;
  while ((code = sqlite3_step(statement)) == SQLITE_ROW) visit(Row(statement));
  if (code != SQLITE_DONE) return get_last_error();
  return {};
}

Result<std::optional<int64_t>> Database::query_integer(std::string_view sql,
                                                       const Parameters& parameters) {
  std::optional<int64_t> value;
  RETURN_IF_ERROR(for_each_row(sql, parameters, [&](const Row& row) {
    value = row.is_null(0) ? std::nullopt : std::optional(row.get_integer(0));
  }));
  return value;
}

int64_t Database::get_changed_row_count() const { return sqlite3_changes64(connection_.get()); }

Result<sqlite3_stmt*> Database::prepare_statement(std::string_view sql) {
  if (const auto found = statements_.find(sql); found != statements_.end()) {
    return found->second.get();
  }
  sqlite3_stmt* statement = nullptr;
  if (sqlite3_prepare_v3(connection_.get(), sql.data(), static_cast<int>(sql.size()),
                         SQLITE_PREPARE_PERSISTENT, &statement, nullptr) != SQLITE_OK) {
    return get_last_error();
  }
  statements_[std::string(sql)].reset(statement);
  return statement;
}

void Database::finish_statement(sqlite3_stmt* statement) {
  sqlite3_reset(statement);
  if (writer_lock_ && sqlite3_txn_state(connection_.get(), nullptr) != SQLITE_TXN_WRITE) {
    writer_lock_->release();
  }
}

Result<> Database::commit() {
  auto result = execute("COMMIT");
  if (!result) roll_back();
  return result;
}

// After some errors SQLite has already rolled back, and this statement fails without harm.
void Database::roll_back() { std::ignore = execute("ROLLBACK"); }

std::unexpected<Error> Database::get_last_error() {
  const ErrorCode code = to_error_code(sqlite3_extended_errcode(connection_.get()));
  has_reported_corruption_ |= code == ErrorCode::kCorruptData;
  return make_error(code, "database '{}': {}", path_.string(), sqlite3_errmsg(connection_.get()));
}

}  // namespace larkspur::sqlite
