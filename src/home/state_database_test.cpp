#include "home/state_database.hpp"

#include <gtest/gtest.h>

#include "home/home_locks.hpp"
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
