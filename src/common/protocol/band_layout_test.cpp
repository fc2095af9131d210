#include "common/protocol/band_layout.hpp"

#include <gmock/gmock.h>

#include <set>

#include "common/core/random.hpp"
#include "common/protocol/node_record.hpp"

namespace larkspur {
namespace {

TEST(BandLayout, FindsTheNearestOfItsPositionsForAnyMaskAndTarget) {
  SeededRandom random(1);
  for (int round = 0; round < 2000; ++round) {
    const BandLayout layout(random(), round % 7, size_t{16} << (round % 3));
    const BandMask drawn = *BandMask::decode(random(), random.generate_bytes(24));
    const BandMask mask =
        (drawn & make_position_mask(random.generate_below(round % 2 == 0 ? 64 : 257))) |
        BandMask::from_band(round / 2 % (round % 2 == 0 ? 64 : 256));
    const Position target = random();
    const BandPosition nearest = layout.find_nearest(target, mask);
    ASSERT_EQ(nearest.position,
              std::ranges::min(layout.list_positions(mask), {},
                               [target](Position position) { return position ^ target; }));
    ASSERT_EQ(layout.find_nearest(target, BandMask::from_band(nearest.band)).position,
              nearest.position);
  }
}

TEST(BandLayout, ListsTheNearestPositionsOfASlot) {
  SeededRandom random(1);
  for (int round = 0; round < 500; ++round) {
    const BandLayout layout(random(), 2, 64);
    const BandMask mask =
        (*BandMask::decode(random(), random.generate_bytes(24)) & make_position_mask(round / 2)) |
        BandMask::from_band(round % 256);
    const auto slot = AddressRange::from_prefix(random(), 8);
    std::set<Position> expected;
    for (Position part = 0; part < 16; ++part)
      expected.insert(layout.find_nearest(slot.first | part << 52, mask).position);
    std::vector<BandPosition> positions;
    layout.append_nearest(slot, mask, positions);
    for (const BandPosition& nearest : positions) ASSERT_EQ(expected.erase(nearest.position), 1);
    ASSERT_TRUE(expected.empty());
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

TEST(BandLayout, TheGreatestWeightHasOnePositionInEachSixteenthOfASlot) {
  std::set<uint64_t> parts;
  for (const Position position : BandLayout(7, 0, 64).list_positions(kAllBands))
    parts.insert(position >> 54);
  EXPECT_EQ(parts.size(), 1024);
}

TEST(BandLayout, ASplitKeepsThePositionsInTheOwnHalf) {
  SeededRandom random(1);
  for (int weight = 1; weight <= kMaxPositionCount; ++weight) {
    const uint64_t id_prefix = random();
    const int depth = weight % kMaxSectionDepth;
    const BandMask mask = make_position_mask(weight);
    for (const Position position : BandLayout(id_prefix, depth, 64).list_positions(mask)) {
      if (!AddressRange::from_prefix(id_prefix, depth + 1).contains(position)) continue;
      ASSERT_EQ(BandLayout(id_prefix, depth + 1, 64).find_nearest(position, mask).position,
                position);
    }
  }
}

}  // namespace
}  // namespace larkspur
