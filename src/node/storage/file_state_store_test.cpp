#include "node/storage/file_state_store.hpp"

#include <gtest/gtest.h>

#include "common/core/file.hpp"
#include "common/core/hash.hpp"
#include "testing/support/temporary_directory.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur {
namespace {

class FileStateStoreTest : public testing::Test {
 protected:
  Result<std::string> load_peers() { return loop.run_task(store.load_value("peers")); }

  TemporaryDirectory directory;
  VirtualLoop loop;
  FileStateStore store{loop, storage::PinnedDirectory::open(directory.get_path()).value(), "."};
};

TEST_F(FileStateStoreTest, AppliesConcurrentSavesInCallOrder) {
  EXPECT_EQ(load_peers().error().code, ErrorCode::kNotFound);
  std::vector<Task<Result<>>> saves;
  for (const char* value : {"first", "second", "third"}) {
    saves.push_back(store.save_value("peers", value));
  }
  EXPECT_EQ(loop.run_task(gather(loop, std::move(saves))), std::vector<Result<>>(3));
  EXPECT_EQ(load_peers(), "third");
}

TEST_F(FileStateStoreTest, SavesOnlyValuesThatItCanLoad) {
  const std::string value(63 * kMiB, 'x');
  ASSERT_TRUE(loop.run_task(store.save_value("peers", value)));
  EXPECT_FALSE(loop.run_task(store.save_value("peers", std::string(64 * kMiB, 'y'))));
  EXPECT_TRUE(load_peers() == value);
}

TEST_F(FileStateStoreTest, TreatsDamagedValueAsMissing) {
  ASSERT_TRUE(loop.run_task(store.save_value("peers", "value")));
  const auto path = directory.get_path() / "peers";
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_EQ(load_peers().error().code, ErrorCode::kNotFound);
}

TEST_F(FileStateStoreTest, WritesNothingBelowAnEmptyMountPoint) {
  const TemporaryDirectory unmounted;
  std::filesystem::rename(directory.get_path(), unmounted.get_path());
  std::filesystem::create_directory(directory.get_path());
  EXPECT_FALSE(loop.run_task(store.save_value("peers", "value")));
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

TEST_F(FileStateStoreTest, RefusesNewerFormat) {
  const std::string content = encode_big_endian(uint16_t{2});
  ASSERT_TRUE(write_file(directory.get_path() / "peers",
                         compute_sha256({content}).to_bytes() + content, Overwrite::kNo));
  EXPECT_EQ(load_peers().error().code, ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace larkspur
