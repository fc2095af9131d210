#pragma once

#include "ledger/bank_import/csv_profile.hpp"
#include "ledger/bank_import/entry.hpp"

namespace larkspur::bank_import {

// Reads a bank's CSV export. A row's account is the one payment code or account in any of its
// cells. A line that `profile` does not cover holds back the rows below it, up to one of the
// profile's settled headings.
BankExport read_csv_export(const CsvTable& table, const CsvProfile& profile,
                           const Currency& currency);

}  // namespace larkspur::bank_import
