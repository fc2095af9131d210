#include <gmock/gmock.h>

#include <thread>

#include "common/platform/server_file.hpp"
#include "node/storage/chunk_index.hpp"
#include "node/storage/store_fixture.hpp"

namespace larkspur::storage {
namespace {

namespace fs = std::filesystem;

// Starts with one sealed segment of three records.
class SegmentTableTest : public StoreFixture {
 protected:
  void SetUp() override {
    options.segment_size = chunks.size() * record_size;
    // Each scan syncs its segment.
    options.sync_segment = [this](const File& file) {
      if (file.get_path().extension() == ".segment") ++sync_count;
      return Result<>();
    };
    reopen_store();
    for (const NewChunk& chunk : chunks) ASSERT_TRUE(put_chunk(chunk));
    segment_path = list_segments().at(0);
    table_path = fs::path(segment_path).replace_extension(".table");
  }

  bool rebuilds_without_scan() {
    sync_count = 0;
    reopen_without_index();
    return sync_count == 0;
  }

  void punch_record(size_t index) {
    // The time of the loop is virtual, and the clock of the file system must advance too.
    std::this_thread::sleep_for(20ms);
    ASSERT_TRUE(platform::punch_hole(File::open(segment_path, FileAccess::kUpdate)->get_handle(),
                                     index * record_size, record_size));
  }

