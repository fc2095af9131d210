#include "common/sqlite/database.hpp"
#include "ledger/sql/damage.hpp"
#include "ledger/sql/drivers.hpp"

namespace larkspur::sql {
namespace {

std::unexpected<Error> make_database_error(const Error& cause) {
  if (cause.code == ErrorCode::kCorruptData) return make_damage_error(cause.message);
  return make_error(ErrorCode::kUnavailable, "{}", cause.message);
}

struct ParameterConverter {
  sqlite::Value operator()(int64_t integer) const { return integer; }
  sqlite::Value operator()(const std::string& text) const { return text; }
  sqlite::Value operator()(const Blob& blob) const { return sqlite::Blob{blob.bytes}; }
};

Row convert_row(const sqlite::Row& source) {
  Row row;
  row.reserve(source.get_column_count());
  for (int index = 0; index < source.get_column_count(); ++index) {
    if (source.is_null(index) || source.is_integer(index)) {
      row.emplace_back(source.get_integer(index));
    } else if (source.is_blob(index)) {
      row.emplace_back(Blob{std::string(source.get_bytes(index))});
    } else {
      row.emplace_back(source.get_bytes(index));
    }
  }
  return row;
}

class SqliteConnection final : public Connection {
 public:
  explicit SqliteConnection(sqlite::Database database) : database_(std::move(database)) {}

  Result<> begin_transaction(Access access, Duration timeout) override {
    // Each page that a savepoint or statement changes is first copied to a temporary file, unless
    // those are in memory. A long transaction may sort whole tables, and so needs the files.
    const bool is_short_write = access == Access::kWrite && timeout <= kStatementTimeout;
    if (is_short_write != has_temporary_memory_) {
      RETURN_IF_ERROR(
          run_script(is_short_write ? "PRAGMA temp_store = MEMORY" : "PRAGMA temp_store = FILE"));
      has_temporary_memory_ = is_short_write;
    }
    return execute(access == Access::kWrite ? "BEGIN IMMEDIATE" : "BEGIN");
  }

  Result<> commit_transaction(Access /*access*/) override { return execute("COMMIT"); }

  Result<> run_checkpoint() override { return run_script("PRAGMA wal_checkpoint(PASSIVE)"); }

  Result<> for_each_row(std::string_view sql, const Row& parameters,
                        const RowVisitor& visit) override {
    // SQLite numbers $N parameters by their first occurrence, and only ?N parameters by N.
    std::string statement(sql);
    std::ranges::replace(statement, '$', '?');
    sqlite::Parameters values;
    values.reserve(parameters.size());
    for (const Value& value : parameters) {
      values.push_back(std::visit(ParameterConverter(), value.content));
    }
    Result<> visit_result;
    const auto result = database_.for_each_row(statement, values, [&](const sqlite::Row& row) {
      if (visit_result) visit_result = visit(convert_row(row));
    });
    return result ? visit_result : make_database_error(result.error());
  }

  Result<bool> has_table(std::string_view name) override {
    ASSIGN_OR_RETURN(const auto row,
                     find_row("SELECT 1 FROM sqlite_schema WHERE name = $1", {name}));
    return row.has_value();
  }

  Result<std::string> find_damage(std::string_view table) override {
    std::string message;
    const Result<> result = database_.for_each_row(
        fmt::format("PRAGMA quick_check({})", table), {}, [&](const sqlite::Row& row) {
          if (message.empty() && row.get_bytes(0) != "ok") message = row.get_bytes(0);
        });
    if (!result && result.error().code == ErrorCode::kCorruptData) return result.error().message;
    if (!result) return make_database_error(result.error());
    return message;
  }

  std::string_view get_clustering_clause() const override { return "WITHOUT ROWID"; }

  std::string make_hex_expression(std::string_view value, ColumnType /*type*/) const override {
    return fmt::format("hex({})", value);
  }

  Result<> create_trigger(std::string_view name, std::string_view event,
                          std::string_view statements) override {
    return execute(fmt::format("CREATE TRIGGER {} AFTER {} BEGIN {} END", name, event, statements));
  }

  Result<> copy_to_file(const std::string& path) override {
    // A script has no parameters, but unlike a statement it does not take the writers' lock.
    return database_.execute_script(
        fmt::format("VACUUM INTO CAST(x'{}' AS TEXT)", encode_hex(path)));
  }

 private:
  Result<> run_script(const std::string& script) {
    const Result<> result = database_.execute_script(script);
    return result ? result : make_database_error(result.error());
  }

  std::string_view get_columns_query() const override {
    return "SELECT name, upper(type), pk FROM pragma_table_info($1) ORDER BY cid";
  }

  sqlite::Database database_;
  bool has_temporary_memory_ = false;
};

}  // namespace

Result<std::unique_ptr<Connection>> connect_to_sqlite(const std::string& path, SqliteMode mode) {
  const bool reads_log = mode == SqliteMode::kImmutableWithLog;
  auto database =
      sqlite::Database::open(path, {.is_exclusive = mode == SqliteMode::kExclusive,
                                    .is_immutable = mode == SqliteMode::kImmutable || reads_log,
                                    .reads_log = reads_log,
                                    .cache_size = 32 * kMiB});
  if (!database) return make_database_error(database.error());
  // A commit runs a checkpoint only beyond 64 MiB. By then run_checkpoint has done most of it.
  if (const auto result = database->execute_script("PRAGMA wal_autocheckpoint = 16384"); !result)
    return make_database_error(result.error());
  return std::make_unique<SqliteConnection>(std::move(*database));
}

}  // namespace larkspur::sql
