#include "ledger/bank_import/date.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <span>

#include "common/core/unicode.hpp"

namespace larkspur::bank_import {
namespace {

constexpr size_t kMaxDateSize = 48;
constexpr int kMinYear = 1980;
constexpr int kMaxYear = 2199;
constexpr auto kMonths =
    std::to_array<std::string_view>({"january", "february", "march", "april", "may", "june", "july",
                                     "august", "september", "october", "november", "december"});
constexpr auto kWeekdays = std::to_array<std::string_view>(
    {"monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"});

// Returns the number, from 1, of the name that `word` abbreviates, or 0.
int find_name(std::span<const std::string_view> names, std::string_view word) {
  const auto found = std::ranges::find_if(
      names, [&](std::string_view name) { return word.size() >= 3 && name.starts_with(word); });
  return found == names.end() ? 0 : static_cast<int>(found - names.begin()) + 1;
}

std::regex make_date_pattern(const std::string& date) {
  return std::regex(date + R"((?:z|[-+t, ]+\d\d?[:.]\d\d.*)?)");
}

std::optional<Date> parse_numeric_date(const std::string& text, DateOrder order, bool is_stated) {
  static const std::regex kPattern =
      make_date_pattern(R"((\d\d?)([-./]) ?(\d\d?)\2 ?(\d{4}|\d\d)\.?)");
  std::smatch match;
  if (!std::regex_match(text, match, kPattern)) return std::nullopt;
  const int first = std::stoi(match[1]);
  const int second = std::stoi(match[3]);
  const int third = std::stoi(match[4]);
  if (order == DateOrder::kDayFirst || (match[2] == "." && !is_stated))
    return make_date(third, second, first);
  if (order == DateOrder::kMonthFirst) return make_date(third, first, second);
  return match[2] == "-" || is_stated ? make_date(first, second, third) : std::nullopt;
}

}  // namespace

std::optional<Date> make_date(int year, int month, int day) {
  if (year < 100) year += 2000;
  if (year < kMinYear || year > kMaxYear || month > 12 || day > 31) return std::nullopt;
  const auto date = std::chrono::year(year) / month / day;
  return date.ok() ? std::optional<Date>(date) : std::nullopt;
}

std::optional<Date> parse_date(std::string_view text, DateOrder order, bool is_stated) {
  static const std::regex kYearFirst =
      make_date_pattern(R"((\d{4})[-./:] ?(\d\d?)[-./:] ?(\d\d?)\.?)");
  static const std::regex kCompact = make_date_pattern(R"((\d{4})(\d\d)(\d\d))");
  static const std::regex kDayAndName =
      make_date_pattern(R"((\d\d?)[-./ ]*([a-z]+)[-.,/ ]*(\d{4}|\d\d))");
  static const std::regex kNameAndDay = make_date_pattern(R"(([a-z]+)\.? (\d\d?),? (\d{4}))");
  if (text.size() > kMaxDateSize) return std::nullopt;
  const std::string clean = fold_case(clean_pasted_text(text));
  std::smatch match;
  if (std::regex_match(clean, match, kYearFirst) || std::regex_match(clean, match, kCompact)) {
    return make_date(std::stoi(match[1]), std::stoi(match[2]), std::stoi(match[3]));
  }
  if (std::regex_match(clean, match, kDayAndName)) {
    if (is_stated && order == DateOrder::kYearFirst && match.length(3) == 2)
      return make_date(std::stoi(match[1]), find_name(kMonths, match.str(2)), std::stoi(match[3]));
    return make_date(std::stoi(match[3]), find_name(kMonths, match.str(2)), std::stoi(match[1]));
  }
  if (std::regex_match(clean, match, kNameAndDay)) {
    return make_date(std::stoi(match[3]), find_name(kMonths, match.str(1)), std::stoi(match[2]));
  }
  return parse_numeric_date(clean, order, is_stated);
}

std::optional<DateOrder> parse_date_order(std::string_view name) {
  for (const DateOrder order : kDateOrders) {
    if (name == kDateOrderNames.at(static_cast<size_t>(order))) return order;
  }
  return std::nullopt;
}

bool is_date(std::string_view text) {
  return std::ranges::any_of(kDateOrders,
                             [&](DateOrder order) { return parse_date(text, order).has_value(); });
}

bool is_calendar_word(std::string_view word) {
  return find_name(kMonths, word) != 0 || find_name(kWeekdays, word) != 0;
}

std::string format_date(Date date) {
  const std::chrono::year_month_day parts(date);
  return fmt::format("{}-{:02}-{:02}", static_cast<int>(parts.year()),
                     static_cast<unsigned>(parts.month()), static_cast<unsigned>(parts.day()));
}

}  // namespace larkspur::bank_import
