#include "client/cache/disk_cache.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "common/sqlite/writer_lock.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur::cache {
namespace {

namespace fs = std::filesystem;

constexpr size_t kChunkSize = 8 * kKiB;
constexpr int kCapacityChunkCount = 16;

Payload make_chunk(int number) {
  return Payload::copy_from(fmt::format("{:{}}", number, kChunkSize));
}

ChunkAddress get_address(int number) {
  return compute_chunk_address(make_chunk(number).get_bytes());
}

class DiskCacheTest : public testing::Test {
 protected:
  std::shared_ptr<DiskCache> open_cache(int chunk_count = kCapacityChunkCount) const {
    return DiskCache::open({directory.get_path(), chunk_count * kChunkSize}).value();
  }

  static void write_chunks(DiskCache& target, int first_number, int end_number) {
    for (int number = first_number; number < end_number; ++number)
      ASSERT_TRUE(target.write_chunk(get_address(number), make_chunk(number)));
  }

  void pin_chunks(const std::string& name, int first_number, int end_number) const {
    std::vector<ChunkAddress> addresses;
    for (int number = first_number; number < end_number; ++number)
      addresses.push_back(get_address(number));
    ASSERT_TRUE(cache->write_pin_list(name, addresses));
    for (int number = first_number; number < end_number; ++number)
      ASSERT_TRUE(cache->pin_chunk(get_address(number), make_chunk(number)));
  }

  bool has_chunk(int number) const { return cache->read_chunk(get_address(number)).has_value(); }

  std::vector<fs::path> list_files() const {
    std::vector<fs::path> paths;
    for (const auto& entry : fs::recursive_directory_iterator(directory.get_path())) {
      if (entry.is_regular_file()) paths.push_back(entry.path());
    }
    return paths;
  }

  std::vector<fs::path> list_chunk_files() const {
    std::vector<fs::path> paths = list_files();
    std::erase_if(paths, [](const fs::path& path) { return fs::file_size(path) != kChunkSize; });
    return paths;
  }

  TemporaryDirectory directory;
  std::shared_ptr<DiskCache> cache = open_cache();
};

TEST_F(DiskCacheTest, EvictsTheLeastRecentlyUsedChunk) {
  write_chunks(*cache, 0, kCapacityChunkCount);
  for (const fs::path& path : list_chunk_files())
    fs::last_write_time(path, fs::last_write_time(path) - 1h);
  ASSERT_TRUE(has_chunk(0));
  write_chunks(*cache, 100, 100 + kCapacityChunkCount - 1);
  for (int number = 0; number < kCapacityChunkCount; ++number)
    EXPECT_EQ(has_chunk(number), number == 0);
}

TEST_F(DiskCacheTest, ConcurrentInstancesShareOneCapacity) {
  {
    const std::jthread other([&] { write_chunks(*open_cache(), 0, 200); });
    write_chunks(*cache, 100, 300);
  }
  EXPECT_EQ(list_chunk_files().size(), kCapacityChunkCount);
  ASSERT_TRUE(open_cache(4)->evict_excess());
  EXPECT_EQ(list_chunk_files().size(), 4);
}

TEST_F(DiskCacheTest, ChunkStaysPinnedUntilItsLastListIsRemoved) {
  pin_chunks("first", 0, 4);
  pin_chunks("second", 2, 6);
  ASSERT_TRUE(cache->remove_pin_lists("first"));
  write_chunks(*cache, 100, 200);
  for (int number = 0; number < 6; ++number) EXPECT_EQ(has_chunk(number), number >= 2);
}

TEST_F(DiskCacheTest, RefusesAChunkWhilePinsFillIt) {
  pin_chunks("pin", 0, kCapacityChunkCount);
  EXPECT_EQ(cache->write_chunk(get_address(100), make_chunk(100)).error().code,
            ErrorCode::kDiskFull);
  EXPECT_FALSE(open_cache(1)->evict_excess());
  EXPECT_EQ(list_chunk_files().size(), kCapacityChunkCount);
}

TEST_F(DiskCacheTest, CostOfAnEvictionDoesNotGrowWithThePins) {
  constexpr int kPinnedCount = 4000;
  const auto measure_evictions = [&](int pinned_count) {
    const ChunkDirectory chunks(directory.get_path() / "larkspur-chunks-1");
    for (int number = 0; number < pinned_count; ++number) {
      const ChunkAddress address = compute_chunk_address(std::to_string(number));
      chunks.create_shard(address, true);
      std::ofstream(chunks.get_file_path(address, true)).close();
      fs::resize_file(chunks.get_file_path(address, true), kChunkSize);
    }
    cache = open_cache(pinned_count + 1);
    EXPECT_EQ(cache->measure_usage().value().pinned_bytes, pinned_count * kChunkSize);
    const std::clock_t start_time = std::clock();
    write_chunks(*cache, 0, 50);
    return std::clock() - start_time;
  };
  const std::clock_t cost_without_pins = measure_evictions(0);
  EXPECT_LT(measure_evictions(kPinnedCount), 8 * cost_without_pins);
}

TEST_F(DiskCacheTest, DamagedFilesAreMissesAndKeepTheBoundAndThePins) {
  pin_chunks("pin", 0, 1);
  write_chunks(*cache, 1, kCapacityChunkCount);
  for (const fs::path& path : list_files()) std::fstream(path) << "damage";
  EXPECT_FALSE(has_chunk(0));
  EXPECT_FALSE(has_chunk(1));
  EXPECT_EQ(cache->remove_pin_lists("other").error().code, ErrorCode::kCorruptData);
  write_chunks(*cache, 0, 100);
  EXPECT_TRUE(has_chunk(0));
  EXPECT_EQ(list_chunk_files().size(), kCapacityChunkCount);
}

TEST_F(DiskCacheTest, RegainsTheRoomOfDeletedFilesAndKeepsForeignOnes) {
  write_chunks(*cache, 0, kCapacityChunkCount);
  const fs::path foreign_path = list_chunk_files().front().replace_extension(".mov");
  for (const fs::path& path : list_chunk_files()) fs::remove(path);
  std::ofstream(foreign_path) << "footage";
  write_chunks(*cache, 100, 200);
  EXPECT_EQ(list_chunk_files().size(), kCapacityChunkCount);
  EXPECT_TRUE(fs::exists(foreign_path));
}

TEST_F(DiskCacheTest, HeldLockDelaysOneWriteAndNoRead) {
  write_chunks(*cache, 0, 1);
  sqlite::WriterLock lock(directory.get_path() / "larkspur-chunks-1/usage", 1s);
  ASSERT_TRUE(lock.acquire());
  EXPECT_EQ(cache->write_chunk(get_address(1), make_chunk(1)).error().code, ErrorCode::kBusy);
  EXPECT_THAT(cache->write_chunk(get_address(1), make_chunk(1)).error().message,
              testing::StartsWith("another process has locked"));
  EXPECT_TRUE(has_chunk(0));
}

TEST_F(DiskCacheTest, WriteLeavesAnIntactPinnedFileInPlace) {
  pin_chunks("clip", 0, 1);
  const fs::path path = list_chunk_files().at(0);
  const TemporaryDirectory other;
  fs::create_hard_link(path, other.get_path() / "link");
  write_chunks(*cache, 0, 1);
  EXPECT_EQ(fs::hard_link_count(path), 2);
}

}  // namespace
}  // namespace larkspur::cache
