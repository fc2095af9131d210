#include "ledger/bank_import/column_statistics.hpp"

#include "ledger/bank_import/csv_row_reader.hpp"

namespace larkspur::bank_import {
namespace {

// A British sort code, such as 20-11-45, can look like a date.
bool may_be_sort_code(std::string_view cell) {
  return cell.size() == 8 && cell[2] == '-' && cell[5] == '-';
}

void classify_values(ColumnStatistics& column, const Currency& currency) {
  for (const auto& [value, count] : column.value_counts) {
    column.row_count += count;
    if (value.empty()) continue;
    column.filled_count += count;
    NamedAccounts accounts;
    find_accounts(value, accounts);
    if (!accounts.empty()) column.account_count += count;
    if (is_date(value))
      (may_be_sort_code(value) ? column.ambiguous_date_count : column.date_count) += count;
    auto money = parse_money(value);
    if (money && money->decimal_place_count > 0) {
      column.decimal_separators.insert(money->decimal_separator);
    } else if (!money) {
      money = parse_money(value, ".");
      if (money) column.ambiguous_money_count += count;
    }
    if (money) column.money_count += count;
    if (is_currency_name(money ? money->currency : value, currency)) {
      column.own_currency_count += count;
    }
  }
}

}  // namespace

TableStatistics compute_statistics(const CsvTable& table, const Currency& currency) {
  TableStatistics statistics{std::vector<ColumnStatistics>(table.header.get_width())};
  size_t max_filled_count = 0;
  for (const CsvRow& row : table.rows) {
    max_filled_count = std::max(max_filled_count, row.count_filled_cells());
  }
  NamedAccounts all_accounts;
  for (const CsvRow& row : table.rows) {
    NamedAccounts accounts = find_accounts(row);
    if (row.get_width() > table.header.cells.size() || row.may_have_joined_cells() ||
        (accounts.empty() && 2 * row.count_filled_cells() <= max_filled_count)) {
      continue;
    }
    if (accounts.empty()) ++statistics.counterparty_count;
    all_accounts.merge(accounts);
    for (size_t index = 0; index < statistics.columns.size(); ++index) {
      ++statistics.columns[index].value_counts[normalize_cell(row.get_cell(index))];
    }
  }
  statistics.counterparty_count += all_accounts.size();
  for (ColumnStatistics& column : statistics.columns) classify_values(column, currency);
  return statistics;
}

}  // namespace larkspur::bank_import
