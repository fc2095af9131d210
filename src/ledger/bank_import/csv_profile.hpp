#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "ledger/bank_import/csv_table.hpp"

namespace larkspur::bank_import {

// The pattern of all cells with a digit, such as dates, ids and balances.
inline constexpr std::string_view kDigitPattern = "0";

// Values by the index of their column. Each is a result of normalize_cell.
using ColumnValues = std::map<size_t, std::set<std::string>>;

// What a treasurer has confirmed about one bank's CSV exports.
struct CsvProfile {
  std::string name{};
  std::vector<std::string> columns{};  // From list_column_names. Numbers if there is no header.
  bool has_header = true;

  size_t amount_index = 0;
  std::string decimal_separator{};  // Empty if no amount has shown it.
  bool has_amounts_in_units = false;
  std::vector<size_t> reference_indexes{};
  std::vector<size_t> date_indexes{};  // At most one.
  std::string date_order{};        // Of kDateOrderNames, or empty if no date has depended on it.
  ColumnValues settled_values{};   // A row needs one of them in each of these columns.
  ColumnValues outgoing_values{};  // Each marks a row as outgoing.
  std::set<size_t> ignored_indexes{};
  // Results of make_line_pattern.
  std::set<std::string> notes{};
  std::set<std::string> settled_headings{};

  // What the confirmed files have shown.
  ColumnValues known_values{};
  ColumnValues known_patterns{};  // Results of make_cell_pattern.
  // The columns of free text: with an account, or with more patterns than a status has.
  std::set<size_t> text_indexes{};
  std::set<std::string> known_labels{};  // Results of find_label.
  // False for a profile of version 1, and where so many labels vary that they are free text.
  bool checks_labels = true;
  std::set<std::string> titles{};       // Patterns of the lines above the header.
  std::set<std::string> last_titles{};  // Of those directly above it.
  size_t min_decimal_place_count = 2;
  size_t max_decimal_place_count = 2;
  size_t min_cell_count = 0;
  size_t max_cell_count = 0;  // Exceeds the header's if each row ends with a delimiter.
  bool has_rows_without_id = false;

  // Returns whether a new pattern in column `index` holds a row back.
  bool checks_patterns(size_t index) const;
  // No profile accepts a label that says "pending".
  bool accepts_label(const std::string& label) const;
};

// Letter case and the kind of spaces make no difference to the result.
std::string normalize_cell(std::string_view cell);

// Returns kDigitPattern, or the normalized cell.
std::string make_cell_pattern(std::string_view cell);

// Returns the normalized words with which a bank may have marked the text `cell`, as in
// "Pending: ..." or "[Hold] ...", or an empty string.
std::string find_label(std::string_view cell);

// Returns the normalized cells, which identify a bank's exports.
std::vector<std::string> list_column_names(const CsvRow& header);

// Returns the words of `line`, without the numbers and dates that change between exports.
std::string make_line_pattern(std::string_view line);

// An absent file has no profiles.
Result<std::vector<CsvProfile>> read_profiles(const std::filesystem::path& path);
Result<std::vector<CsvProfile>> parse_profiles(std::string_view text);
std::string format_profiles(const std::vector<CsvProfile>& profiles);

// Adds `profile` to the file, in place of any with its name or its columns.
Result<> save_profile(const std::filesystem::path& path, const CsvProfile& profile);

}  // namespace larkspur::bank_import
