#pragma once

#include <concepts>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/core/bytes.hpp"
#include "common/core/result.hpp"
#include "common/sqlite/writer_lock.hpp"

struct sqlite3;
struct sqlite3_stmt;

// Blocking access to an SQLite database. Errors name the path and have the code kDiskFull,
// kCorruptData, kBusy (locked by another connection), kAlreadyExists (a unique constraint),
// kInternal (invalid SQL or another constraint) or kIoError.
namespace larkspur::sqlite {

struct Blob {
  std::string_view bytes;
};

// A statement parameter. It views its string, which must stay valid during the call.
struct Value {
  Value(std::nullopt_t) {}
  // An unsigned value is stored as the signed integer with the same bits.
  Value(std::integral auto integer) : content(static_cast<int64_t>(integer)) {}
  Value(const std::convertible_to<std::string_view> auto& text) : content(std::string_view(text)) {}
  Value(Blob blob) : content(blob) {}
  template <typename Tag>
  Value(const Bytes32<Tag>& id) : content(Blob{id.get_view()}) {}

  std::variant<std::monostate, int64_t, std::string_view, Blob> content;
};

using Parameters = std::vector<Value>;

// The current row of a query. Column indexes start at 0.
class Row {
 public:
  explicit Row(sqlite3_stmt* statement) : statement_(statement) {}

  int get_column_count() const;
  bool is_null(int column_index) const;
  bool is_integer(int column_index) const;
  bool is_blob(int column_index) const;
  int64_t get_integer(int column_index) const;
  // Returns a TEXT or BLOB value. The view is valid until the visitor returns.
  std::string_view get_bytes(int column_index) const;

 private:
  sqlite3_stmt* statement_;
};

struct Options {
  // If false, a power loss may undo the last transactions, but never corrupts the database.
  bool is_commit_durable = true;
  // Excludes other connections, and so needs no shared-memory file: it opens on a full disk.
  bool is_exclusive = false;
  // Only reads, without any lock or side file. The file must not change.
  bool is_immutable = false;
  bool reads_log = false;  // Of an immutable file, which must otherwise have none. Needs Unix.
  size_t cache_size = 2 * kMiB;
  size_t page_size = 4 * kKiB;  // Of a new file, and of the result of VACUUM INTO.
  // How long a statement waits for the lock of another connection.
  Duration busy_timeout = 10s;
};

// One connection, in WAL mode and with foreign keys enforced. Any thread may use it, one at a time.
class Database {
 public:
  // Creates a missing file with the mode 0600. The path ":memory:" is a database without a file.
  static Result<Database> open(const std::filesystem::path& path, const Options& options = {});

  // Runs the scripts that the database has not run yet, in one transaction, and sets its
  // user_version to their number. Returns kUnsupportedVersion if the database has a higher one.
  Result<> apply_migrations(const std::vector<std::string_view>& scripts);

  // Runs statements without parameters, separated by semicolons. They may write only inside a
  // transaction.
  Result<> execute_script(const std::string& sql);

  // These three run one statement, which is prepared once for each distinct `sql`.
  Result<> execute(std::string_view sql, const Parameters& parameters = {});
  // `visit` may run other statements, but not the same `sql`.
  Result<> for_each_row(std::string_view sql, const Parameters& parameters,
                        const std::function<void(const Row&)>& visit);
  // Returns the first column of the last row, or nullopt if it is NULL or there is no row.
  Result<std::optional<int64_t>> query_integer(std::string_view sql,
                                               const Parameters& parameters = {});

  // Returns the number of rows that the last INSERT, UPDATE or DELETE changed.
  int64_t get_changed_row_count() const;
  // Returns whether any statement has failed with kCorruptData.
  bool has_reported_corruption() const { return has_reported_corruption_; }

  // Calls `body`, which returns a Result, with the write lock held. Commits if it succeeds and
  // rolls back otherwise.
  template <std::invocable Body>
  std::invoke_result_t<Body> run_transaction(Body body) {
    RETURN_IF_ERROR(execute("BEGIN IMMEDIATE"));
    auto result = body();
    if (!result) {
      roll_back();
      return result;
    }
    RETURN_IF_ERROR(commit());
    return result;
  }

 private:
  struct Deleter {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  Database(sqlite3* connection, std::filesystem::path path)
      : connection_(connection), path_(std::move(path)) {}

  Result<sqlite3_stmt*> prepare_statement(std::string_view sql);
  void finish_statement(sqlite3_stmt* statement);
  Result<> commit();
  void roll_back();
  std::unexpected<Error> get_last_error();

  std::optional<WriterLock> writer_lock_;  // Absent if no other connection can exist.
  std::unique_ptr<sqlite3, Deleter> connection_;
  std::filesystem::path path_;
  std::map<std::string, std::unique_ptr<sqlite3_stmt, Deleter>, std::less<>> statements_;
  bool has_reported_corruption_ = false;
};

}  // namespace larkspur::sqlite
