#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

using QueryPlanTest = LedgerTest;

TEST_F(QueryPlanTest, HistoryReadsNoEntryOfOtherAccounts) {
  if (std::getenv("LARKSPUR_TEST_POSTGRESQL") != nullptr)
    GTEST_SKIP() << "it counts SQLite's steps";
  constexpr int kEntryCount = 100;
  for (int index = 0; index < kEntryCount; ++index)
    ASSERT_THAT(call(payer, make_batch(1)), succeeds());
  ASSERT_THAT(call(create_payer(0), wire::ListHistoryRequest()), succeeds());
  const int64_t step_count =
      query_integer("SELECT nstep FROM sqlite_stmt WHERE sql LIKE '%AS credits%' AND NOT busy");
  EXPECT_THAT(step_count, testing::AllOf(testing::Gt(0), testing::Lt(2 * kEntryCount)));
}

}  // namespace
}  // namespace larkspur::ledger
