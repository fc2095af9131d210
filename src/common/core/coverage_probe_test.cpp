#include "common/core/coverage_probe.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

void take_branch(bool is_rare) {
  if (is_rare) return record_coverage<"test.rare">();
  record_coverage<"test.common">();
}

TEST(CoverageProbe, ListsAProbeThatNeverRan) {
  const uint64_t previous_count = get_coverage_counts().at("test.common");
  take_branch(false);
  EXPECT_EQ(get_coverage_counts().at("test.common"), previous_count + 1);
  EXPECT_EQ(get_coverage_counts().at("test.rare"), 0);
}

}  // namespace
}  // namespace larkspur
