#pragma once

#include "ledger/bank_import/csv_profile.hpp"

namespace larkspur::bank_import {

struct CsvExport {
  CsvTable table;
  std::optional<CsvProfile> profile;  // The saved one for its header.
};

// Finds the delimiter and the header: that of one of `profiles`, else a row with `amount_column`,
// else the widest row of labels. Without any, the columns are named by their numbers from 1.
// Fails with kCorruptData.
Result<CsvExport> find_csv_table(std::string_view bytes, std::span<const CsvProfile> profiles,
                                 std::string_view amount_column = "");

}  // namespace larkspur::bank_import
