#pragma once

#include <map>
#include <set>

#include "ledger/sql/connection.hpp"

// Change data capture. Triggers copy each row that a statement removes or adds into the table
// captured_rows, whichever connection runs it. An update removes one row and adds another.
namespace larkspur::sql {

inline constexpr std::string_view kCapturedRowsDefinition = R"(
  transaction_id BIGINT NOT NULL,
  table_name TEXT NOT NULL,
  sign BIGINT NOT NULL,
  content TEXT NOT NULL)";

// The captured columns of each table, those of its primary key first. A Row below has this order.
using Schema = std::map<std::string, std::vector<Column>, std::less<>>;

struct TableChanges {
  std::vector<Row> removed_rows;  // apply_changes needs only their keys.
  std::vector<Row> added_rows;
};
using RowChanges = std::map<std::string, TableChanges, std::less<>>;

size_t count_key_columns(std::span<const Column> columns);
std::string join_column_names(std::span<const Column> columns);

Result<> create_capture_triggers(Connection& connection, const Schema& schema);

// Deletes the captured rows and returns their net effect.
Result<RowChanges> take_captured_changes(Connection& connection, const Schema& schema);

// Deletes or overwrites the rows with the keys in `changes`, whatever their values. An overwritten
// row keeps the columns that its replacement lacks.
Result<> apply_changes(Connection& connection, const Schema& schema, const RowChanges& changes);

// Applies the net effect of `sequence`, whose added rows have all columns. Returns for each element
// what take_captured_changes would have returned after it. No rows may be captured yet.
Result<std::vector<RowChanges>> apply_change_sequence(Connection& connection, const Schema& schema,
                                                      std::span<const RowChanges> sequence);

// Returns the changes that undo `changes`.
RowChanges invert_changes(RowChanges changes);

}  // namespace larkspur::sql
