#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "node/storage/store_fixture.hpp"

namespace larkspur::storage {
namespace {

constexpr size_t kSectorSize = 512;

class CrashTest : public StoreFixture {
 protected:
  // Step n puts chunks 2n and 2n + 1, and then removes chunk 2n.
  bool run_step(uint64_t step) {
    const std::vector chunks = {make_chunk(2 * step), make_chunk(2 * step + 1)};
    return put_concurrently(chunks) == std::vector<Result<>>(2) && remove_chunk(chunks[0]);
  }

  void expect_completed_steps(uint64_t step_count) {
    // A listed chunk may be one of an unacknowledged put, but it must be readable.
    for (const ChunkEntry& entry : list_chunks()) {
      EXPECT_TRUE(loop.run_task(store->get_chunk(entry.address)));
    }
    for (uint64_t step = 0; step < step_count; ++step) {
      EXPECT_EQ(get_chunk(make_chunk(2 * step)).error().code, ErrorCode::kNotFound);
      expect_readable(make_chunk(2 * step + 1));
    }
  }

  SeededRandom random{1};
};

TEST_F(CrashTest, SigkillLosesNoAcknowledgedOperation) {
  options.segment_size = 100 * kKiB;
  void* const shared_memory = mmap(nullptr, sizeof(std::atomic<uint64_t>), PROT_READ | PROT_WRITE,
                                   MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  auto& step_count = *new (shared_memory) std::atomic<uint64_t>(0);
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    store.reset();
    const uint64_t initial_step_count = step_count;
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      reopen_store();
      while (store && run_step(step_count)) ++step_count;
      _exit(1);
    }
    while (step_count == initial_step_count) {
      ASSERT_EQ(waitpid(child, nullptr, WNOHANG), 0);
      std::this_thread::sleep_for(1ms);
    }
    std::this_thread::sleep_for(Duration(random.generate_below(5000)));
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    reopen_store();
    expect_completed_steps(step_count);
  }
  // Most segments are full, and so have tables.
  reopen_without_index();
  expect_completed_steps(step_count);
}

// Before each sync, records what a power loss could leave: the synced bytes of the segment, and a
// random subset of the sectors that changed since.
TEST_F(CrashTest, PowerLossLosesNoAcknowledgedOperation) {
  struct DiskImage {
    std::string segment_bytes;
    uint64_t completed_step_count;
  };
  std::vector<DiskImage> images;
  std::string synced_bytes;
  uint64_t step = 0;
  options.sync_segment = [&](const File& file) -> Result<> {
    if (file.get_path().extension() != ".segment") return {};
    const std::string written_bytes = read_file(file.get_path(), kGiB).value();
    std::string image = std::exchange(synced_bytes, written_bytes);
    image.resize(image.size() + random.generate_below(written_bytes.size() - image.size() + 1));
    for (size_t offset = 0; offset + kSectorSize <= image.size(); offset += kSectorSize) {
      if (random.generate_below(20) == 0) continue;
      image.replace(offset, kSectorSize, written_bytes, offset, kSectorSize);
    }
    images.push_back({std::move(image), step});
    return {};
  };
  reopen_store();
  for (; step < 15; ++step) ASSERT_TRUE(run_step(step));
  images.push_back({synced_bytes, step});

  const auto segment_path = list_segments().at(0);
  options.sync_segment = sync_file_data;
  for (const DiskImage& image : images) {
    store.reset();
    ASSERT_TRUE(write_file(segment_path, image.segment_bytes, Overwrite::kYes));
    reopen_without_index();
    expect_completed_steps(image.completed_step_count);
  }
}

TEST_F(CrashTest, IndexThatLostTransactionsCatchesUp) {
  ASSERT_TRUE(put_chunk(make_chunk(1)));
  const std::filesystem::path log_path = index_path.string() + "-wal";
  const std::string old_index = read_file(index_path, kMiB).value();
  const std::string old_log = read_file(log_path, kMiB).value();
  ASSERT_TRUE(put_chunk(make_chunk(2)));
  reopen_store();
  ASSERT_TRUE(put_chunk(make_chunk(3)));
  store.reset();

  ASSERT_TRUE(write_file(index_path, old_index, Overwrite::kYes));
  ASSERT_TRUE(write_file(log_path, old_log, Overwrite::kYes));
  reopen_store();
  expect_exact_content({make_chunk(1), make_chunk(2), make_chunk(3)});
}

}  // namespace
}  // namespace larkspur::storage
