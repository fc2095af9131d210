#pragma once

#include <concepts>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "common/core/bytes.hpp"
#include "common/core/result.hpp"

// The SQL that SQLite and PostgreSQL have in common. Parameters are written $1, $2 and so on.
namespace larkspur::sql {

inline constexpr Duration kStatementTimeout = 8s;
// For statements that read or write whole tables.
inline constexpr Duration kScanTimeout = 24h;

struct Blob {
  std::string bytes;
  auto operator<=>(const Blob&) const = default;
};

// A BIGINT, TEXT or BYTEA. There is no NULL: a query's NULL reads as the integer 0.
struct Value {
  Value(std::integral auto integer) : content(static_cast<int64_t>(integer)) {}
  Value(const std::convertible_to<std::string_view> auto& text) : content(std::string(text)) {}
  template <typename Enum>
    requires std::is_enum_v<Enum>
  Value(Enum enumerator) : content(static_cast<int64_t>(enumerator)) {}
  Value(Blob blob) : content(std::move(blob)) {}
  template <typename Tag>
  Value(const Bytes32<Tag>& id) : content(Blob{id.to_bytes()}) {}

  int64_t get_integer() const { return std::get<int64_t>(content); }
  const std::string& get_text() const { return std::get<std::string>(content); }
  const std::string& get_bytes() const { return std::get<Blob>(content).bytes; }
  // The column must have a constraint on its length.
  template <typename Id>
  Id get_id() const {
    return Id::from_bytes(get_bytes()).value();
  }
  // Returns nothing for NULL.
  template <typename Id>
  std::optional<Id> find_id() const {
    return std::holds_alternative<Blob>(content) ? Id::from_bytes(get_bytes()) : std::nullopt;
  }

  auto operator<=>(const Value&) const = default;

  std::variant<int64_t, std::string, Blob> content;
};

using Row = std::vector<Value>;
using RowVisitor = std::function<Result<>(Row)>;

enum class Access { kRead, kWrite };

enum class ColumnType { kInteger, kText, kBlob };

struct Column {
  std::string name;
  ColumnType type = ColumnType::kInteger;
  bool is_key = false;  // Whether it is part of the primary key.
};

// One blocking connection. Every failure of the database is kUnavailable.
class Connection {
 public:
  virtual ~Connection() = default;

  // A read transaction sees one snapshot. A write transaction excludes all others, also those of
  // other processes. `timeout` bounds each wait for a database server.
  virtual Result<> begin_transaction(Access access, Duration timeout) = 0;
  // Raises the timeout of the running transaction. The server still ends a write transaction whose
  // process is paused, since that blocks all others.
  virtual Result<> extend_timeout(Duration /*timeout*/) { return {}; }
  // Lets the running transaction wait for its process for up to kScanTimeout. Only for a database
  // that no other process could serve meanwhile.
  virtual Result<> allow_pauses() { return {}; }
  // If a write transaction changed a row, success means that it and everything that it read survive
  // a power loss and a failover.
  virtual Result<> commit_transaction(Access access) = 0;

  // Outside a transaction, copies SQLite's write-ahead log to its file. It blocks no transaction.
  virtual Result<> run_checkpoint() { return {}; }

  // Runs one statement. `visit` must not use this connection.
  virtual Result<> for_each_row(std::string_view sql, const Row& parameters,
                                const RowVisitor& visit) = 0;

  virtual Result<bool> has_table(std::string_view name) = 0;
  // Reads every page of an SQLite table and its indexes. Returns the first damage, or an empty
  // text.
  virtual Result<std::string> find_damage(std::string_view /*table*/) { return ""; }
  // Returns the clause of CREATE TABLE that stores the rows in the primary key's index, if any.
  virtual std::string_view get_clustering_clause() const = 0;
  // Returns a value that changes with each restart or failover of the database server, if any.
  virtual Result<int64_t> get_server_id() { return 0; }
  // The expression is 0, unless this transaction has been assigned an id. SQLite assigns none.
  virtual Result<> assign_transaction_id() { return {}; }
  virtual std::string_view get_transaction_id_expression() const { return "0"; }
  // Returns an expression for the hexadecimal digits of `value`, which is a text or blob.
  virtual std::string make_hex_expression(std::string_view value, ColumnType type) const = 0;
  // Runs `statements` for each row after `event`, such as "INSERT ON accounts".
  virtual Result<> create_trigger(std::string_view name, std::string_view event,
                                  std::string_view statements) = 0;
  // Runs `statement` after `event`, an INSERT or DELETE, with "{}" replaced by the text `value`,
  // which refers to `row_name`, NEW or OLD. One run may get the values of many rows, joined by
  // semicolons.
  virtual Result<> create_bulk_trigger(std::string_view name, std::string_view event,
                                       std::string_view statement, std::string_view row_name,
                                       std::string_view value);
  virtual Result<> copy_to_file(const std::string& /*path*/) {
    return make_error(ErrorCode::kInvalidArgument, "only SQLite copies a database to a file");
  }

  // Returns the columns in the order of their definition.
  Result<std::vector<Column>> list_columns(std::string_view table);

  Result<> execute(std::string_view sql, const Row& parameters = {});
  Result<std::vector<Row>> query_rows(std::string_view sql, const Row& parameters = {});
  Result<std::optional<Row>> find_row(std::string_view sql, const Row& parameters = {});
  // Returns the first column of the first row, or 0 without a row.
  Result<int64_t> query_integer(std::string_view sql, const Row& parameters = {});
  // Returns the first column of each row.
  template <typename Id>
  Result<std::vector<Id>> query_ids(std::string_view sql, const Row& parameters = {}) {
    std::vector<Id> ids;
    RETURN_IF_ERROR(for_each_row(sql, parameters, [&](const Row& row) {
      ids.push_back(row[0].get_id<Id>());
      return Result<>();
    }));
    return ids;
  }

  // Both run `sql` with "{}" replaced by "($1, $2), ($3, $4), ...", in few round trips.
  Result<std::vector<Row>> query_by_rows(std::string_view sql, std::span<const Row> rows);
  Result<> insert_rows(std::string_view sql, std::span<const Row> rows);
  // `key_names` lists the columns of the primary key, with commas between them.
  Result<> delete_rows(std::string_view table, std::string_view key_names,
                       std::span<const Row> keys);
  // Runs `sql` with "{}" replaced by "($1, $2, ...)", in few round trips.
  Result<std::vector<Row>> query_by_keys(std::string_view sql, std::span<const Value> keys);

 protected:
  // Returns a query for the name, the upper-case type and is_key of each column of the table $1.
  virtual std::string_view get_columns_query() const = 0;
};

}  // namespace larkspur::sql
