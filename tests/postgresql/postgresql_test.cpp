#include <gmock/gmock.h>

#include <thread>

#include "ledger/sql/database.hpp"
#include "ledger/sql/test_database.hpp"

namespace larkspur::sql {
namespace {

// The source of a backup is idle while the destination commits.
TEST(PostgresqlTest, ScanOutlastsTheIdleTimeoutOfOtherTransactions) {
  const std::string url = create_test_database();
  ASSERT_THAT(url, testing::StartsWith("postgres")) << "set LARKSPUR_TEST_POSTGRESQL";
  const auto stay_idle = [](Connection&) {
    std::this_thread::sleep_for(11s);
    return Result<>();
  };
  EXPECT_TRUE(
      Database::from_url(url).value()->run_transaction(Access::kRead, stay_idle, kScanTimeout));
}

}  // namespace
}  // namespace larkspur::sql
