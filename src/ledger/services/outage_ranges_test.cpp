#include "ledger/services/outage_ranges.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "common/core/random.hpp"

namespace larkspur::ledger {
namespace {

TEST(OutageRangesTest, CoverEveryEndangeredAddressAndFewOthers) {
  SeededRandom random(1);
  std::vector<RecordPtr> records;
  while (records.size() < 470) {
    NodeRecord record;
    record.id = random.generate_id<NodeId>();
    record.active_mask = make_position_mask(16);
    records.push_back(std::make_shared<const NodeRecord>(record));
  }
  const NodeSnapshot before(records);
  const NodeSnapshot after({records.begin() + 24, records.end()}, &before);
  const auto ranges = find_outage_ranges(after, {}, 7, 5);

  double covered_share = 0;
  for (const AddressRange& range : ranges) covered_share += std::ldexp(1, -range.prefix_length);
  RecordProperty("covered_share", std::to_string(covered_share));
  EXPECT_LT(covered_share, 0.01);
  int endangered_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    const Position target = random();
    const auto holders = rank_nodes(records, target, 7, FailureDomain::kNode);
    const auto is_present = [&](const RecordPtr& holder) {
      return after.find_record(holder->id) != nullptr;
    };
    if (std::ranges::count_if(holders, is_present) >= 5) continue;
    ++endangered_count;
    EXPECT_TRUE(
        std::ranges::any_of(ranges, [&](const auto& range) { return range.contains(target); }));
  }
  EXPECT_GT(endangered_count, 10);
}

}  // namespace
}  // namespace larkspur::ledger
