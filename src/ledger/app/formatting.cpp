#include "ledger/app/formatting.hpp"

#include <fmt/chrono.h>

#include <vector>

#include "common/core/units.hpp"
#include "ledger/bank_import/csv_table.hpp"

namespace larkspur::ledger_app {
namespace {

using TextRow = std::vector<std::string>;

bool is_amount(std::string_view key) {
  constexpr std::array kSuffixes = {"amount",   "balance", "balances", "earnings",
                                    "deposits", "escrow",  "payouts"};
  return std::ranges::any_of(kSuffixes, [&](const char* suffix) { return key.ends_with(suffix); });
}

std::string format_value(std::string_view key, const Json& value, const Currency& currency) {
  if (value.is_number_integer() && is_amount(key)) return format_amount({value}, currency);
  if (value.is_number_integer() && key.ends_with("unix_time_s")) {
    return fmt::format("{} ({})", value.get<int64_t>(), format_unix_time(value));
  }
  if (value.is_number_integer() && key.ends_with("bytes")) {
    return fmt::format("{} ({})", value.get<int64_t>(), format_size(value));
  }
  if (value.is_string()) return value;
  if (value.is_boolean()) return value ? "yes" : "no";
  return value.is_null() ? "unknown" : format_json(value);
}

std::string format_csv_cell(const Json& value) {
  if (value.is_null()) return "";
  if (value.is_structured()) return bank_import::format_text_cell(format_json(value));
  if (!value.is_string()) return format_json(value);
  // Ids, versions and times stay as they are, so that a script can use them.
  const auto& text = value.get_ref<const std::string&>();
  const bool is_plain = !text.starts_with('-') &&
                        text.find_first_not_of("0123456789abcdefTZ.:-") == std::string::npos;
  return is_plain ? text : bank_import::format_text_cell(text);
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

CommandOutput make_record_output(const Json& object, const Currency& currency) {
  std::vector<TextRow> lines;
  for (const auto& member : object.items()) {
    lines.push_back({member.key(), format_value(member.key(), member.value(), currency)});
  }
  return {object, align_columns(lines)};
}

CommandOutput make_table_output(const std::string& name, const Json& rows,
                                const Currency& currency) {
  const Json json = {{name, rows}};
  if (rows.empty()) return {json, fmt::format("There are no {}.", name)};
  std::vector<TextRow> lines(1);
  for (const auto& member : rows.front().items()) lines.front().push_back(member.key());
  for (const Json& row : rows) {
    TextRow& line = lines.emplace_back();
    for (const auto& member : row.items())
      line.push_back(format_value(member.key(), member.value(), currency));
  }
  return {json, align_columns(lines)};
}

std::string format_csv(const Json& sample_row, const Json& rows) {
  TextRow cells;
  for (const auto& member : sample_row.items()) cells.push_back(member.key());
  std::string text = fmt::format("{}\n", fmt::join(cells, ","));
  for (const Json& row : rows) {
    cells.clear();
    for (const Json& value : row) cells.push_back(format_csv_cell(value));
    text += fmt::format("{}\n", fmt::join(cells, ","));
  }
  return text;
}

Json describe_totals(const wire::BookTotals& totals) {
  return {{"deposits", totals.deposits()},
          {"balances", totals.balances()},
          {"escrow", totals.escrow()},
          {"payouts", totals.payouts()},
          {"payment_count", totals.payment_count()}};
}

}  // namespace larkspur::ledger_app
