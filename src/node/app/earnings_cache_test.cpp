#include "node/app/earnings_cache.hpp"

#include <gtest/gtest.h>

#include "testing/support/virtual_loop.hpp"

namespace larkspur::node_app {
namespace {

class EarningsCacheTest : public testing::Test {
 protected:
  // The amount is the number of requests that the ledger has answered.
  Task<Result<Earnings>> fetch_earnings() {
    co_await sleep_for(loop, is_ledger_up ? 100ms : 5s);
    if (!is_ledger_up) co_return make_error(ErrorCode::kLedgerUnavailable, "down");
    co_return Earnings{.earned_amount{++answer_count}};
  }

  std::optional<int64_t> get_amount(Duration max_age) {
    return loop.run_task(cache.get_earnings(max_age)).transform([](const Earnings& earnings) {
      return earnings.earned_amount.value;
    });
  }

  VirtualLoop loop;
  bool is_ledger_up = true;
  int64_t answer_count = 0;
  EarningsCache cache{loop, [this] { return fetch_earnings(); }};
};

TEST_F(EarningsCacheTest, AsksTheLedgerOnlyIfTheAnswerIsTooOld) {
  EXPECT_EQ(get_amount(1min), 1);
  loop.run_for(30s);
  EXPECT_EQ(get_amount(1min), 1);
  EXPECT_EQ(get_amount(1s), 2);
  loop.run_for(24h);
  EXPECT_EQ(get_amount(1min), 3);
}

TEST_F(EarningsCacheTest, ReportsNothingWhileTheLedgerIsDown) {
  EXPECT_EQ(get_amount(1min), 1);
  is_ledger_up = false;
  loop.run_for(9min);
  EXPECT_FALSE(get_amount(1min));
  loop.run_for(9min);
  const TimePoint start_time = loop.get_time();
  EXPECT_FALSE(get_amount(1h));
  EXPECT_EQ(loop.get_time(), start_time);

  is_ledger_up = true;
  loop.run_for(1s);
  EXPECT_EQ(get_amount(1min), 2);
}

}  // namespace
}  // namespace larkspur::node_app
