// The value of --bwlimit.

#include "client/network_session/rate_timetable.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {

std::vector<std::string> generate_seeds() { return {"2M:off", "08:00,2M Sat-19:00,20Mbit:off"}; }

bool run_input(std::string_view input) {
  const auto timetable = RateTimetable::from_text(input);
  if (!timetable) return false;
  for (int minute = 0; minute < 7 * 24 * 60; minute += 59) {
    const RateLimits limits = timetable->get_limits(minute);
    check_invariant(limits.upload != 0 && limits.download != 0, "no limit stops the traffic");
  }
  return true;
}

}  // namespace larkspur::fuzz
