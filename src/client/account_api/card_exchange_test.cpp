#include "client/account_api/card_exchange_fixture.hpp"

namespace larkspur {
namespace {

TEST_P(CardExchangeTest, WhatIsReportedComesBackByNameWithTheBytesOfThatCard) {
  run_rounds(32, count_steps());
}

INSTANTIATE_TEST_SUITE_P(, CardExchangeTest, testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace larkspur
