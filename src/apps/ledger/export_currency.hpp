#pragma once

#include "apps/ledger/csv_table.hpp"
#include "protocol/currency.hpp"

namespace larkspur::ledger_app {

// Whether `text` has the symbol of another currency, or its code in capitals.
bool names_other_currency(const std::string& text, const Currency& currency);
// Whether `cell` is a currency, with or without a number.
bool is_money(const std::string& cell);

// Fails with kCorruptData if the name of the amount column has another currency than `currency`.
// Unless `has_row_currencies`, the same holds for the rest of the header and for all headings.
Result<> check_export_currency(const CsvTable& table, std::span<const CsvRow> headings,
                               size_t amount_index, bool has_row_currencies,
                               const Currency& currency);

}  // namespace larkspur::ledger_app
