#include "protocol/band_layout.hpp"

#include <gmock/gmock.h>

#include <set>

#include "core/random.hpp"
#include "protocol/node_record.hpp"

namespace larkspur {
namespace {

TEST(BandLayout, FindsTheNearestOfItsPositionsForAnyMaskAndTarget) {
  SeededRandom random(1);
  for (int round = 0; round < 2000; ++round) {
    const BandLayout layout(random(), round % 7, size_t{16} << (round % 3));
    const uint64_t mask = random() >> random.generate_below(64) | uint64_t{1} << (round % 64);
    const Position target = random();
    const BandPosition nearest = layout.find_nearest(target, mask);
    ASSERT_EQ(nearest.position,
              std::ranges::min(layout.list_positions(mask), {},
                               [target](Position position) { return position ^ target; }));
    ASSERT_EQ(layout.find_nearest(target, uint64_t{1} << nearest.band).position, nearest.position);
  }
}

TEST(BandLayout, TheDefaultWeightHasOnePositionInEachSlotOfItsSection) {
  constexpr uint64_t kIdPrefix = 0xabcd'1234'5678'9abc;
  std::set<uint64_t> slots;
  for (const Position position : BandLayout(kIdPrefix, 6, 1024).list_positions(0xffff)) {
    EXPECT_TRUE(AddressRange::from_prefix(kIdPrefix, 6).contains(position));
    EXPECT_TRUE(slots.insert(position >> 48).second);
  }
  EXPECT_EQ(slots.size(), 1024);
}

TEST(BandLayout, ASplitKeepsThePositionsInTheOwnHalf) {
  SeededRandom random(1);
  for (int weight = 1; weight <= kMaxPositionCount; ++weight) {
    const uint64_t id_prefix = random();
    const int depth = weight % kMaxSectionDepth;
    const uint64_t mask = make_position_mask(weight);
    for (const Position position : BandLayout(id_prefix, depth, 64).list_positions(mask)) {
      if (!AddressRange::from_prefix(id_prefix, depth + 1).contains(position)) continue;
      ASSERT_EQ(BandLayout(id_prefix, depth + 1, 64).find_nearest(position, mask).position,
                position);
    }
  }
}

}  // namespace
}  // namespace larkspur
