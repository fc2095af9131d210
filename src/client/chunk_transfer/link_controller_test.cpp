#include "client/chunk_transfer/link_controller.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "client/chunk_transfer/transfer_window.hpp"

namespace larkspur::chunk_transfer {
namespace {

// A fluid model: each flow keeps a fixed window in flight, and the excess over the link's
// bandwidth-delay product waits in its queue.
class LinkControllerTest : public testing::Test {
 protected:
  static constexpr uint64_t kBaseBytes = 384 * kMiB;

  void run_for(Duration duration) {
    constexpr Duration kInterval = 50ms;
    for (; duration > 0s; duration -= kInterval) {
      const double drain_seconds = static_cast<double>(controller.get_flow_window()) *
                                   flow_window_bytes / (link_mbit_per_second * 125e3);
      link_share = std::min(drain_seconds / to_seconds(rtt), 1.0);
      queueing_delay = std::max<Duration>(from_seconds(drain_seconds) - rtt, 0s);
      const double byte_count =
          is_online ? link_share * link_mbit_per_second * 125e3 * to_seconds(kInterval) : 0;
      controller.add_sample({.interval = kInterval,
                             .byte_count = static_cast<uint64_t>(byte_count),
                             .flow_count = controller.get_flow_window(),
                             .has_waiter = has_waiter,
                             .queueing_delay = has_fair_queueing ? 0s : queueing_delay,
                             .path_rtt = std::max(rtt, median_probe_rtt),
                             .link_rtt = rtt});
    }
  }

