#include "transport/uplink_estimator.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace larkspur::transport {
namespace {

constexpr double kLinkRate = 625'000;

class UplinkEstimatorTest : public testing::Test {
 protected:
  // Offers twice `link_rate`, or the estimator's rate, for one second. The link drops the excess.
  // Returns the offered rate.
  double run_second(size_t flow_count, double link_rate) {
    const double offered =
        std::min(2 * link_rate, static_cast<double>(estimator.get_rate().value_or(UINT64_MAX)));
    const double delivered = std::min(offered, link_rate);
    const auto divide = [&](double total) { return static_cast<uint64_t>(total) / flow_count; };
    for (size_t index = 0; index < flow_count; ++index) {
      DeliveryCounters counters = flows[index].counters;
      counters.sent_bytes += divide(offered);
      counters.acknowledged_bytes += divide(delivered);
      counters.retransmitted_bytes += divide(offered - delivered);
      now += Duration(1s) / flow_count;
      estimator.record_counters(flows[index], counters, now);
    }
    return offered;
  }

  UplinkEstimator estimator;
  std::vector<UplinkEstimator::Flow> flows{20};
  TimePoint now;
};

TEST_F(UplinkEstimatorTest, KeepsManyFlowsNearTheLinkRate) {
  for (int second = 0; second < 3; ++second) run_second(20, kLinkRate);
  for (int second = 0; second < 120; ++second) {
    EXPECT_NEAR(run_second(20, kLinkRate), kLinkRate, 0.11 * kLinkRate) << second;
  }
}

TEST_F(UplinkEstimatorTest, IgnoresTwoLossyPeersAndRandomLoss) {
  for (int second = 0; second < 30; ++second) run_second(2, kLinkRate);
  EXPECT_FALSE(estimator.get_rate());
  for (int second = 0; second < 30; ++second) {
    for (UplinkEstimator::Flow& flow : flows) {
      const DeliveryCounters& old = flow.counters;
      estimator.record_counters(flow,
                                {old.sent_bytes + 100'000, old.retransmitted_bytes + 3000,
                                 old.acknowledged_bytes + 97'000},
                                now += 50ms);
    }
  }
  EXPECT_FALSE(estimator.get_rate());
}

TEST_F(UplinkEstimatorTest, EndsTheLimitWhenTheLinkBecomesFast) {
  for (int second = 0; second < 10; ++second) run_second(20, kLinkRate);
  ASSERT_TRUE(estimator.get_rate());
  int second_count = 0;
  for (; estimator.get_rate() && second_count < 100; ++second_count)
    run_second(20, 100 * kLinkRate);
  EXPECT_LE(second_count, 21);
}

}  // namespace
}  // namespace larkspur::transport
