#include <gmock/gmock.h>

#include "common/core/backoff.hpp"
#include "common/core/hedge.hpp"
#include "common/core/rtt_estimator.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;

TEST(RttEstimator, FollowsRfc6298) {
  RttEstimator estimator;
  EXPECT_EQ(estimator.get_timeout(0s, 1min), 3s);
  estimator.add_sample(80ms, {});
  EXPECT_EQ(estimator.get_timeout(0s, 1min), 240ms);
  estimator.add_sample(160ms, {});
  EXPECT_EQ(estimator.get_smoothed_rtt(), 90ms);
  EXPECT_EQ(estimator.get_variation(), 50ms);
  EXPECT_EQ(estimator.get_queueing_delay(), 10ms);
  EXPECT_EQ(estimator.get_timeout(1s, 1min), 1s);
}

TEST(RttEstimator, MinimumFollowsALongerRouteAfterTwoPeriods) {
  RttEstimator estimator;
  estimator.add_sample(20ms, TimePoint(1h));
  estimator.add_sample(90ms, TimePoint(1h + RttEstimator::kMinRttPeriod));
  EXPECT_EQ(estimator.get_min_rtt(), 20ms);
  estimator.add_sample(95ms, TimePoint(1h + 2 * RttEstimator::kMinRttPeriod));
  EXPECT_EQ(estimator.get_min_rtt(), 90ms);
}

TEST(Backoff, DoublesUpToTheMaximumAndBoundsARequestedDelay) {
  Backoff backoff(1s, 3s);
  EXPECT_THAT((std::array{backoff.take_delay(), backoff.take_delay(), backoff.take_delay()}),
              ElementsAre(1s, 2s, 3s));
  backoff.reset();
  SeededRandom random(1);
  EXPECT_NEAR(to_seconds(backoff.take_delay(random)), 1, 0.25);
  EXPECT_NEAR(to_seconds(backoff.take_delay(random, 1h)), 3, 0.75);
}

class HedgeTest : public testing::Test {
 protected:
  // A negative `value` is an error.
  Task<Result<int>> run_attempt(Duration duration, int value) {
    start_times.push_back(loop.get_time().time_since_epoch());
    if (duration > 0s) co_await sleep_for(loop, duration);
    if (value < 0) co_return make_error(ErrorCode::kUnavailable, "{}", value);
    co_return value;
  }

  Result<int> run_attempts(std::initializer_list<std::pair<Duration, int>> outcomes) {
    std::vector<Task<Result<int>>> attempts;
    for (const auto& [duration, value] : outcomes) attempts.push_back(run_attempt(duration, value));
    return loop.run_task(run_hedged(loop, 2s, std::move(attempts)));
  }

  VirtualLoop loop;
  std::vector<Duration> start_times;
};

TEST_F(HedgeTest, PromptSuccessStartsNoHedge) {
  EXPECT_EQ(run_attempts({{1s, 1}, {0s, 2}}), 1);
  EXPECT_THAT(start_times, ElementsAre(0s));
}

TEST_F(HedgeTest, LateAttemptCanStillWin) {
  EXPECT_EQ(run_attempts({{3s, 1}, {9s, 2}, {0s, 3}}), 1);
  EXPECT_THAT(start_times, ElementsAre(0s, 2s));
}

TEST_F(HedgeTest, EachFailureStartsTheNextAttemptAtOnce) {
  EXPECT_EQ(run_attempts({{0s, -1}, {3s, -2}, {1s, -3}, {9s, 4}, {1s, 5}}), 5);
  EXPECT_THAT(start_times, ElementsAre(0s, 0s, 2s, 3s, 3s));
}

TEST_F(HedgeTest, ReturnsTheLastErrorOnceAllHaveFailed) {
  EXPECT_EQ(run_attempts({{9s, -1}, {1s, -2}}).error().message, "-1");
}

}  // namespace
}  // namespace larkspur