  LinkController controller{{4000, 8 * kGiB}};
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

TEST_F(LinkControllerTest, FillsAChangingLinkWithAShortQueue) {
  for (const double rate : {100, 20, 5000}) {
    link_mbit_per_second = rate;
    run_for(1min);
    EXPECT_EQ(link_share, 1);
    EXPECT_LT(queueing_delay, 60ms);
  }
}

TEST_F(LinkControllerTest, DistantProbedNodesDoNotLengthenTheQueue) {
  link_mbit_per_second = 20;
  median_probe_rtt = 1300ms;
  run_for(1min);
  EXPECT_EQ(link_share, 1);
  EXPECT_LT(queueing_delay, 60ms);
}

TEST_F(LinkControllerTest, TheRateBoundsTheLimitIfNoQueueIsVisible) {
  has_fair_queueing = true;
  run_for(1min);
  EXPECT_EQ(link_share, 1);
  EXPECT_LT(controller.get_flow_window(), 100);
  link_mbit_per_second = 0.5;
  run_for(2min);
  EXPECT_EQ(controller.get_flow_window(), 2);
}

TEST_F(LinkControllerTest, ALimitedRateInALanKeepsASecondOfChunksInFlight) {
  has_fair_queueing = true;
  rtt = 200us;
  run_for(5s);
  EXPECT_EQ(link_share, 1);
  EXPECT_LE(controller.get_flow_window(), 13);
}

TEST_F(LinkControllerTest, ASlowLinkLosesTheInitialLimitWithinSeconds) {
  has_fair_queueing = true;
  link_mbit_per_second = 0.5;
  run_for(3s);
  EXPECT_EQ(controller.get_flow_window(), 2);
  EXPECT_LE(controller.get_extra_flow_limit(), 2);
}

TEST_F(LinkControllerTest, OnlyASlowLinkWithADeepQueueIsPaced) {
  run_for(1min);
  EXPECT_FALSE(controller.needs_pacing());
  link_mbit_per_second = 20;
  run_for(1min);
  EXPECT_TRUE(controller.needs_pacing());
}

TEST_F(LinkControllerTest, ALongPathIsNotTakenForASlowLink) {
  rtt = 600ms;
  run_for(3min);
  EXPECT_EQ(link_share, 1);
}

TEST_F(LinkControllerTest, FillsALossyLinkWithinSeconds) {
  link_mbit_per_second = 40;
  run_for(3s);  // The first losses end the slow start.
  flow_window_bytes = 5 * 1448;
  for (const Duration duration : {5s, 60s}) {
    run_for(duration);
    EXPECT_EQ(link_share, 1);
  }
}

TEST_F(LinkControllerTest, ALossyLinkWithoutAVisibleQueueStaysMostlyFull) {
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

TEST_F(LinkControllerTest, KeepsItsLimitsWhileTheChunksWaitForNodes) {
  has_fair_queueing = true;
  run_for(1min);
  const auto limits =
      std::pair(controller.get_flow_window(), std::lround(controller.get_peak_rate()));
  is_online = has_waiter = false;
  run_for(1min);
  EXPECT_EQ(std::pair(controller.get_flow_window(), std::lround(controller.get_peak_rate())),
            limits);
}

TEST_F(LinkControllerTest, RecoversFromAnOutageWithinSeconds) {
  run_for(1min);
  is_online = false;
  run_for(10min);
  is_online = true;
  run_for(2s);
  EXPECT_EQ(link_share, 1);
}

TEST_F(LinkControllerTest, ProbesUpwardAmongSlowNodesOnAShortPath) {
  rtt = 200us;
  link_mbit_per_second = 60;
  flow_window_bytes = 64'000 * to_seconds(rtt);
  has_fair_queueing = true;
  run_for(6s);
  EXPECT_EQ(link_share, 1);
  run_for(1min);
  EXPECT_GT(link_share, 0.75);
  EXPECT_LT(controller.get_flow_window(), 250);
}

TEST_F(LinkControllerTest, OnlyTheConnectionsCapTheFlows) {
  link_mbit_per_second = 10'000;
  run_for(10s);
  EXPECT_EQ(link_share, 1);
  controller = LinkController({448, 8 * kGiB});
  run_for(10s);
  EXPECT_EQ(controller.get_flow_window(), 448);
}

TEST_F(LinkControllerTest, MemoryFollowsTheLinkUpToTheMachinesShare) {
  run_for(1min);
  EXPECT_EQ(controller.compute_memory_limit(kBaseBytes), kBaseBytes);
  link_mbit_per_second = 2500;
  run_for(1min);
  const uint64_t process_bytes = controller.compute_memory_window(kBaseBytes) + 128 * kMiB;
  EXPECT_GT(process_bytes, 256 * kMiB + 5 * 312'500'000ULL);
  EXPECT_LT(process_bytes, 256 * kMiB + 6 * 312'500'000ULL);
  EXPECT_FALSE(controller.is_limited_by_machine());
  controller = LinkController({4000, 256 * kMiB});
  run_for(1min);
  EXPECT_EQ(controller.compute_memory_window(kBaseBytes) / kMiB, 164);
  EXPECT_TRUE(controller.is_limited_by_machine());
}

TEST_F(LinkControllerTest, BurstAfterStallDoesNotRaiseMemoryLimit) {
  link_mbit_per_second = 1000;
  run_for(30s);
  const uint64_t limit = controller.compute_memory_limit(kBaseBytes);
  for (const uint64_t burst_bytes : {20 * kMiB, 100 * kMiB, 300 * kMiB}) {
    is_online = false;
    run_for(3s);
    is_online = true;
    controller.add_sample({.interval = 50ms, .byte_count = burst_bytes, .path_rtt = rtt});
    for (int index = 0; index < 100; ++index) {
      run_for(50ms);
      ASSERT_LE(controller.compute_memory_limit(kBaseBytes), limit) << burst_bytes;
    }
  }
}

TEST_F(LinkControllerTest, ASlowLedgerWidensTheLead) {
  run_for(1min);
  controller.add_sample({.interval = 50ms, .byte_count = 625'000, .payment_duration = 8s});
  EXPECT_GT(controller.get_lead_window(), controller.count_chunks(12s));
}

// The two uploads of `full-scale` needed 130 and 204 MiB beside their chunks.
TEST(BaseMemoryTest, ChunksLeaveMemoryForLargeNetwork) {
  EXPECT_LE(compute_base_memory(6, 448) / kMiB + 130, 490);
  EXPECT_LE(compute_base_memory(6, 3584) / kMiB + 204, 490);
  EXPECT_EQ(compute_base_memory(3, 448) / kMiB, 384);
}

}  // namespace
}  // namespace larkspur::chunk_transfer
