#include "client/network_session/rate_timetable.hpp"

#include <boost/algorithm/string/replace.hpp>
#include <ctime>
#include <ranges>
#include <regex>

#include "common/core/unicode.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

constexpr int kMinutesPerDay = 24 * 60;
constexpr std::array<std::string_view, 7> kDayNames = {"sunday",   "monday", "tuesday", "wednesday",
                                                       "thursday", "friday", "saturday"};

Result<RateLimits> parse_limits(std::string_view text) {
  const size_t separator = text.find(':');
  RateLimits limits;
  ASSIGN_OR_RETURN(limits.upload, parse_rate_limit(text.substr(0, separator)));
  ASSIGN_OR_RETURN(limits.download, parse_rate_limit(text.substr(separator + 1)));
  return limits;
}

bool match_start_time(const std::string& entry, std::smatch& match) {
  static const std::regex pattern(R"((?:([A-Za-z]{3,9})-)?(\d\d?):(\d\d),)");
  return std::regex_search(entry, match, pattern, std::regex_constants::match_continuous);
}

// Returns nothing for an invalid day or time.
std::vector<int> list_start_minutes(const std::smatch& match) {
  const std::string day = fold_case(match.str(1));
  const int hour = std::stoi(match.str(2));
  const int minute = std::stoi(match.str(3));
  std::vector<int> minutes;
  for (int index = 0; index < std::ssize(kDayNames) && hour < 24 && minute < 60; ++index) {
    if (kDayNames.at(index).starts_with(day))
      minutes.push_back(index * kMinutesPerDay + hour * 60 + minute);
  }
  return minutes;
}

}  // namespace

Result<RateTimetable> RateTimetable::from_text(std::string_view text) {
  if (text.size() > kMaxTextSize)
    return make_error(ErrorCode::kInvalidArgument, "a timetable has at most {} bytes",
                      kMaxTextSize);
  const std::string cleaned = boost::replace_all_copy(clean_pasted_text(text), ", ", ",");
  RateTimetable timetable;
  std::smatch match;
  if (!match_start_time(cleaned, match)) {
    ASSIGN_OR_RETURN(timetable.limits_[0], parse_limits(text));
    return timetable;
  }
  for (const auto word : cleaned | std::views::split(' ')) {
    const std::string entry(word.begin(), word.end());
    const auto minutes =
        match_start_time(entry, match) ? list_start_minutes(match) : std::vector<int>();
    if (minutes.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the timetable's entry '{}' is not like 08:00,2M or Sat-19:00,off", entry);
    }
    ASSIGN_OR_RETURN(const RateLimits limits, parse_limits(match.suffix().str()));
    // The entry of one day overrides that of all days.
    for (const int minute : minutes) {
      if (minutes.size() == 1 || !timetable.limits_.contains(minute))
        timetable.limits_[minute] = limits;
    }
  }
  return timetable;
}

bool RateTimetable::has_limit() const {
  return std::ranges::any_of(limits_, [](const auto& item) { return item.second != RateLimits(); });
}

RateLimits RateTimetable::get_limits(UnixTime time) const {
  const std::time_t seconds = to_unix_seconds(time);
  std::tm fields{};
  // Without it, localtime_r keeps the zone in which the process has started.
  tzset();
  localtime_r(&seconds, &fields);
  return get_limits(fields.tm_wday * kMinutesPerDay + fields.tm_hour * 60 + fields.tm_min);
}

RateLimits RateTimetable::get_limits(int minute_of_week) const {
  if (limits_.empty()) return {};
  const auto next = limits_.upper_bound(minute_of_week);
  return std::prev(next == limits_.begin() ? limits_.end() : next)->second;
}

}  // namespace larkspur
