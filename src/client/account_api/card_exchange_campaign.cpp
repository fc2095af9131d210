#include "client/account_api/card_exchange_fixture.hpp"

namespace larkspur {
namespace {

TEST_P(CardExchangeTest, EachStepGetsFourEvents) {
  const int step_count = count_steps();
  run_rounds(4 * step_count, step_count);
}

INSTANTIATE_TEST_SUITE_P(, CardExchangeTest, testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace larkspur
