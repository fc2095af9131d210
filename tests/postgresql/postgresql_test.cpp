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

TEST(PostgresqlTest, StatementThatTimesOutReleasesWriteLock) {
  const auto database = Database::from_url(create_test_database()).value();
  const auto sleep = [](Connection& connection) {
    return connection.execute("SELECT pg_sleep(600)");
  };
  ASSERT_FALSE(database->run_transaction(Access::kWrite, sleep, 1s));
  EXPECT_TRUE(
      database->run_transaction(Access::kWrite, [](Connection&) { return Result<>(); }, 1min));
}

TEST(PostgresqlTest, StatementAcceptsOtherParameterTypesLater) {
  const auto connection = connect_to_postgresql(create_test_database()).value();
  for (const Value& value : {Value(std::string("text")), Value(int64_t{7})})
    EXPECT_TRUE(connection->query_rows("SELECT $1", {value}).value().at(0) == Row{value});
}

TEST(PostgresqlTest, RefusesHostListOutsideOfUrl) {
  const auto server = connect_to_postgresql(create_test_database()).value();
  const Row row = server
                      ->query_rows(
                          "SELECT current_setting('unix_socket_directories'), "
                          "current_setting('port'), CAST(current_user AS TEXT)")
                      .value()
                      .at(0);
  const std::string url =
      fmt::format("postgresql:///postgres?port={}&user={}", row[1].get_text(), row[2].get_text());
  setenv("PGHOST", fmt::format("{0},{0}", row[0].get_text()).c_str(), 1);
  const auto connection = connect_to_postgresql(url);
  unsetenv("PGHOST");
  ASSERT_FALSE(connection);
  EXPECT_THAT(connection.error().message, testing::HasSubstr("must be in the URL"));
}

}  // namespace
}  // namespace larkspur::sql
