#pragma once

#include "common/core/result.hpp"

namespace larkspur {

// A month or a day in the local time zone.
struct LocalPeriod {
  // Accepts "YYYY-MM" and "YYYY-MM-DD".
  static Result<LocalPeriod> from_text(std::string_view text);

  int64_t start_unix_time_s = 0;
  int64_t end_unix_time_s = 0;  // Exclusive.
};

}  // namespace larkspur
