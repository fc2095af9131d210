#include "ledger/bank_import/csv_profile.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/core/file.hpp"
#include "common/core/unicode.hpp"
#include "common/core/utf8.hpp"
#include "ledger/bank_import/date.hpp"
#include "ledger/bank_import/text.hpp"

namespace larkspur::bank_import {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CsvProfile, name, columns, has_header, amount_index,
                                   decimal_separator, has_amounts_in_units, reference_indexes,
                                   date_indexes, settled_values, outgoing_values, ignored_indexes,
                                   notes, settled_headings, known_values, known_patterns,
                                   text_indexes, titles, last_titles, min_decimal_place_count,
                                   max_decimal_place_count, min_cell_count, max_cell_count,
                                   has_rows_without_id, known_labels, checks_labels, date_order)

namespace {

constexpr int64_t kFormatVersion = 2;

bool has_valid_indexes(const CsvProfile& profile) {
  std::set<size_t> indexes = {profile.amount_index};
  indexes.insert(profile.reference_indexes.begin(), profile.reference_indexes.end());
  indexes.insert(profile.date_indexes.begin(), profile.date_indexes.end());
  for (const ColumnValues* columns :
       {&profile.settled_values, &profile.outgoing_values, &profile.known_values}) {
    for (const auto& [index, values] : *columns) indexes.insert(index);
  }
  return *indexes.rbegin() < profile.columns.size() && profile.date_indexes.size() <= 1;
}

}  // namespace

bool CsvProfile::checks_patterns(size_t index) const {
  // Without a date column, a row without an id is refused anyway.
  const bool checks_reference = reference_indexes.size() == 1 && !date_indexes.empty();
  if (index == amount_index || ignored_indexes.contains(index) || settled_values.contains(index) ||
      known_values.contains(index) || std::ranges::count(date_indexes, index) > 0 ||
      (!checks_reference && std::ranges::count(reference_indexes, index) > 0)) {
    return false;
  }
  return known_patterns.contains(index) ||
         (index >= columns.size() && !text_indexes.contains(index));
}

bool CsvProfile::accepts_label(const std::string& label) const {
  return std::ranges::count(split_words(label), "pending") == 0 &&
         (!checks_labels || known_labels.contains(label));
}

std::string normalize_cell(std::string_view cell) {
  return fold_case(clean_pasted_text(decode_legacy_text(cell)));
}

std::string make_cell_pattern(std::string_view cell) {
  return has_digits(cell) ? std::string(kDigitPattern) : normalize_cell(cell);
}

std::string find_label(std::string_view cell) {
  constexpr size_t kMaxLabelSize = 32;
  const bool is_enclosed = cell.starts_with('[') || cell.starts_with('(') || cell.starts_with('*');
  cell = cell.substr(std::min(cell.find_first_not_of("[(*"), cell.size()), kMaxLabelSize);
  const size_t size = cell.find_first_of(is_enclosed ? ":])*" : ":");
  if (size == std::string_view::npos || has_digits(cell.substr(0, size))) return "";
  return normalize_cell(cell.substr(0, size));
}

std::vector<std::string> list_column_names(const CsvRow& header) {
  std::vector<std::string> names(header.get_width());
  std::ranges::transform(std::span(header.cells).first(names.size()), names.begin(),
                         normalize_cell);
  return names;
}

std::string make_line_pattern(std::string_view line) {
  std::string text = decode_legacy_text(line);
  std::ranges::replace_if(text, [](char byte) { return byte >= '0' && byte <= '9'; }, ' ');
  std::vector<std::string> words = split_words(text);
  std::erase_if(words, is_calendar_word);
  return fmt::to_string(fmt::join(words, " "));
}

Result<std::vector<CsvProfile>> parse_profiles(std::string_view text) try {
  auto document = nlohmann::json::parse(text);
  if (document.at("format_version") == 1) {
    for (auto& profile : document.at("profiles")) {
      profile["known_labels"] = nlohmann::json::array();
      profile["date_order"] = "";
      profile["checks_labels"] = false;
    }
  } else if (document.at("format_version") != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "its format_version is not between 1 and {}",
                      kFormatVersion);
  }
  auto profiles = document.at("profiles").get<std::vector<CsvProfile>>();
  if (std::ranges::all_of(profiles, has_valid_indexes)) return profiles;
  return make_error(ErrorCode::kCorruptData, "a profile names a column that it lacks");
} catch (const nlohmann::json::exception& error) {
  return make_error(ErrorCode::kCorruptData, "{}", error.what());
}

std::string format_profiles(const std::vector<CsvProfile>& profiles) {
  return nlohmann::json{{"format_version", kFormatVersion}, {"profiles", profiles}}.dump(2) + "\n";
}

Result<std::vector<CsvProfile>> read_profiles(const std::filesystem::path& path) {
  if (is_absent(path)) return {};
  ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxFileSize));
  auto profiles = parse_profiles(text);
  if (profiles) return profiles;
  return make_error(profiles.error().code,
                    "cannot read '{}': {}. Without that file, profiles can be saved again",
                    path.string(), profiles.error().message);
}

Result<> save_profile(const std::filesystem::path& path, const CsvProfile& profile) {
  ASSIGN_OR_RETURN(std::vector<CsvProfile> profiles, read_profiles(path));
  std::erase_if(profiles, [&](const CsvProfile& other) {
    return other.name == profile.name || other.columns == profile.columns;
  });
  profiles.push_back(profile);
  return write_file(path, format_profiles(profiles), Overwrite::kYes);
}

}  // namespace larkspur::bank_import
