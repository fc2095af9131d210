#include "node/services/uplink.hpp"

#include <gtest/gtest.h>

#include "common/core/task_scope.hpp"
#include "common/protocol/types.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur::node {
namespace {

class UplinkTest : public ::testing::Test {
 protected:
  static constexpr uint64_t kFlowRate = 300'000;

  Task<ForwardWindow::Permit> start_copy(CopyPriority priority) {
    auto task = window.acquire_bytes(kMaxChunkSize, [=] { return priority; });
    task.start();
    return task;
  }

  // Keeps the window full of flows that their paths limit to kFlowRate.
  void run_flows(uint64_t link_rate, int second_count) {
    for (int step = 0; step < 10 * second_count; ++step) {
      while (window.get_waiter_count() == 0) copies.push_back(start_copy({}));
      sent_bytes += std::min(window.get_used_bytes() / kMaxChunkSize * kFlowRate, link_rate) / 10;
      loop.run_for(100ms);
    }
  }

  VirtualLoop loop;
  uint64_t sent_bytes = 0;
  uint64_t spare_bytes = 0;
  Uplink uplink{
      loop,
      0,
      {[this] { return sent_bytes; }, [this](uint64_t byte_count) { spare_bytes = byte_count; }}};
  ForwardWindow& window = uplink.get_window();
  std::vector<Task<ForwardWindow::Permit>> copies;
};

TEST_F(UplinkTest, CriticalCopiesStartFirstAndThenThoseThatAreDue) {
  while (window.get_waiter_count() == 0) copies.push_back(start_copy({}));
  copies.pop_back();
  const auto initial_capacity = window.get_used_bytes();
  while (window.get_used_bytes() < window.get_capacity(CopyClass::kCritical))
    copies.push_back(start_copy({CopyClass::kCritical}));
  const TimePoint now = loop.get_time();
  std::array waiters{start_copy({CopyClass::kEarly, now}), start_copy({.due_time = now + 2s}),
                     start_copy({.due_time = now + 1s}),
                     start_copy({CopyClass::kCritical, now + 3s})};
  const auto end_copy = [&] {
    copies.pop_back();
    loop.run_for(1ms);
  };
  EXPECT_FALSE(waiters[3].is_done());
  end_copy();
  EXPECT_TRUE(waiters[3].is_done());
  while (window.get_used_bytes() > initial_capacity) end_copy();
  for (const size_t index : {2, 1, 0}) {
    EXPECT_FALSE(waiters.at(index).is_done());
    end_copy();
    EXPECT_TRUE(waiters.at(index).is_done());
  }
}

TEST_F(UplinkTest, SlowFlowsFillAFastUplinkAndTheRateFollowsASlowerOne) {
  run_flows(12'500'000, 20);
  EXPECT_NEAR(static_cast<double>(uplink.get_send_rate()), 12.5e6, 1.3e6);
  run_flows(625'000, 240);
  EXPECT_NEAR(static_cast<double>(uplink.get_send_rate()), 625e3, 65e3);
}

TEST_F(UplinkTest, ABurstIntoTheSocketBuffersIsNoRate) {
  run_flows(625'000, 1);
  sent_bytes += kMiB;
  run_flows(625'000, 10);
  EXPECT_LT(uplink.get_send_rate(), 850'000);
}

TEST_F(UplinkTest, ShortBurstsShowARate) {
  for (int burst_index = 0; burst_index < 6; ++burst_index) {
    copies.push_back(start_copy({}));
    loop.run_for(50ms);
    sent_bytes += 6 * kMiB;
    copies.clear();
    loop.run_for(450ms);
  }
  EXPECT_GE(uplink.get_send_rate(), 10 * kMiB);
}

TEST_F(UplinkTest, QueuedAndRunningCopiesUseUpTheSpareBytes) {
  const uint64_t idle_bytes = spare_bytes;
  uplink.add_queued_bytes(5 * kMiB);
  EXPECT_EQ(spare_bytes, idle_bytes - 5 * kMiB);
  copies.push_back(start_copy({}));
  loop.run_for(1ms);
  EXPECT_EQ(spare_bytes, idle_bytes - 6 * kMiB);
  copies.clear();
  uplink.add_queued_bytes(-5 * static_cast<int64_t>(kMiB));
  loop.run_for(1ms);
  EXPECT_EQ(spare_bytes, idle_bytes);
}

}  // namespace
}  // namespace larkspur::node
