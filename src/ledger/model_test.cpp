#include "ledger/model_fixture.hpp"

namespace larkspur::ledger {
namespace {

TEST_P(ModelTest, BalancesAndPayoutsMatchModel) { run_steps(); }

INSTANTIATE_TEST_SUITE_P(, ModelTest, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace larkspur::ledger
