#include "client/home/home_locks.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "testing/support/temporary_directory.hpp"

namespace larkspur {
namespace {

TEST(LockFileTest, HasOneHolderAlthoughEachRemovesTheFile) {
  const TemporaryDirectory directory;
  std::atomic<int> holder_count = 0;
  std::atomic<int> overlap_count = 0;
  const auto compete = [&] {
    for (int attempt = 0; attempt < 5000; ++attempt) {
      const Result<LockFile> lock = LockFile::acquire(directory.get_path() / "lock");
      if (!lock) continue;
      if (++holder_count > 1) ++overlap_count;
      std::ignore = is_absent(directory.get_path());
      --holder_count;
    }
  };
  {
    std::vector<std::jthread> threads(4);
    for (std::jthread& thread : threads) thread = std::jthread(compete);
  }
  EXPECT_EQ(overlap_count, 0);
}

}  // namespace
}  // namespace larkspur
