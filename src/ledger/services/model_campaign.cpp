#include <spdlog/spdlog.h>

#include "ledger/services/model_fixture.hpp"

namespace larkspur::ledger {
namespace {

TEST_P(ModelTest, BalancesAndPayoutsMatchModel) {
  spdlog::set_level(spdlog::level::off);
  run_steps();
}

INSTANTIATE_TEST_SUITE_P(, ModelTest, testing::Range<uint64_t>(0, 10'000));

}  // namespace
}  // namespace larkspur::ledger
