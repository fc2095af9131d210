// For `make team-campaign`.
#include "client/account_api/team_week_fixture.hpp"

namespace larkspur {
namespace {

INSTANTIATE_TEST_SUITE_P(Seeds, TeamWeekTest, testing::Range<uint64_t>(4, 104));

// An idle day costs the simulated network 17 s, so only one seed has them.
TEST_P(TeamWeekTest, NoCardIsLostOrPaidTwice) { run_week(GetParam() == 4 ? 24h : 1min); }

}  // namespace
}  // namespace larkspur
