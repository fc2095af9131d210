#include "client/chunk_transfer/concurrency_controller.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace larkspur::chunk_transfer {
namespace {

// A fluid model: each flow keeps a fixed window in flight, and the excess over the link's
// bandwidth-delay product waits in its queue.
class ConcurrencyControllerTest : public testing::Test {
 protected:
  void run_for(Duration duration) {
    constexpr Duration kInterval = 50ms;
    for (; duration > 0s; duration -= kInterval) {
      const double drain_seconds = static_cast<double>(controller.get_limit()) * flow_window_bytes /
                                   (link_mbit_per_second * 125e3);
      link_share = std::min(drain_seconds / to_seconds(rtt), 1.0);
      queueing_delay = std::max<Duration>(from_seconds(drain_seconds) - rtt, 0s);
      const double byte_count =
          is_online ? link_share * link_mbit_per_second * 125e3 * to_seconds(kInterval) : 0;
      controller.add_sample({.interval = kInterval,
                             .byte_count = static_cast<uint64_t>(byte_count),
                             .has_waiter = has_waiter,
                             .queueing_delay = has_fair_queueing ? 0s : queueing_delay,
                             .path_rtt = std::max(rtt, median_probe_rtt),
                             .link_rtt = rtt});
    }
  }

  ConcurrencyController controller{4000};
  double link_mbit_per_second = 100;
  Duration rtt = 75ms;
  Duration median_probe_rtt{};
  bool has_fair_queueing = false;
  bool is_online = true;
  bool has_waiter = true;
  double flow_window_bytes = 30'000;
  double link_share = 0;
  Duration queueing_delay{};
};

TEST_F(ConcurrencyControllerTest, FillsAChangingLinkWithAShortQueue) {
  for (const double rate : {100, 20, 5000}) {
    link_mbit_per_second = rate;
    run_for(1min);
    EXPECT_EQ(link_share, 1);
    EXPECT_LT(queueing_delay, 60ms);
  }
}

TEST_F(ConcurrencyControllerTest, DistantProbedNodesDoNotLengthenTheQueue) {
  link_mbit_per_second = 20;
  median_probe_rtt = 1300ms;
  run_for(1min);
  EXPECT_EQ(link_share, 1);
  EXPECT_LT(queueing_delay, 60ms);
}

TEST_F(ConcurrencyControllerTest, TheRateBoundsTheLimitIfNoQueueIsVisible) {
  has_fair_queueing = true;
  run_for(1min);
  EXPECT_EQ(link_share, 1);
  EXPECT_LT(controller.get_limit(), 100);
  link_mbit_per_second = 0.5;
  run_for(2min);
  EXPECT_EQ(controller.get_limit(), 2);
}

TEST_F(ConcurrencyControllerTest, ALimitedRateInALanKeepsASecondOfChunksInFlight) {
  has_fair_queueing = true;
  rtt = 200us;
  run_for(5s);
  EXPECT_EQ(link_share, 1);
  EXPECT_LE(controller.get_limit(), 13);
}

TEST_F(ConcurrencyControllerTest, ASlowLinkLosesTheInitialLimitWithinSeconds) {
  has_fair_queueing = true;
  link_mbit_per_second = 0.5;
  run_for(3s);
  EXPECT_EQ(controller.get_limit(), 2);
  EXPECT_LE(controller.get_flow_limit(), 2);
}

TEST_F(ConcurrencyControllerTest, OnlyASlowLinkWithADeepQueueIsPaced) {
  run_for(1min);
  EXPECT_FALSE(controller.needs_pacing());
  link_mbit_per_second = 20;
  run_for(1min);
  EXPECT_TRUE(controller.needs_pacing());
}

TEST_F(ConcurrencyControllerTest, ALongPathIsNotTakenForASlowLink) {
  rtt = 600ms;
  run_for(3min);
  EXPECT_EQ(link_share, 1);
}

TEST_F(ConcurrencyControllerTest, FillsALossyLinkWithinSeconds) {
  link_mbit_per_second = 40;
  run_for(3s);  // The first losses end the slow start.
  flow_window_bytes = 5 * 1448;
  for (const Duration duration : {5s, 60s}) {
    run_for(duration);
    EXPECT_EQ(link_share, 1);
  }
}

TEST_F(ConcurrencyControllerTest, ALossyLinkWithoutAVisibleQueueStaysMostlyFull) {
  has_fair_queueing = true;
  link_mbit_per_second = 40;
  run_for(3s);
  flow_window_bytes = 5 * 1448;
  double share_sum = 0;
  for (int second = 0; second < 100; ++second) {
    run_for(1s);
    share_sum += link_share;
  }
  EXPECT_GT(share_sum, 90);
}

TEST_F(ConcurrencyControllerTest, KeepsItsLimitsWhileTheChunksWaitForNodes) {
  has_fair_queueing = true;
  run_for(1min);
  const auto limits = std::pair(controller.get_limit(), std::lround(controller.get_peak_rate()));
  is_online = has_waiter = false;
  run_for(1min);
  EXPECT_EQ(std::pair(controller.get_limit(), std::lround(controller.get_peak_rate())), limits);
}

TEST_F(ConcurrencyControllerTest, RecoversFromAnOutageWithinSeconds) {
  run_for(1min);
  is_online = false;
  run_for(10min);
  is_online = true;
  run_for(2s);
  EXPECT_EQ(link_share, 1);
}

}  // namespace
}  // namespace larkspur::chunk_transfer
