#include "client/chunk_transfer/dial_overdraft.hpp"

#include <gtest/gtest.h>

namespace larkspur::chunk_transfer {
namespace {

// Returns how many of 1,000 dials in 10 s are permitted, if one in `stall_period` stalls.
int count_dials(DialOverdraft& overdraft, TimePoint start_time, int stall_period) {
  int dial_count = 0;
  for (TimePoint now = start_time; now < start_time + 10s; now += 10ms) {
    if (!overdraft.try_charge_dial(now)) continue;
    if (++dial_count % stall_period == 0) {
      overdraft.record_stall(now);
    } else {
      overdraft.record_success();
    }
  }
  return dial_count;
}

TEST(DialOverdraftTest, ContinuesWhileATenthOfTheNodesAreDead) {
  DialOverdraft overdraft{TimePoint()};
  EXPECT_EQ(count_dials(overdraft, {}, 10), 1000);
}

TEST(DialOverdraftTest, StopsForLongerEachTimeThatAllDialsStall) {
  DialOverdraft overdraft{TimePoint()};
  EXPECT_EQ(count_dials(overdraft, {}, 1), 16);
  EXPECT_EQ(count_dials(overdraft, TimePoint(31min), 1), 16);
  EXPECT_EQ(count_dials(overdraft, TimePoint(62min), 10), 0);
  EXPECT_EQ(count_dials(overdraft, TimePoint(92min), 10), 1000);
}

}  // namespace
}  // namespace larkspur::chunk_transfer
