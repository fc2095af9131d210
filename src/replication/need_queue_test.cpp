#include "replication/need_queue.hpp"

#include <gmock/gmock.h>

namespace larkspur::replication {
namespace {

Need make_need(uint8_t number, uint64_t source_count, BandMask catch_up_mask) {
  Need need{.catch_up_mask = catch_up_mask, .is_member = true};
  need.entry.address.bytes[0] = number;
  while (need.sources.size() < source_count) need.sources.push_back(need.sources.size());
  return need;
}

std::vector<int> list_numbers(const NeedQueue& queue) {
  std::vector<int> numbers;
  for (const auto& queued : queue.get_needs())
    numbers.push_back(queued.need->entry.address.bytes[0]);
  return numbers;
}

TEST(NeedQueueTest, RepairPrecedesRarerChunksOfNewBandsUnlessTheyAreEndangered) {
  NeedQueue queue(0);
  queue.add_need(make_need(1, 3, 0b10));
  queue.add_need(make_need(2, 6, 0));
  queue.add_need(make_need(3, 2, 0b10));
  EXPECT_THAT(list_numbers(queue), testing::ElementsAre(3, 2, 1));
}

TEST(NeedQueueTest, PromotedStandbyCopyOfActiveBandPrecedesSyncingBands) {
  NeedQueue queue(0);
  queue.add_need(make_need(1, 4, 0b10));
  Need standby = make_need(2, 6, 0b01);
  standby.is_member = false;
  queue.add_need(standby);
  EXPECT_THAT(list_numbers(queue), testing::ElementsAre(1, 2));
  queue.update_need(standby.entry.address,
                    [](Need& need) { return need.is_member = need.is_active_member = true; });
  EXPECT_THAT(list_numbers(queue), testing::ElementsAre(2, 1));
}

}  // namespace
}  // namespace larkspur::replication
