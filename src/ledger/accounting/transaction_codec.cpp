#include "ledger/accounting/transaction_codec.hpp"

#include <unordered_map>

#include "common/rpc/rpc.hpp"
#include "ledger/accounting/schema.hpp"

namespace larkspur::accounting {
namespace {

using EncodedValues = google::protobuf::RepeatedField<int64_t>;

// books.format_version describes one copy's tables, and no replay may change it. So the log always
// states kLogFormatVersion there.
constexpr std::string_view kVersionTable = "books";
constexpr int kVersionColumnIndex = 1;

// Stores each distinct string once, so that the second row of a payment does not repeat its
// address.
class ValueEncoder {
 public:
  explicit ValueEncoder(wire::Transaction& message) : message_(message) {}

  // `values` must outlive the encoder.
  void append_values(std::span<const sql::Value> values, EncodedValues& output) {
    for (const sql::Value& value : values) output.Add(encode_value(value));
  }

 private:
  int64_t encode_value(const sql::Value& value) {
    if (std::holds_alternative<int64_t>(value.content)) return value.get_integer();
    const std::string& bytes =
        std::holds_alternative<sql::Blob>(value.content) ? value.get_bytes() : value.get_text();
    const auto [entry, is_new] = string_indexes_.try_emplace(bytes, message_.strings_size());
    if (is_new) message_.add_strings(bytes);
    return entry->second;
  }

  wire::Transaction& message_;
  std::unordered_map<std::string_view, int> string_indexes_;
};

Result<std::vector<sql::Row>> decode_rows(const wire::Transaction& message,
                                          const EncodedValues& values,
                                          std::span<const sql::Column> columns) {
  if (values.size() % columns.size() != 0) {
    return make_error(ErrorCode::kCorruptData, "{} values are not rows of {} columns",
                      values.size(), columns.size());
  }
  std::vector<sql::Row> rows(values.size() / columns.size());
  for (size_t index = 0; const int64_t value : values) {
    sql::Row& row = rows[index++ / columns.size()];
    const sql::ColumnType type = columns[row.size()].type;
    if (type == sql::ColumnType::kInteger) {
      row.emplace_back(value);
      continue;
    }
    if (value < 0 || value >= message.strings_size())
      return make_error(ErrorCode::kCorruptData, "string index {} is out of range", value);
    const std::string& bytes = message.strings(static_cast<int>(value));
    row.push_back(type == sql::ColumnType::kText ? sql::Value(bytes) : sql::Blob{bytes});
  }
  return rows;
}

}  // namespace

Result<std::string> encode_transaction(const sql::Schema& schema, const Transaction& transaction) {
  wire::Transaction message;
  message.set_kind(transaction.kind);
  ValueEncoder encoder(message);
  for (const auto& [name, changes] : transaction.changes) {
    wire::TableChanges& table = *message.add_tables();
    table.set_name(name);
    table.set_column_count(schema.at(name).size());
    const auto key_size = static_cast<ptrdiff_t>(sql::count_key_columns(schema.at(name)));
    std::map<sql::Row, const sql::Row*> removed_rows;
    for (const sql::Row& row : changes.removed_rows)
      removed_rows[{row.begin(), row.begin() + key_size}] = &row;
    for (const sql::Row& row : changes.added_rows) {
      if (!removed_rows.empty()) removed_rows.erase({row.begin(), row.begin() + key_size});
      const int offset = table.added_rows_size();
      encoder.append_values(row, *table.mutable_added_rows());
      if (name == kVersionTable)
        table.set_added_rows(offset + kVersionColumnIndex, kLogFormatVersion);
    }
    for (const auto& [key, row] : removed_rows)
      encoder.append_values(std::span(*row).first(key_size), *table.mutable_removed_keys());
  }
  std::string bytes;
  if (message.SerializeToString(&bytes)) return bytes;
  return make_error(ErrorCode::kInvalidArgument, "a transaction has {} bytes of rows, over 2 GiB",
                    message.ByteSizeLong());
}

Result<Transaction> decode_transaction(const sql::Schema& schema, const std::string& bytes) {
  ASSIGN_OR_RETURN(const auto message, parse_message<wire::Transaction>(bytes));
  Transaction transaction{message.kind()};
  for (const wire::TableChanges& table : message.tables()) {
    const auto found = schema.find(table.name());
    if (found == schema.end() || table.column_count() > found->second.size()) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "a newer release has logged a change of table {}", table.name());
    }
    const std::span columns = found->second;
    const size_t key_size = sql::count_key_columns(columns);
    if (table.column_count() < key_size)
      return make_error(ErrorCode::kCorruptData, "the rows of table {} lack a key", table.name());
    sql::TableChanges& changes = transaction.changes[table.name()];
    ASSIGN_OR_RETURN(changes.removed_rows,
                     decode_rows(message, table.removed_keys(), columns.first(key_size)));
    ASSIGN_OR_RETURN(changes.added_rows,
                     decode_rows(message, table.added_rows(), columns.first(table.column_count())));
    if (table.name() != kVersionTable || table.column_count() <= kVersionColumnIndex) continue;
    for (sql::Row& row : changes.added_rows) row[kVersionColumnIndex] = kFormatVersion;
  }
  return transaction;
}

}  // namespace larkspur::accounting
