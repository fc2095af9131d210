#include "ledger/sql/connection.hpp"

namespace larkspur::sql {
namespace {

constexpr size_t kMaxRowsPerStatement = 128;

// SQLite keeps a prepared statement for each length, so only powers of two are used.
template <typename T>
std::span<const T> take_slice(std::span<const T>& items) {
  const auto slice = items.first(std::bit_floor(std::min(items.size(), kMaxRowsPerStatement)));
  items = items.subspan(slice.size());
  return slice;
}

std::string expand_tuples(std::string_view sql, size_t tuple_count, size_t tuple_size) {
  std::string tuples = "($1";
  for (size_t index = 1; index < tuple_count * tuple_size; ++index) {
    tuples.append(index % tuple_size == 0 ? "), ($" : ", $").append(std::to_string(index + 1));
  }
  return fmt::format(fmt::runtime(sql), tuples + ")");
}

}  // namespace

Result<> Connection::create_bulk_trigger(std::string_view name, std::string_view event,
                                         std::string_view statement, std::string_view /*row_name*/,
                                         std::string_view value) {
  return create_trigger(name, event, fmt::format(fmt::runtime(statement), value));
}

Result<std::vector<Column>> Connection::list_columns(std::string_view table) {
  ASSIGN_OR_RETURN(const auto rows, query_rows(get_columns_query(), {table}));
  std::vector<Column> columns;
  for (const Row& row : rows) {
    Column& column = columns.emplace_back(row[0].get_text());
    if (row[1].get_text() == "TEXT") column.type = ColumnType::kText;
    if (row[1].get_text() == "BYTEA") column.type = ColumnType::kBlob;
    column.is_key = row[2].get_integer() != 0;
  }
  return columns;
}

Result<> Connection::execute(std::string_view sql, const Row& parameters) {
  return for_each_row(sql, parameters, [](const Row&) { return Result<>(); });
}

Result<std::vector<Row>> Connection::query_rows(std::string_view sql, const Row& parameters) {
  std::vector<Row> rows;
  RETURN_IF_ERROR(for_each_row(sql, parameters, [&](Row row) {
    rows.push_back(std::move(row));
    return Result<>();
  }));
  return rows;
}

Result<std::optional<Row>> Connection::find_row(std::string_view sql, const Row& parameters) {
  ASSIGN_OR_RETURN(auto rows, query_rows(sql, parameters));
  return rows.empty() ? std::nullopt : std::optional(std::move(rows.front()));
}

Result<int64_t> Connection::query_integer(std::string_view sql, const Row& parameters) {
  ASSIGN_OR_RETURN(const auto row, find_row(sql, parameters));
  return row ? row->front().get_integer() : 0;
}

Result<std::vector<Row>> Connection::query_by_rows(std::string_view sql,
                                                   std::span<const Row> rows) {
  std::vector<Row> results;
  while (!rows.empty()) {
    const auto slice = take_slice(rows);
    Row parameters;
    parameters.reserve(slice.size() * slice.front().size());
    for (const Row& row : slice) parameters.insert(parameters.end(), row.begin(), row.end());
    ASSIGN_OR_RETURN(
        auto found, query_rows(expand_tuples(sql, slice.size(), slice.front().size()), parameters));
    std::ranges::move(found, std::back_inserter(results));
  }
  return results;
}

Result<> Connection::insert_rows(std::string_view sql, std::span<const Row> rows) {
  RETURN_IF_ERROR(query_by_rows(sql, rows));
  return {};
}

Result<> Connection::delete_rows(std::string_view table, std::string_view key_names,
                                 std::span<const Row> keys) {
  // SQLite uses the primary key for a subquery, but not for a bare VALUES list.
  return insert_rows(
      fmt::format("DELETE FROM {} WHERE ({}) IN (SELECT * FROM (VALUES {{}}) AS deleted)", table,
                  key_names),
      keys);
}

Result<std::vector<Row>> Connection::query_by_keys(std::string_view sql,
                                                   std::span<const Value> keys) {
  std::vector<Row> rows;
  while (!keys.empty()) {
    const auto slice = take_slice(keys);
    ASSIGN_OR_RETURN(auto found,
                     query_rows(expand_tuples(sql, 1, slice.size()), {slice.begin(), slice.end()}));
    std::ranges::move(found, std::back_inserter(rows));
  }
  return rows;
}

}  // namespace larkspur::sql
