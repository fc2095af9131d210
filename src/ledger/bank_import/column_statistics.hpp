#pragma once

#include "common/protocol/currency.hpp"
#include "ledger/bank_import/csv_profile.hpp"

namespace larkspur::bank_import {

// What one column holds, apart from rows with so few cells that they may be headings.
struct ColumnStatistics {
  std::map<std::string, size_t> value_counts;  // By normalized value, the empty one included.
  size_t row_count = 0;
  size_t filled_count = 0;
  size_t date_count = 0;
  size_t ambiguous_date_count = 0;  // Such as "20-11-27", which can be a British sort code.
  size_t money_count = 0;
  size_t ambiguous_money_count = 0;  // Such as "1.500".
  size_t own_currency_count = 0;     // The network's currency, alone or with an amount.
  size_t account_count = 0;
  std::set<std::string> decimal_separators;  // Those that unambiguous amounts show.

  bool holds_dates() const { return 2 * date_count > filled_count; }
  bool may_hold_dates() const { return 2 * (date_count + ambiguous_date_count) > filled_count; }
  bool holds_money() const { return 2 * money_count > filled_count; }
};

struct TableStatistics {
  std::vector<ColumnStatistics> columns;
  // The distinct accounts, plus the rows that name none.
  size_t counterparty_count = 0;
};

TableStatistics compute_statistics(const CsvTable& table, const Currency& currency);

}  // namespace larkspur::bank_import
