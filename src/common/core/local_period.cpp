#include "common/core/local_period.hpp"

#include <algorithm>
#include <chrono>
#include <ctime>
#include <regex>

#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

using std::chrono::year_month_day;

// The range of mktime on Windows. No journal entry is outside of it.
constexpr int kMinYear = 1971;
constexpr int kMaxYear = 2999;

int64_t get_local_midnight(const year_month_day& date) {
  std::tm fields{};
  fields.tm_year = std::clamp(static_cast<int>(date.year()), kMinYear, kMaxYear) - 1900;
  fields.tm_mon = static_cast<int>(static_cast<unsigned>(date.month())) - 1;
  fields.tm_mday = static_cast<int>(static_cast<unsigned>(date.day()));
  fields.tm_isdst = -1;
  return std::mktime(&fields);
}

}  // namespace

Result<LocalPeriod> LocalPeriod::from_text(std::string_view text) {
  static const std::regex pattern(R"((\d{4})-(\d\d?)(?:-(\d\d?))?)");
  const auto failure =
      make_error(ErrorCode::kInvalidArgument,
                 "'{}' is no date such as 2027-01-31, or month such as 2027-01", text);
  const std::string cleaned = clean_pasted_text(text);
  std::smatch match;
  if (!std::regex_match(cleaned, match, pattern)) return failure;
  const bool has_day = match[3].matched;
  const year_month_day start = std::chrono::year(std::stoi(match[1])) / std::stoi(match[2]) /
                               (has_day ? std::stoi(match[3]) : 1);
  if (!start.ok()) return failure;
  const year_month_day end =
      has_day ? year_month_day(std::chrono::sys_days(start) + std::chrono::days(1))
              : start + std::chrono::months(1);
  return LocalPeriod{get_local_midnight(start), get_local_midnight(end)};
}

}  // namespace larkspur
