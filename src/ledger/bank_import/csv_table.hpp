#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/core/result.hpp"

namespace larkspur::bank_import {

inline constexpr std::string_view kCsvDelimiters = ",;\t|";

struct CsvRow {
  size_t number = 0;                 // From 1, as a spreadsheet shows it.
  std::vector<std::string> cells{};  // In the file's encoding.
  bool has_line_end = true;

  // Returns the cell in UTF-8, or an empty one past the end of the row.
  std::string get_cell(size_t index) const;
  // Returns the number of cells up to the last one that is not empty.
  size_t get_width() const;
  size_t count_filled_cells() const;
  // Returns whether a quotation mark that the bank has not escaped may have joined two cells.
  bool may_have_joined_cells() const;
  // For a header: returns the index of the first of `names` that it has. Letter case, spaces,
  // punctuation and a remark in brackets, as in "Amount (EUR)", make no difference.
  std::optional<size_t> find_column(std::span<const std::string_view> names) const;
  std::optional<size_t> find_column(std::string_view name) const {
    return find_column(std::span(&name, 1));
  }
};

// A CSV file under one delimiter, whose header is not known yet.
struct CsvRows {
  char delimiter = ',';
  std::vector<CsvRow> rows{};  // Without empty rows.
  Result<> status{};           // Fails if a quotation mark is not closed, or a limit is exceeded.

  // `text` is a result of extract_text.
  static CsvRows parse(std::string_view text, char delimiter);
};

// A CSV file as a bank exports it or a spreadsheet saves it.
struct CsvTable {
  CsvRow header;                 // Its number is 0 if it is not in the file.
  std::vector<CsvRow> rows;      // Without empty rows and repetitions of the header.
  std::vector<CsvRow> preamble;  // The rows above the header.
  std::vector<size_t> repeated_header_numbers;

  // Fails with kCorruptData if `file` is malformed, or a stray quotation mark joins rows.
  static Result<CsvTable> from_rows(CsvRows file, CsvRow header);

  // The delimiter is the first with which a row `is_header`. Fails like from_rows; if no row is a
  // header, which describes `expected_header`; and if a second header differs.
  static Result<CsvTable> parse(std::string_view bytes,
                                const std::function<bool(const CsvRow&)>& is_header,
                                std::string_view expected_header);
};

// Returns a quoted cell that a spreadsheet reads neither as a formula nor as a number, whichever
// delimiter it assumes.
std::string format_text_cell(std::string_view text);

}  // namespace larkspur::bank_import
