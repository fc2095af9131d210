#include "ledger/sql/row_changes.hpp"

#include <fmt/format.h>

#include <charconv>
#include <ranges>
#include <utility>

namespace larkspur::sql {
namespace {

// The content is the values with commas between them: integers in decimal, others in hexadecimal.
std::string make_content_expression(const Connection& connection, std::span<const Column> columns,
                                    std::string_view row_name) {
  std::vector<std::string> values;
  for (const Column& column : columns) {
    const std::string value = fmt::format("{}.{}", row_name, column.name);
    values.push_back(column.type == ColumnType::kInteger
                         ? fmt::format("CAST({} AS TEXT)", value)
                         : connection.make_hex_expression(value, column.type));
  }
  return fmt::to_string(fmt::join(values, " || ',' || "));
}

std::string make_capture_statement(const Connection& connection, std::string_view table, int sign,
                                   std::string_view content) {
  return fmt::format("INSERT INTO captured_rows VALUES ({}, '{}', {}, {});",
                     connection.get_transaction_id_expression(), table, sign, content);
}

std::optional<Value> parse_value(std::string_view text, ColumnType type) {
  if (type == ColumnType::kInteger) {
    int64_t integer = 0;
    const auto result = std::from_chars(text.begin(), text.end(), integer);
    return result.ec == std::errc() ? std::optional<Value>(integer) : std::nullopt;
  }
  auto bytes = decode_hex(text);
  if (!bytes) return std::nullopt;
  return type == ColumnType::kText ? Value(*bytes) : Value(Blob{*std::move(bytes)});
}

Result<Row> parse_row(std::string_view content, std::span<const Column> columns) {
  Row row;
  for (const Column& column : columns) {
    const std::string_view text = content.substr(0, content.find(','));
    content.remove_prefix(std::min(text.size() + 1, content.size()));
    auto value = parse_value(text, column.type);
    if (!value)
      return make_error(ErrorCode::kCorruptData, "column {} has a wrong type", column.name);
    row.push_back(*std::move(value));
  }
  return row;
}

Row get_key(const Row& row, size_t key_size) {
  const auto key = std::span(row).first(key_size);
  return {key.begin(), key.end()};
}

// By table and key. Null stands for a deleted row.
using RowVersions = std::map<std::string_view, std::map<Row, const Row*>>;

// The result points into `changes`.
RowVersions list_final_rows(const Schema& schema, const RowChanges& changes) {
  RowVersions versions;
  for (const auto& [table, rows] : changes) {
    const size_t key_size = count_key_columns(schema.at(table));
    for (const Row& row : rows.removed_rows) versions[table][get_key(row, key_size)] = nullptr;
    for (const Row& row : rows.added_rows) versions[table][get_key(row, key_size)] = &row;
  }
  return versions;
}

// Applies `changes` to `versions`, and returns their effect on it.
RowChanges update_versions(const Schema& schema, const RowChanges& changes, RowVersions& versions) {
  RowChanges effect;
  for (const auto& [table, rows] : list_final_rows(schema, changes)) {
    for (const auto& [key, row] : rows) {
      const Row* previous = std::exchange(versions[table][key], row);
      if (previous != nullptr && row != nullptr && *previous == *row) continue;
      if (previous != nullptr) effect[std::string(table)].removed_rows.push_back(*previous);
      if (row != nullptr) effect[std::string(table)].added_rows.push_back(*row);
    }
  }
  return effect;
}

Result<> apply_table_changes(Connection& connection, std::string_view table,
                             std::span<const Column> columns, const TableChanges& changes) {
  const size_t key_size = count_key_columns(columns);
  const std::string key_names = join_column_names(columns.first(key_size));
  std::set<Row> deleted_keys;
  for (const Row& row : changes.removed_rows) deleted_keys.insert(get_key(row, key_size));
  for (const Row& row : changes.added_rows) deleted_keys.erase(get_key(row, key_size));
  RETURN_IF_ERROR(connection.delete_rows(table, key_names,
                                         std::vector(deleted_keys.begin(), deleted_keys.end())));
  if (changes.added_rows.empty()) return {};

  columns = columns.first(changes.added_rows.front().size());
  std::string action;
  for (const Column& column : columns.subspan(key_size))
    action +=
        fmt::format("{0} {1} = excluded.{1}", action.empty() ? "UPDATE SET" : ",", column.name);
  return connection.insert_rows(
      fmt::format("INSERT INTO {} ({}) VALUES {{}} ON CONFLICT ({}) DO {}", table,
                  join_column_names(columns), key_names, action.empty() ? "NOTHING" : action),
      changes.added_rows);
}

}  // namespace

size_t count_key_columns(std::span<const Column> columns) {
  return std::ranges::count_if(columns, &Column::is_key);
}

std::string join_column_names(std::span<const Column> columns) {
  return fmt::to_string(fmt::join(columns | std::views::transform(&Column::name), ", "));
}

Result<> create_capture_triggers(Connection& connection, const Schema& schema) {
  for (const auto& [table, columns] : schema) {
    const std::string old_row = make_content_expression(connection, columns, "OLD");
    const std::string new_row = make_content_expression(connection, columns, "NEW");
    const auto capture = std::bind_front(make_capture_statement, std::cref(connection), table);
    RETURN_IF_ERROR(connection.create_bulk_trigger(table + "_insert", "INSERT ON " + table,
                                                   capture(1, "{}"), "NEW", new_row));
    RETURN_IF_ERROR(connection.create_bulk_trigger(table + "_delete", "DELETE ON " + table,
                                                   capture(-1, "{}"), "OLD", old_row));
    RETURN_IF_ERROR(connection.create_trigger(
        table + "_update", fmt::format("UPDATE OF {} ON {}", join_column_names(columns), table),
        capture(-1, old_row) + capture(1, new_row)));
  }
  return {};
}

Result<RowChanges> take_captured_changes(Connection& connection, const Schema& schema) {
  // Rows are unique in a table, so their signs add up to the net effect in any order.
  std::map<std::pair<std::string, std::string>, int64_t> signs;
  // With the index on transaction_id, PostgreSQL skips the deleted rows of earlier transactions,
  // which it cannot vacuum during a backup.
  RETURN_IF_ERROR(connection.for_each_row(
      fmt::format("DELETE FROM captured_rows WHERE transaction_id IN (0, {}) "
                  "RETURNING table_name, content, sign",
                  connection.get_transaction_id_expression()),
      {}, [&](const Row& row) {
        // A copy can have rows of both SQLite and PostgreSQL, whose hexadecimal digits differ in
        // case.
        std::string contents = row[1].get_text();
        for (char& digit : contents) {
          if (digit >= 'A' && digit <= 'F') digit += 'a' - 'A';
        }
        for (const auto content : std::views::split(contents, ';'))
          signs[{row[0].get_text(), {content.begin(), content.end()}}] += row[2].get_integer();
        return Result<>();
      }));
  RowChanges changes;
  for (const auto& [key, sign] : signs) {
    if (sign == 0) continue;
    const auto& [table, content] = key;
    ASSIGN_OR_RETURN(Row row, parse_row(content, schema.at(table)));
    (sign > 0 ? changes[table].added_rows : changes[table].removed_rows).push_back(std::move(row));
  }
  return changes;
}

Result<> apply_changes(Connection& connection, const Schema& schema, const RowChanges& changes) {
  for (const auto& [table, table_changes] : changes)
    RETURN_IF_ERROR(apply_table_changes(connection, table, schema.at(table), table_changes));
  return {};
}

Result<std::vector<RowChanges>> apply_change_sequence(Connection& connection, const Schema& schema,
                                                      std::span<const RowChanges> sequence) {
  RowVersions versions;
  for (const RowChanges& changes : std::views::reverse(sequence)) {
    for (auto& [table, rows] : list_final_rows(schema, changes)) versions[table].merge(rows);
  }
  RowChanges net_changes;
  for (const auto& [table, rows] : versions) {
    TableChanges& changes = net_changes[std::string(table)];
    for (const auto& [key, row] : rows) {
      if (row == nullptr) {
        changes.removed_rows.push_back(key);
      } else {
        changes.added_rows.push_back(*row);
      }
    }
  }
  RETURN_IF_ERROR(apply_changes(connection, schema, net_changes));
  // With the captured rows, `versions` returns to the initial state, and then takes each step.
  ASSIGN_OR_RETURN(RowChanges captured, take_captured_changes(connection, schema));
  const RowChanges inverse = invert_changes(std::move(captured));
  update_versions(schema, inverse, versions);
  std::vector<RowChanges> effects;
  for (const RowChanges& changes : sequence)
    effects.push_back(update_versions(schema, changes, versions));
  return effects;
}

RowChanges invert_changes(RowChanges changes) {
  for (auto& [table, rows] : changes) std::swap(rows.removed_rows, rows.added_rows);
  return changes;
}

}  // namespace larkspur::sql
