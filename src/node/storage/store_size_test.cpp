// Recoveries of stores on both sides of the sizes at which the code takes another path.

#include "common/platform/server_file.hpp"
#include "node/storage/chunk_index.hpp"
#include "node/storage/store_fixture.hpp"
#include "node/storage/table_backfill.hpp"

namespace larkspur::storage {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPageSize = 16 * kKiB;

// The parameter is the number of chunks, of one block each. Only the greater one exceeds 8,192
// records in a transaction or the damage log, 16,384 in a segment, 32,768 rows and 256 pages that
// an opening verifies, and the 128 MiB that a start scans.
class StoreSizeTest : public StoreFixture, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    options.sync_segment = [](const File&) { return Result<>(); };
    reopen_store();
    for (size_t first = 0; first < GetParam(); first += kBatchCount) {
      std::vector<NewChunk> chunks;
      for (size_t seed = first; seed < first + kBatchCount; ++seed)
        chunks.push_back(make_chunk(seed, 8));
      ASSERT_EQ(put_concurrently(chunks), std::vector<Result<>>(kBatchCount));
    }
    store.reset();
  }

  void corrupt_last_row() {
    ASSERT_TRUE(sqlite::Database::open(index_path)
                    .value()
                    .execute_script("UPDATE chunks SET proof_size = proof_size + 1 "
                                    "WHERE address = (SELECT max(address) FROM chunks)"));
  }

  fs::path find_largest_segment() const {
    return std::ranges::max(list_segments(), {}, [](const auto& path) { return file_size(path); });
  }

  uint64_t count_reported_losses() {
    EXPECT_TRUE(loop.run_task(store->refresh_index()));
    return loop.run_task(store->list_corrupt_chunks()).value().size() +
           store->get_usage().unreadable_segment_count;
  }

  static constexpr size_t kBatchCount = 1000;
};

INSTANTIATE_TEST_SUITE_P(ChunkCount, StoreSizeTest, testing::Values(2000, 70'000));

TEST_P(StoreSizeTest, RebuildsAnIndexWithAWrongRow) {
  corrupt_last_row();
  reopen_store();
  loop.run_for(5min);
  EXPECT_TRUE(loop.run_task(store->probe_disk()));
  EXPECT_EQ(list_chunks().size(), GetParam());
}

TEST_P(StoreSizeTest, StartsWithAWrongRowAndAShortenedSegment) {
  corrupt_last_row();
  for (const fs::path& path : list_segments())
    fs::remove(fs::path(path).replace_extension(".table"));
  const fs::path path = find_largest_segment();
  fs::resize_file(path, fs::file_size(path) - kBlockSize);
  ASSERT_NO_FATAL_FAILURE(reopen_store());
  EXPECT_EQ(list_chunks().size(), GetParam() - 1);
  EXPECT_GT(count_reported_losses(), 0);
}

TEST_P(StoreSizeTest, StartsWithAZeroedTableOfGarbage) {
  const auto page_number =
      sqlite::Database::open(index_path)
          .value()
          .query_integer("SELECT rootpage FROM sqlite_schema WHERE name = 'garbage'");
  overwrite_bytes(index_path, (page_number.value().value() - 1) * kPageSize,
                  std::string(kPageSize, 0));
  ASSERT_NO_FATAL_FAILURE(reopen_store());
  EXPECT_EQ(list_chunks().size(), GetParam());
  EXPECT_EQ(count_reported_losses(), 0);
}

TEST_P(StoreSizeTest, ReportsALostSegmentUntilItsRestoreIsComplete) {
  const fs::path path = find_largest_segment();
  const std::string bytes = read_file(path, kGiB).value();
  fs::remove(path);
  reopen_store();
  ASSERT_TRUE(write_file(path, bytes.substr(0, bytes.size() - kBlockSize), Overwrite::kNo));
  fs::resize_file(path, bytes.size());
  EXPECT_GT(count_reported_losses(), 0);
  overwrite_bytes(path, 0, bytes);
  EXPECT_EQ(count_reported_losses(), 0);
  EXPECT_EQ(list_chunks().size(), GetParam());
}

TEST_P(StoreSizeTest, ListsRecordsThatReturnToAllSegmentsBeforeAStart) {
  std::map<fs::path, std::string> first_blocks;
  for (const fs::path& path : list_segments()) {
    std::string& block = first_blocks[path] = std::string(kBlockSize, 0);
    const File file = File::open(path, FileAccess::kUpdate).value();
    ASSERT_TRUE(file.read_at(0, block));
    ASSERT_TRUE(platform::punch_hole(file.get_handle(), 0, kBlockSize));
  }
  reopen_store();
  EXPECT_EQ(list_chunks().size(), GetParam() - first_blocks.size());
  store.reset();
  for (const auto& [path, block] : first_blocks) overwrite_bytes(path, 0, block);
  reopen_store();
  loop.run_for(1min);
  EXPECT_EQ(list_chunks().size(), GetParam());
}

// The records of up to 8 lost segments are looked up by their tables.
TEST_F(StoreFixture, ReportsTheChunksOfFewAndOfManyLostSegments) {
  options.segment_size = 1;
  reopen_store();
  uint64_t seed = 0;
  for (const size_t count : {8, 9}) {
    for (size_t index = 0; index < count; ++index) ASSERT_TRUE(put_chunk(make_chunk(++seed)));
    for (const fs::path& path : list_segments()) fs::remove(path);
    reopen_store();
    EXPECT_EQ(loop.run_task(store->list_corrupt_chunks()).value().size(), seed);
    expect_exact_content({});
  }
}

// One pass keeps at most 131,072 rows, and one call writes at most 8 tables.
TEST(TableBackfillTest, WritesTheTablesOfFewAndOfManySegments) {
  constexpr size_t kRecordCount = 3000;
  for (const uint64_t segment_count : {8, 50}) {
    const TemporaryDirectory directory;
    const TableDirectory tables(PinnedDirectory::open(directory.get_path()).value());
    const auto index = ChunkIndex::open(":memory:").value();
    SeededRandom random(1);
    std::map<SegmentId, uint64_t> sizes;
    for (uint64_t number = 0; number < segment_count; ++number) {
      std::vector<RecordLocation> records(kRecordCount);
      for (RecordLocation& record : records) {
        record = {random.generate_id<ChunkAddress>(),
                  SegmentId{number},
                  sizes[SegmentId{number}],
                  1,
                  2,
                  3};
        sizes[record.segment_id] = record.get_end_offset();
      }
      ASSERT_TRUE(index->load_records(records));
    }
    ASSERT_TRUE(index->finish_build(sizes));
    TableBackfill backfill;
    for (int call_count = 0; call_count < 120; ++call_count) {
      backfill.add_rows(index->verify_next_rows().value(), *index, tables, std::nullopt);
      ASSERT_TRUE(backfill.write_tables(*index, tables));
    }
    for (const auto& [id, size] : sizes)
      EXPECT_EQ(tables.read_table(id).value().records.size(), kRecordCount);
  }
}

}  // namespace
}  // namespace larkspur::storage
