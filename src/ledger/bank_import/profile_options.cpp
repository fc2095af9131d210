#include "ledger/bank_import/profile_options.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "common/core/utf8.hpp"
#include "ledger/accounting/text.hpp"
#include "ledger/bank_import/text.hpp"

namespace larkspur::bank_import {
namespace {

Result<size_t> find_column(const CsvRow& header, std::string_view name) {
  const std::vector<std::string> names = list_column_names(header);
  const auto found = std::ranges::find(names, normalize_cell(name));
  if (found != names.end()) return found - names.begin();
  for (size_t index = 0; index < names.size(); ++index) {
    if (name == std::to_string(index + 1)) return index;
  }
  if (const auto index = header.find_column(name)) return *index;
  return make_error(ErrorCode::kInvalidArgument, "it has no column {}; its columns are: {}",
                    quote_excerpt(name), escape_text(fmt::to_string(fmt::join(names, ", "))));
}

Result<std::vector<size_t>> find_columns(const CsvRow& header, std::span<const std::string> names) {
  std::vector<size_t> indexes;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(indexes.emplace_back(), find_column(header, name));
  }
  return indexes;
}

Result<ColumnValues> parse_cells(const CsvRow& header, std::span<const std::string> cells) {
  ColumnValues values;
  for (const std::string_view cell : cells) {
    const size_t name_size = cell.find('=');
    if (name_size == std::string_view::npos || name_size == 0) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not COLUMN=VALUE", quote_excerpt(cell));
    }
    ASSIGN_OR_RETURN(const size_t index, find_column(header, cell.substr(0, name_size)));
    values[index].insert(normalize_cell(cell.substr(name_size + 1)));
  }
  return values;
}

// Moves the patterns of `lines` from `others` to `patterns`.
Result<> add_patterns(std::span<const std::string> lines, std::set<std::string>& patterns,
                      std::set<std::string>& others) {
  for (const std::string& line : lines) {
    const std::string pattern = make_line_pattern(line);
    if (pattern.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has no words; pass the text of the line, not its number",
                        quote_excerpt(line));
    }
    patterns.insert(pattern);
    others.erase(pattern);
  }
  return {};
}

// Returns the column's name, or its number if find_column would not find it by that.
std::string format_column(const CsvRow& header, size_t index) {
  const std::string name = escape_text(header.get_cell(index));
  const bool is_usable = !name.empty() && !name.contains('=') && find_column(header, name) == index;
  return is_usable ? name : std::to_string(index + 1);
}

// Returns the normalized `value` as the file spells it.
std::string format_value(const CsvTable& table, size_t index, const std::string& value) {
  const auto found = std::ranges::find(
      table.rows, value, [&](const CsvRow& row) { return normalize_cell(row.get_cell(index)); });
  return found == table.rows.end() ? value : found->get_cell(index);
}

}  // namespace

Result<> apply_options(const ProfileOptions& options, const CsvRow& header, CsvProfile& profile) {
  RETURN_IF_ERROR(accounting::validate_text(options.name, "the profile's name"));
  profile.name = options.name;
  if (!options.amount_column.empty()) {
    ASSIGN_OR_RETURN(profile.amount_index, find_column(header, options.amount_column));
  }
  if (!options.reference_columns.empty()) {
    ASSIGN_OR_RETURN(profile.reference_indexes, find_columns(header, options.reference_columns));
  }
  if (!options.date_column.empty()) {
    ASSIGN_OR_RETURN(profile.date_indexes, find_columns(header, {&options.date_column, 1}));
  }
  if (!options.date_order.empty()) profile.date_order = options.date_order;
  if (!options.decimal_separator.empty()) profile.decimal_separator = options.decimal_separator;
  if (options.amounts_in) profile.has_amounts_in_units = options.amounts_in == BareNumber::kUnits;
  if (options.is_all_settled || !options.settled_cells.empty()) {
    ASSIGN_OR_RETURN(profile.settled_values, parse_cells(header, options.settled_cells));
  }
  if (!options.outgoing_cells.empty()) {
    ASSIGN_OR_RETURN(profile.outgoing_values, parse_cells(header, options.outgoing_cells));
  }
  ASSIGN_OR_RETURN(const auto ignored_indexes, find_columns(header, options.ignored_columns));
  for (const size_t index : ignored_indexes) {
    profile.ignored_indexes.insert(index);
    profile.known_values.erase(index);
    profile.outgoing_values.erase(index);
    std::erase(profile.reference_indexes, index);
    std::erase(profile.date_indexes, index);
  }
  RETURN_IF_ERROR(add_patterns(options.notes, profile.notes, profile.settled_headings));
  return add_patterns(options.settled_headings, profile.settled_headings, profile.notes);
}

std::string format_options(const CsvProfile& profile, const CsvTable& table) {
  std::string text = "--save-profile " + quote_argument(profile.name);
  const auto add_option = [&](std::string_view option, std::string_view value) {
    text += fmt::format(" {} {}", option, quote_argument(value));
  };
  const auto add_columns = [&](std::string_view option, const auto& indexes) {
    for (const size_t index : indexes) add_option(option, format_column(table.header, index));
  };
  const auto add_cells = [&](std::string_view option, const ColumnValues& columns) {
    for (const auto& [index, values] : columns) {
      for (const std::string& value : values) {
        add_option(option,
                   format_column(table.header, index) + "=" + format_value(table, index, value));
      }
    }
  };
  add_columns("--amount-column", std::array{profile.amount_index});
  add_columns("--reference-column", profile.reference_indexes);
  add_columns("--date-column", profile.date_indexes);
  if (!profile.date_order.empty()) add_option("--date-order", profile.date_order);
  if (!profile.decimal_separator.empty()) {
    add_option("--decimal-separator", profile.decimal_separator);
  }
  add_option("--amounts-in", profile.has_amounts_in_units ? "units" : "currency");
  add_cells("--outgoing", profile.outgoing_values);
  add_cells("--settled", profile.settled_values);
  if (profile.settled_values.empty()) text += " --all-settled";
  add_columns("--ignore-column", profile.ignored_indexes);
  for (const std::string& line : profile.notes) add_option("--note", line);
  for (const std::string& line : profile.settled_headings) add_option("--settled-heading", line);
  return text;
}

std::string quote_argument(std::string_view text) {
  const auto is_plain = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || std::string_view("-_./=").contains(static_cast<char>(byte));
  };
  if (!text.empty() && text != "." && std::ranges::all_of(text, is_plain)) return std::string(text);
  std::string word = "'";
  for (const char byte : escape_text(text)) word += byte == '\'' ? R"('\'')" : std::string(1, byte);
  return word + "'";
}

}  // namespace larkspur::bank_import
