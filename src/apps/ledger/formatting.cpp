#include "apps/ledger/formatting.hpp"

#include <fmt/chrono.h>

#include <vector>

namespace larkspur::ledger_app {
namespace {

using TextRow = std::vector<std::string>;

std::string format_value(const Json& value) {
  if (value.is_string()) return value;
  if (value.is_boolean()) return value ? "yes" : "no";
  return value.is_null() ? "unknown" : format_json(value);
}

std::string align_columns(const std::vector<TextRow>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const TextRow& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const TextRow& row : rows) {
    for (size_t index = 0; index + 1 < row.size(); ++index) {
      text += fmt::format("{:{}}  ", row[index], widths[index]);
    }
    text += row.back() + "\n";
  }
  return text;
}

}  // namespace

std::string format_unix_time(int64_t unix_time_s) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(unix_time_s));
}

CommandOutput make_record_output(const Json& object) {
  std::vector<TextRow> lines;
  for (const auto& member : object.items()) {
    lines.push_back({member.key(), format_value(member.value())});
  }
  return {object, align_columns(lines)};
}

CommandOutput make_table_output(const std::string& name, const Json& rows) {
  const Json json = {{name, rows}};
  if (rows.empty()) return {json, fmt::format("There are no {}.", name)};
  std::vector<TextRow> lines(1);
  for (const auto& member : rows.front().items()) lines.front().push_back(member.key());
  for (const Json& row : rows) {
    std::ranges::transform(row, std::back_inserter(lines.emplace_back()), format_value);
  }
  return {json, align_columns(lines)};
}

}  // namespace larkspur::ledger_app
