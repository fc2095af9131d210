#include "client/account_api/team_week_fixture.hpp"

namespace larkspur {
namespace {

INSTANTIATE_TEST_SUITE_P(Seeds, TeamWeekTest, testing::Range<uint64_t>(1, 4));

// It omits the idle hours.
TEST_P(TeamWeekTest, NoCardIsLostOrPaidTwice) { run_week(1min); }

}  // namespace
}  // namespace larkspur
