#pragma once

#include "apps/ledger/csv_table.hpp"
#include "protocol/currency.hpp"

namespace larkspur::ledger_app {

// Fails with kCorruptData if the name of the amount column has another currency than `currency`.
// Unless that name or a currency column settles it, the same holds for the rest of the header and
// for the rows above it.
Result<> check_export_currency(const CsvTable& table, size_t amount_index, bool has_currency_column,
                               const Currency& currency);

}  // namespace larkspur::ledger_app
