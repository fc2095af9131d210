#include "node/replication/need_queue.hpp"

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

TEST(NeedQueueTest, RefusesOnlyNewNeedsBeyond32768) {
  constexpr uint32_t kMaxNeedCount = 32'768;
  const auto make_numbered_need = [](uint32_t number, uint64_t source_count) {
    Need need = make_need(0, source_count, 0);
    std::ranges::copy(encode_big_endian(number), need.entry.address.bytes.begin());
    return need;
  };
  NeedQueue queue(0);
  for (uint32_t number = 0; number < kMaxNeedCount; ++number)
    ASSERT_TRUE(queue.add_need(make_numbered_need(number, 3)));
  EXPECT_FALSE(queue.has_room(Urgency::kResumption));
  EXPECT_FALSE(queue.add_need(make_numbered_need(kMaxNeedCount, 3)));
  EXPECT_TRUE(queue.add_need(make_numbered_need(0, 4)));
  EXPECT_EQ(queue.get_backlog().chunk_count, kMaxNeedCount);
  queue.complete_need(make_numbered_need(0, 3).entry.address);
  EXPECT_TRUE(queue.has_room(Urgency::kResumption));
  EXPECT_TRUE(queue.add_need(make_numbered_need(kMaxNeedCount, 3)));
}

}  // namespace
}  // namespace larkspur::replication
