// A logged transaction that decodes has only rows that fit the schema.

#include "fuzz_target.hpp"
#include "ledger/accounting/transaction_codec.hpp"

namespace larkspur::fuzz {
namespace {

sql::Schema make_schema() {
  return {{"items",
           {{"address", sql::ColumnType::kBlob, true},
            {"price", sql::ColumnType::kInteger},
            {"label", sql::ColumnType::kText}}}};
}

}  // namespace

std::vector<std::string> generate_seeds() {
  accounting::Transaction transaction;
  transaction.changes["items"] = {{{sql::Blob{"a"}, 1, "old"}, {sql::Blob{"b"}, -2, ""}},
                                  {{sql::Blob{"a"}, 3, "new"}}};
  return {accounting::encode_transaction(make_schema(), transaction).value()};
}

bool run_input(std::string_view input) {
  const sql::Schema schema = make_schema();
  const auto transaction = accounting::decode_transaction(schema, std::string(input));
  if (!transaction) return false;
  for (const auto& [table, changes] : transaction->changes) {
    for (const auto& rows : {changes.removed_rows, changes.added_rows}) {
      for (const sql::Row& row : rows) {
        check_invariant(!row.empty() && row.size() <= schema.at(table).size() &&
                            std::holds_alternative<sql::Blob>(row[0].content),
                        "a row has its key, and no more columns than its table");
      }
    }
  }
  return true;
}

}  // namespace larkspur::fuzz
