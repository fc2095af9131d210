// For `make team-campaign`.
#include "client/account_api/team_model_fixture.hpp"

namespace larkspur {
namespace {

INSTANTIATE_TEST_SUITE_P(Seeds, TeamModelTest, testing::Range<uint64_t>(9, 309));

TEST_P(TeamModelTest, ConfirmedCardStaysListed) { run_model(40); }

}  // namespace
}  // namespace larkspur
