#include "client/home/state_database.hpp"

#include <gtest/gtest.h>

#include "client/home/home_locks.hpp"
#include "testing/support/temporary_directory.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur {
namespace {

class StateDatabaseTest : public testing::Test {
 protected:
  VirtualLoop loop;
  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "state.sqlite";
  std::unique_ptr<StateDatabase> state = StateDatabase::open(loop, path).value();
};

TEST_F(StateDatabaseTest, RefusesNewerVersion) {
  ASSERT_TRUE(sqlite::Database::open(path)->execute_script("PRAGMA user_version = 1000"));
  EXPECT_EQ(StateDatabase::open(loop, path).error().code, ErrorCode::kUnsupportedVersion);
}

TEST_F(StateDatabaseTest, LargeFileIsCheckedOnlyOnceAQueryHasFoundDamage) {
  const auto fill_table = [](sqlite::Database& database) {
    return database.execute(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 18000)"
        " INSERT INTO saved_chunks SELECT i, 0, 0, 0, '', '', zeroblob(3000) FROM n");
  };
  ASSERT_TRUE(loop.run_task(state->submit_mutation(fill_table).wait_for_result()));
  state.reset();
  ASSERT_TRUE(
      File::open(path, FileAccess::kCreate)->write_at(32 * kMiB, std::string(64 * kKiB, 'x')));
  ASSERT_TRUE(StateDatabase::rename_if_corrupt(path));
  EXPECT_FALSE(is_absent(path));

  state = StateDatabase::open(loop, path).value();
  const auto scan_table = [](sqlite::Database& database) {
    return database.query_integer("SELECT sum(size) FROM saved_chunks");
  };
  EXPECT_EQ(loop.run_task(state->run_query(scan_table)).error().code, ErrorCode::kCorruptData);
  state.reset();
  ASSERT_TRUE(StateDatabase::rename_if_corrupt(path));
  EXPECT_TRUE(is_absent(path));
}

TEST_F(StateDatabaseTest, OnlyOneComputerAtATimeUsesTheDatabase) {
  EXPECT_EQ(register_computer(path, "other").error().code, ErrorCode::kBusy);
  state.reset();
  {
    const File registration = register_computer(path, "other").value();
    EXPECT_EQ(StateDatabase::open(loop, path).error().code, ErrorCode::kBusy);
  }
  EXPECT_TRUE(StateDatabase::open(loop, path));
}

}  // namespace

}  // namespace larkspur
