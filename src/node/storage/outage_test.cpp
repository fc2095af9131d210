// Faults that pass. The store must list every intact chunk afterwards.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "node/storage/store_fixture.hpp"

namespace larkspur::storage {
namespace {

namespace fs = std::filesystem;

class OutageTest : public StoreFixture {
 protected:
  void SetUp() override {
    reopen_store();
    ASSERT_EQ(put_concurrently(chunks), std::vector<Result<>>(chunks.size()));
    segment_path = list_segments().at(0);
  }

  // Rebuilds the index, and calls `inject_fault` before the scan of the segment.
  void recover_with_fault(const std::function<void(const File&)>& inject_fault) {
    options.sync_segment = [inject_fault](const File& segment) -> Result<> {
      if (segment.get_path().extension() == ".segment") inject_fault(segment);
      return {};
    };
    reopen_without_index();
    options.sync_segment = sync_file_data;
  }

  void make_unreadable(const File& segment) const {
    const int write_only = open(segment_path.c_str(), O_WRONLY);
    dup2(write_only, static_cast<int>(segment.get_handle().get_native_value()));
    close(write_only);
  }

  const std::vector<NewChunk> chunks = {make_chunk(1), make_chunk(2)};
  const fs::path other_path = directory.get_path() / "other";
  fs::path segment_path;
};

TEST_F(OutageTest, UnmountedDiskServesReadsAndRefusesWritesUntilItReturns) {
  fs::rename(options.directory, other_path);
  fs::create_directory(options.directory);
  expect_exact_content(chunks);
  EXPECT_FALSE(put_chunk(make_chunk(3)));
  EXPECT_FALSE(loop.run_task(store->probe_disk()));
  EXPECT_TRUE(fs::is_empty(options.directory));

  fs::rename(other_path, options.directory);
  EXPECT_TRUE(loop.run_task(store->probe_disk()));
  EXPECT_TRUE(put_chunk(make_chunk(3)));
  reopen_store();
  expect_exact_content({chunks[0], chunks[1], make_chunk(3)});
}

TEST_F(OutageTest, SegmentThatReturnsIsListedAfterARestart) {
  fs::rename(segment_path, other_path);
  EXPECT_FALSE(get_chunk(chunks[0]));
  ASSERT_TRUE(put_chunk(make_chunk(3)));
  fs::rename(other_path, segment_path);
  reopen_store();
  expect_exact_content({chunks[0], chunks[1], make_chunk(3)});
}

TEST_F(OutageTest, PayloadThatRecoveryCannotReadStaysListed) {
  recover_with_fault([this](const File&) {
    fs::rename(segment_path, other_path);
    // The lowest addresses are unmapped, so this file cannot be read.
    fs::create_symlink("/proc/self/mem", segment_path);
  });
  fs::remove(segment_path);
  fs::rename(other_path, segment_path);
  expect_exact_content(chunks);
  reopen_store();
  expect_exact_content(chunks);
}

TEST_F(OutageTest, HeaderThatRecoveryCannotReadIsScannedAgain) {
  recover_with_fault([this](const File& segment) { make_unreadable(segment); });
  ASSERT_THAT(list_chunks(), testing::IsEmpty());
  reopen_store();
  expect_exact_content(chunks);
}

TEST_F(OutageTest, UnreadableSegmentIsReportedUntilTheRunningStoreHasScannedIt) {
  const auto is_failing = std::make_shared<bool>(true);
  recover_with_fault([this, is_failing](const File& segment) {
    if (*is_failing) make_unreadable(segment);
  });
  loop.run_for(25s);
  EXPECT_EQ(store->get_usage().unreadable_segment_count, 1);
  *is_failing = false;
  loop.run_for(25s);
  EXPECT_EQ(store->get_usage().unreadable_segment_count, 0);
  expect_exact_content(chunks);
}

TEST_F(OutageTest, RebuildReportsCorruptHeadersUntilTheyAreIntact) {
  store.reset();
  const std::string bytes = read_file(segment_path, kMiB).value();
  for (const size_t offset : {size_t{0}, bytes.size() / 2})
    overwrite_bytes(segment_path, offset + kRecordHeaderSize, "x");
  reopen_without_index();
  for (int start_count = 0; start_count < 2; ++start_count) {
    EXPECT_THAT(loop.run_task(store->list_corrupt_chunks()).value(),
                testing::UnorderedElementsAre(chunks[0].address, chunks[1].address));
    reopen_store();
  }
  overwrite_bytes(segment_path, 0, bytes);
  reopen_store();
  EXPECT_TRUE(loop.run_task(store->list_corrupt_chunks()).value().empty());
  expect_exact_content(chunks);
}

TEST_F(OutageTest, RebuildReportsOverwrittenHeaderButNotUnwrittenHeader) {
  for (const char byte : {'x', '\0'}) {
    store.reset();
    overwrite_bytes(segment_path, fs::file_size(segment_path) / 2, std::string(kBlockSize, byte));
    reopen_without_index();
    EXPECT_EQ(loop.run_task(store->list_corrupt_chunks()).value().size(), byte == 'x' ? 1 : 0);
  }
}

}  // namespace
}  // namespace larkspur::storage
