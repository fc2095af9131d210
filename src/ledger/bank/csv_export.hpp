#pragma once

#include "ledger/bank/csv_profile.hpp"
#include "ledger/bank/entry.hpp"

namespace larkspur::bank {

// Reads a bank's CSV export. A row's account is the one payment code or account in any of its
// cells. A line that `profile` does not cover holds back the rows below it, up to one of the
// profile's settled headings.
BankExport read_csv_export(const CsvTable& table, const CsvProfile& profile,
                           const Currency& currency);

}  // namespace larkspur::bank