  std::vector<NewChunk> chunks = {make_chunk(1), make_chunk(2), make_chunk(3)};
  const size_t record_size = chunks[0].get_record_size();
  fs::path segment_path;
  fs::path table_path;
  int sync_count = 0;
};

TEST_F(SegmentTableTest, ReplacesTheScanOfARebuild) {
  EXPECT_TRUE(rebuilds_without_scan());
  expect_exact_content(chunks);
}

TEST_F(SegmentTableTest, OmitsARemovedRecordWhoseTombstoneAPowerLossHasUndone) {
  const uint64_t size = fs::file_size(table_path);
  ASSERT_TRUE(remove_chunk(chunks[1]));
  fs::resize_file(table_path, size);
  EXPECT_TRUE(rebuilds_without_scan());
  expect_exact_content({chunks[0], chunks[2]});
}

TEST_F(SegmentTableTest, OmitsARemovedRecordWhoseHoleACopyHasFilled) {
  ASSERT_TRUE(remove_chunk(chunks[1]));
  overwrite_bytes(segment_path, record_size, std::string(record_size, 0));
  reopen_without_index();
  expect_exact_content({chunks[0], chunks[2]});
  EXPECT_EQ(store->get_usage().unreadable_segment_count, 0);
}

TEST_F(SegmentTableTest, HidesNoRecordThatABackupHasRestored) {
  const std::string backup = read_file(segment_path, kMiB).value();
  ASSERT_TRUE(remove_chunk(chunks[1]));
  overwrite_bytes(segment_path, 0, backup);
  reopen_without_index();
  expect_exact_content(chunks);
}

TEST_F(SegmentTableTest, NoFlippedBitOrTruncationChangesTheRebuiltIndex) {
  ASSERT_TRUE(remove_chunk(chunks[1]));
  const std::string content = read_file(table_path, kMiB).value();
  for (size_t offset = 0; offset < content.size() && !HasFailure(); offset += 7) {
    std::string flipped = content;
    flipped[offset] = static_cast<char>(flipped[offset] ^ 1 << offset % 8);
    for (const std::string& damaged : {flipped, content.substr(0, offset)}) {
      ASSERT_TRUE(write_file(table_path, damaged, Overwrite::kYes));
      reopen_without_index();
      expect_exact_content({chunks[0], chunks[2]});
    }
  }
}

TEST_F(SegmentTableTest, NamesTheChunksOfDestroyedHeaders) {
  overwrite_bytes(segment_path, 0, std::string(2 * record_size, 0));
  reopen_without_index();
  ASSERT_FALSE(get_chunk(chunks[0]));
  expect_exact_content({chunks[2]});
  EXPECT_THAT(loop.run_task(store->list_corrupt_chunks()).value(),
              testing::UnorderedElementsAre(chunks[0].address, chunks[1].address));
}

TEST_F(SegmentTableTest, ShowsATruncationThatPrecedesARebuild) {
  fs::resize_file(segment_path, record_size);
  reopen_without_index();
  expect_exact_content({chunks[0]});
  EXPECT_EQ(store->get_usage().unreadable_segment_count, 1);
}

TEST_F(SegmentTableTest, NamesTheChunksOfASegmentThatIsLostWithTheIndex) {
  ASSERT_TRUE(remove_chunk(chunks[1]));
  store.reset();
  fs::rename(segment_path, directory.get_path() / "moved");
  reopen_without_index();
  EXPECT_THAT(loop.run_task(store->list_corrupt_chunks()).value(),
              testing::UnorderedElementsAre(chunks[0].address, chunks[2].address));
  fs::rename(directory.get_path() / "moved", segment_path);
  reopen_store();
  expect_exact_content({chunks[0], chunks[2]});
  EXPECT_THAT(loop.run_task(store->list_corrupt_chunks()).value(), testing::IsEmpty());
}

TEST_F(SegmentTableTest, NamesTheChunkOfAHoleThatPrecedesARebuild) {
  ASSERT_TRUE(remove_chunk(chunks[1]));
  store.reset();
  punch_record(0);
  reopen_without_index();
  expect_exact_content({chunks[2]});
  EXPECT_THAT(loop.run_task(store->list_corrupt_chunks()).value(),
              testing::ElementsAre(chunks[0].address));
}

TEST_F(SegmentTableTest, KeepsTheIntactCopyOfAChunkThatTwoTablesList) {
  const std::string segment = read_file(segment_path, kMiB).value();
  const std::string table = read_file(table_path, kMiB).value();
  for (const NewChunk& chunk : chunks) ASSERT_TRUE(remove_chunk(chunk));
  EXPECT_FALSE(fs::exists(table_path));
  for (const NewChunk& chunk : chunks) ASSERT_TRUE(put_chunk(chunk));
  overwrite_bytes(list_segments().at(0), kBlockSize, "damaged");
  ASSERT_TRUE(write_file(segment_path, segment, Overwrite::kNo));
  ASSERT_TRUE(write_file(table_path, table, Overwrite::kNo));
  overwrite_bytes(segment_path, record_size + kBlockSize, "damaged");
  reopen_without_index();
  expect_exact_content(chunks);
}

TEST_F(SegmentTableTest, IsWrittenLaterForASegmentThatARestartHasSealed) {
  options.segment_size = kGiB;
  reopen_store();
  for (uint64_t seed = 10; seed < 19; ++seed)
    ASSERT_TRUE(put_chunk(chunks.emplace_back(make_chunk(seed, kMiB))));
  loop.run_for(25s);
  EXPECT_FALSE(rebuilds_without_scan());
  loop.run_for(15s);
  EXPECT_TRUE(rebuilds_without_scan());
  expect_exact_content(chunks);
}

TEST_F(SegmentTableTest, InterruptedRebuildBeginsAgain) {
  store.reset();
  auto records = ChunkIndex::open(index_path).value()->list_records({}).value();
  fs::remove(index_path);
  // The sorter's file may have returned this wrong record before its checksum was compared.
  records[0].offset += kBlockSize;
  ASSERT_TRUE(ChunkIndex::open(index_path).value()->load_records({records.data(), 1}));
  sync_count = 0;
  reopen_store();
  EXPECT_EQ(sync_count, 0);
  expect_exact_content(chunks);
}

TEST_F(SegmentTableTest, StartFindsAHoleInASegmentThatWasCheckedBefore) {
  loop.run_for(1min);
  punch_record(0);
  loop.run_for(1min);
  reopen_store();
  expect_exact_content({chunks[1], chunks[2]});
  loop.run_for(1min);
  store.reset();
  punch_record(1);
  reopen_store();
  expect_exact_content({chunks[2]});
}

}  // namespace
}  // namespace larkspur::storage
