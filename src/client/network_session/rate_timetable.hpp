#pragma once

#include <map>

#include "common/transport/transport_options.hpp"

namespace larkspur {

// The rate limits for each minute of the week, in local time.
class RateTimetable {
 public:
  static constexpr size_t kMaxTextSize = 4096;

  // Accepts the syntax of rclone: RATES, or a list of [DAY-]HH:MM,RATES. RATES is a rate of
  // parse_rate_limit, or UPLOAD:DOWNLOAD. Each entry applies until the next one.
  static Result<RateTimetable> from_text(std::string_view text);

  bool has_limit() const;
  RateLimits get_limits(UnixTime time) const;
  // Minute 0 begins on Sunday at midnight.
  RateLimits get_limits(int minute_of_week) const;

 private:
  std::map<int, RateLimits> limits_;  // By the first minute.
};

}  // namespace larkspur
