#include "client/network_session/rate_timetable.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

constexpr int kSunday = 0;
constexpr int kMonday = 1;
constexpr int kSaturday = 6;

RateLimits get_limits(std::string_view text, int day, int hour, int minute = 0) {
  return RateTimetable::from_text(text).value().get_limits((day * 24 + hour) * 60 + minute);
}

TEST(RateTimetable, AppliesASingleRateAtAllTimes) {
  EXPECT_EQ(get_limits("2 MiB/s", kMonday, 3), (RateLimits{2 * kMiB, 2 * kMiB}));
  EXPECT_EQ(get_limits("2M:off", kSunday, 0), (RateLimits{2 * kMiB, std::nullopt}));
  EXPECT_FALSE(RateTimetable::from_text("off")->has_limit());
}

TEST(RateTimetable, AppliesEachEntryUntilTheNext) {
  constexpr std::string_view kText = "19:00,off  8:00, 2M";
  EXPECT_EQ(get_limits(kText, kSunday, 7, 59).upload, std::nullopt);
  EXPECT_EQ(get_limits(kText, kSunday, 8).upload, 2 * kMiB);
  EXPECT_EQ(get_limits(kText, kSaturday, 18, 59).upload, 2 * kMiB);
  EXPECT_EQ(get_limits(kText, kSaturday, 19).upload, std::nullopt);
}

TEST(RateTimetable, PrefersTheEntryOfADay) {
  EXPECT_EQ(get_limits("Sat-08:00,9M 08:00,2M", kSaturday, 9).upload, 9 * kMiB);
  EXPECT_EQ(get_limits("Sat-08:00,9M 08:00,2M", kMonday, 9).upload, 2 * kMiB);
  EXPECT_EQ(get_limits("Monday-08:00,1M Fri-19:00,4M", kSunday, 12).upload, 4 * kMiB);
}

TEST(RateTimetable, FollowsAChangeOfTheTimeZone) {
  const RateTimetable timetable = RateTimetable::from_text("08:00,2M 19:00,off").value();
  // A child process keeps the other tests' zone unchanged.
  const auto compare_zones = [&] {
    setenv("TZ", "UTC0", 1);
    tzset();
    const RateLimits earlier = timetable.get_limits(UnixTime());
    setenv("TZ", "JST-9", 1);
    std::_Exit(!earlier.upload && timetable.get_limits(UnixTime()).upload == 2 * kMiB ? 0 : 1);
  };
  EXPECT_EXIT(compare_zones(), testing::ExitedWithCode(0), "");
}

TEST(RateTimetable, RefusesMalformedText) {
  for (const char* text : {"", "24:00,1M", "08:60,1M", "08:00", "08:00,", "08:00,1M 19:00",
                           "Mox-08:00,1M", "08:00,0", "08:00,1M,19:00,off"}) {
    EXPECT_FALSE(RateTimetable::from_text(text)) << text;
  }
}

}  // namespace
}  // namespace larkspur
