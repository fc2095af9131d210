#include "placement/pattern_queries.hpp"

#include <gtest/gtest.h>

#include "testing/support/virtual_loop.hpp"
#include "testing/world/disk.hpp"

namespace larkspur::placement {
namespace {

TEST(PatternQueries, AgreeWithAFilteredScan) {
  VirtualLoop loop;
  SeededRandom random(1);
  sim::Disk disk;
  for (int index = 0; index < 5000; ++index) {
    disk.content.replicas[random.generate_id<ChunkAddress>()] = {{Payload::copy_from("abc"), ""}};
  }
  sim::SimulatedStore store(loop, random, disk);

  std::vector<KeyPattern> patterns{{}, {1, 1}};
  for (int index = 0; index < 200; ++index) {
    const uint64_t mask = random() & ~(~uint64_t{0} >> random.generate_below(24));
    patterns.push_back({mask, random() & mask});
  }
  const auto summaries = loop.run_task(summarize_patterns(store, patterns)).value();
  for (size_t index = 0; index < patterns.size(); ++index) {
    RangeSummary expected_summary;
    std::vector<ChunkEntry> expected_entries;
    for (const auto& [address, replica] : disk.content.replicas) {
      if (!patterns[index].matches(address.get_prefix())) continue;
      expected_summary += RangeSummary::from_entry({address, 3});
      if (expected_entries.size() < 1500) expected_entries.push_back({address, 3});
    }
    EXPECT_EQ(summaries[index], expected_summary);
    EXPECT_EQ(loop.run_task(list_pattern(store, patterns[index], std::nullopt, 1500)),
              expected_entries);
  }
}

}  // namespace
}  // namespace larkspur::placement
