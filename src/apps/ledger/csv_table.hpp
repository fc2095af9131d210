#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/result.hpp"

namespace larkspur::ledger_app {

struct CsvRow {
  size_t number = 0;  // From 1, as a spreadsheet shows it.
  std::vector<std::string> cells{};

  // Returns an empty cell past the end of the row.
  std::string get_cell(size_t index) const { return index < cells.size() ? cells[index] : ""; }
  // For a header: returns the index of the first of `names` that it has. Letter case, spaces,
  // punctuation and a remark in brackets, as in "Amount (EUR)", make no difference.
  std::optional<size_t> find_column(std::span<const std::string_view> names) const;
  std::optional<size_t> find_column(std::string_view name) const {
    return find_column(std::span(&name, 1));
  }
};

// A CSV file as a bank exports it or a spreadsheet saves it.
struct CsvTable {
  CsvRow header;
  std::vector<CsvRow> rows;  // Without empty rows and repetitions of the header.

  // The delimiter is the first of comma, semicolon, tab and "|" with which a row `is_header`; rows
  // above that one are ignored. Fails with kCorruptData, which describes `expected_header`.
  static Result<CsvTable> parse(std::string_view text,
                                const std::function<bool(const CsvRow&)>& is_header,
                                std::string_view expected_header);
};

// Returns a quoted cell that a spreadsheet reads neither as a formula nor as a number.
std::string format_text_cell(std::string_view text);

}  // namespace larkspur::ledger_app
