#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/result.hpp"

namespace larkspur::ledger_app {

struct CsvRow {
  size_t number = 0;                 // From 1, as a spreadsheet shows it.
  std::vector<std::string> cells{};  // In the file's encoding.

  // Returns the cell in UTF-8, or an empty one past the end of the row.
  std::string get_cell(size_t index) const;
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
  std::vector<CsvRow> rows;      // Without empty rows and repetitions of the header.
  std::vector<CsvRow> preamble;  // The rows above the header.
  bool has_repeated_header = false;

  // The delimiter is the first of comma, semicolon, tab and "|" with which a row `is_header`.
  // Fails with kCorruptData if none does, which describes `expected_header`; if a second header
  // differs; and if a stray quotation mark joins rows.
  static Result<CsvTable> parse(std::string_view text,
                                const std::function<bool(const CsvRow&)>& is_header,
                                std::string_view expected_header);
};

bool has_digits(std::string_view text);

// Returns the case-folded runs of letters and digits. Every character beyond ASCII is a letter.
std::vector<std::string> split_words(std::string_view text);
// `list` has words that spaces separate. A "*" at either end of one stands for any characters.
bool is_listed(std::string_view word, std::string_view list);
bool has_listed_word(std::string_view text, std::string_view list);

// Returns a quoted cell that a spreadsheet reads neither as a formula nor as a number, whichever
// delimiter it assumes.
std::string format_text_cell(std::string_view text);

}  // namespace larkspur::ledger_app
