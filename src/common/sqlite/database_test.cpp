#include "common/sqlite/database.hpp"

#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "common/core/file.hpp"
#include "common/core/scope_exit.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur::sqlite {
namespace {

constexpr std::string_view kSchema = "CREATE TABLE items (id INTEGER PRIMARY KEY, value)";

class SqliteTest : public testing::Test {
 protected:
  SqliteTest() { database.apply_migrations({kSchema}).value(); }

  int64_t count_items() { return *database.query_integer("SELECT count(*) FROM items").value(); }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "test.sqlite";
  Database database = Database::open(path).value();
};

TEST_F(SqliteTest, BindsEachType) {
  const std::string binary("a\0b", 3);
  std::vector<std::string> columns;
  ASSERT_TRUE(database.for_each_row(
      "SELECT ?, ?, ?, typeof(?), typeof(?), typeof(?)",
      {-7, "it's", Blob{binary}, Blob{}, std::string_view(), std::nullopt}, [&](const Row& row) {
        for (int index = 0; index < row.get_column_count(); ++index) {
          columns.emplace_back(row.get_bytes(index));
        }
      }));
  EXPECT_THAT(columns, testing::ElementsAre("-7", "it's", binary, "blob", "text", "null"));
}

TEST_F(SqliteTest, OnlyWritersHoldTheWriterLock) {
  const File lock_file = File::open(path.native() + "-lock", FileAccess::kUpdate).value();
  ASSERT_TRUE(database.run_transaction([&] {
    EXPECT_EQ(count_items(), 0);
    EXPECT_EQ(lock_file.lock().error().code, ErrorCode::kBusy);
    return Result<>();
  }));
  ASSERT_TRUE(lock_file.lock());
  Database other = Database::open(path, {.busy_timeout = 0s}).value();
  EXPECT_EQ(other.execute("INSERT INTO items VALUES (1, 2)").error().code, ErrorCode::kBusy);
  EXPECT_EQ(count_items(), 0);
}

TEST_F(SqliteTest, PathIsNeverUri) {
  const std::filesystem::path original_directory = std::filesystem::current_path();
  const ScopeExit restore_directory([&] { std::filesystem::current_path(original_directory); });
  std::filesystem::current_path(directory.get_path());
  EXPECT_EQ(Database::open("file:test.sqlite").value().query_integer("PRAGMA user_version"), 0);
}

TEST_F(SqliteTest, RollsBackFailedTransaction) {
  const auto insert = [&] { return database.execute("INSERT INTO items VALUES (1, 2)"); };
  const auto result = database.run_transaction([&] {
    EXPECT_TRUE(insert());
    return insert();
  });
  EXPECT_EQ(result.error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(count_items(), 0);
  EXPECT_TRUE(database.run_transaction(insert));
  EXPECT_EQ(count_items(), 1);
}

TEST_F(SqliteTest, RunsOnlyNewMigrationsAndRefusesNewerFormat) {
  ASSERT_TRUE(database.apply_migrations({kSchema, "INSERT INTO items VALUES (1, 2)"}));
  EXPECT_EQ(count_items(), 1);
  EXPECT_EQ(database.apply_migrations({kSchema}).error().code, ErrorCode::kUnsupportedVersion);
}

TEST_F(SqliteTest, IsPrivateAndDurableByDefault) {
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_EQ(database.query_integer("PRAGMA synchronous"), 2);
}

TEST_F(SqliteTest, TwoConnectionsCanCreateOneFileAtOnce) {
  for (int round = 0; round < 100; ++round) {
    std::latch start(2);
    const auto open_database = [&] {
      start.arrive_and_wait();
      return Database::open(directory.get_path() / std::to_string(round));
    };
    auto other = std::async(std::launch::async, open_database);
    const auto own = open_database();
    ASSERT_TRUE(other.get() && own) << "round " << round;
  }
}

TEST_F(SqliteTest, ReportsForeignFileAsCorrupt) {
  const auto other_path = directory.get_path() / "other";
  ASSERT_TRUE(write_file(other_path, std::string(4096, 'x'), Overwrite::kNo));
  EXPECT_EQ(Database::open(other_path).error().code, ErrorCode::kCorruptData);
}

}  // namespace
}  // namespace larkspur::sqlite
