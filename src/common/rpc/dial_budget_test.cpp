#include "common/rpc/dial_budget.hpp"

#include <gtest/gtest.h>

#include "common/core/random.hpp"

namespace larkspur {
namespace {

TEST(DialBudgetTest, OpensAllReservedConnectionsAtOnce) {
  DialBudget budget(2000, 750);
  for (int count = 0; count < 750; ++count) budget.record_open({});
  EXPECT_EQ(budget.get_share(0, {}), 1);
}

TEST(DialBudgetTest, OpenAndClosedConnectionsFitIntoTheTable) {
  constexpr size_t kEntryCount = 2000;
  const size_t max_open_count = compute_client_connection_count(kEntryCount);
  DialBudget budget(kEntryCount, max_open_count);
  SeededRandom random(1);
  std::deque<TimePoint> close_times;
  size_t open_count = 0;
  size_t peak_count = 0;
  for (TimePoint now; now < TimePoint(1h); now += 100ms) {
    // Sometimes all connections close at once.
    size_t close_count = random.generate_fraction() < 0.0005 ? open_count : 0;
    if (open_count == max_open_count) close_count = std::max<size_t>(close_count, 5);
    for (; close_count > 0; --close_count, --open_count) {
      budget.record_close(now);
      close_times.push_back(now);
    }
    for (; open_count < max_open_count && budget.get_delay(now) == 0s; ++open_count)
      budget.record_open(now);
    while (!close_times.empty() && now - close_times.front() >= kNatEntryLifetime)
      close_times.pop_front();
    peak_count = std::max(peak_count, open_count + close_times.size());
  }
  EXPECT_LE(peak_count, kEntryCount);
  EXPECT_GT(peak_count, kEntryCount * 9 / 10);
}

// Makes bursts of 500 dials, 5 s apart, and returns the index of the first that finds the table
// full.
std::optional<int> find_detection(double stall_fraction, bool is_link_up) {
  DialStallMonitor monitor;
  SeededRandom random(1);
  for (int index = 0; index < 100; ++index) {
    for (int count = 0; count < 500; ++count) {
      const auto id = monitor.record_dial(TimePoint(index * 5s), is_link_up ? index + 1 : 1);
      if (random.generate_fraction() >= stall_fraction) monitor.record_answer(id);
      if (monitor.take_detection()) return index;
    }
  }
  return std::nullopt;
}

TEST(DialStallMonitorTest, TellsAFullTableFromDeadNodesAndFromAnOutage) {
  EXPECT_EQ(find_detection(0.9, true), 1);
  EXPECT_EQ(find_detection(0.25, true), std::nullopt);
  EXPECT_EQ(find_detection(1, false), std::nullopt);
}

TEST(DialStallMonitorTest, LowersTheEntryCountOnlyAfterManyDials) {
  EXPECT_EQ(lower_nat_entry_count(kAssumedNatEntryCount, 200), std::nullopt);
  EXPECT_EQ(lower_nat_entry_count(kAssumedNatEntryCount, 2400), 1200);
  EXPECT_EQ(lower_nat_entry_count(4000, 9000), 2000);
  EXPECT_EQ(lower_nat_entry_count(1000, 9000), std::nullopt);
}

}  // namespace
}  // namespace larkspur
