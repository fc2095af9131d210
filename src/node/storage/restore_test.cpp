// Segments whose bytes are wrong for a while. The store must erase no last copy meanwhile, and must
// list every chunk afterwards.

#include "node/storage/store_fixture.hpp"

namespace larkspur::storage {
namespace {

namespace fs = std::filesystem;

// The parameter selects whether the store sees each change at a start or while it runs.
class RestoreTest : public StoreFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    reopen_store();
    for (const NewChunk& chunk : chunks) ASSERT_TRUE(put_chunk(chunk));
    segment_path = list_segments().at(0);
    backup = read_file(segment_path, kMiB).value();
  }

  void update_store() {
    if (GetParam()) {
      reopen_store();
    } else {
      loop.run_for(11s);
    }
  }

  void restore_range(size_t offset, size_t size = std::string::npos) {
    overwrite_bytes(segment_path, offset, backup.substr(offset, size));
  }

  void replace_with_sparse_file() {
    fs::remove(segment_path);
    update_store();
    ASSERT_TRUE(write_file(segment_path, "", Overwrite::kNo));
    fs::resize_file(segment_path, backup.size());
  }

  void corrupt_first_payload() {
    overwrite_bytes(segment_path, kBlockSize, "damaged");
    ASSERT_EQ(get_chunk(chunks[0]).error().code, ErrorCode::kCorruptData);
  }

  const std::vector<NewChunk> chunks = {make_chunk(1), make_chunk(2), make_chunk(3)};
  const size_t record_size = chunks[0].get_record_size();
  fs::path segment_path;
  std::string backup;
  bool has_corrupted_write = false;
};

INSTANTIATE_TEST_SUITE_P(Store, RestoreTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Restarted" : "Running"; });

TEST_P(RestoreTest, RecordsWithRestoredHeadersAreListed) {
  overwrite_bytes(segment_path, 0, std::string(backup.size(), 0));
  ASSERT_FALSE(get_chunk(chunks[0]));
  loop.run_for(11s);
  expect_exact_content({});
  restore_range(0);
  update_store();
  ASSERT_TRUE(put_chunk(make_chunk(4)));
  expect_exact_content({chunks[0], chunks[1], chunks[2], make_chunk(4)});
}

TEST_P(RestoreTest, ReadOfAWrongPayloadErasesNothing) {
  corrupt_first_payload();
  update_store();
  expect_exact_content({chunks[1], chunks[2]});
  restore_range(kBlockSize, kBlockSize);
  update_store();
  expect_exact_content(chunks);
}

TEST_P(RestoreTest, SparseFileThatIsFilledInReverseOrderIsIndexed) {
  replace_with_sparse_file();
  for (size_t index = chunks.size(); index-- > 0;) {
    restore_range(index * record_size, record_size);
    update_store();
  }
  expect_exact_content(chunks);
}

TEST_P(RestoreTest, PartlyCopiedRecordIsNotErased) {
  replace_with_sparse_file();
  restore_range(0, record_size + kBlockSize);
  update_store();
  expect_exact_content({chunks[0]});
  restore_range(record_size + kBlockSize);
  update_store();
  expect_exact_content(chunks);
}

TEST_P(RestoreTest, EmptyFileIsDeletedOnlyIfItIsOld) {
  replace_with_sparse_file();
  update_store();
  ASSERT_TRUE(fs::exists(segment_path));
  fs::last_write_time(segment_path, fs::last_write_time(segment_path) - 25h);
  reopen_store();
  EXPECT_FALSE(fs::exists(segment_path));
}

TEST_P(RestoreTest, RemovedChunkReturnsWithABackup) {
  ASSERT_TRUE(remove_chunk(chunks[1]));
  update_store();
  const auto modification_time = fs::last_write_time(segment_path);
  restore_range(0);
  fs::last_write_time(segment_path, modification_time);
  update_store();
  expect_exact_content(chunks);
}

TEST_P(RestoreTest, CorruptRecordIsErasedOnceItIsReplaced) {
  corrupt_first_payload();
  ASSERT_TRUE(put_chunk(chunks[0]));
  update_store();
  EXPECT_TRUE(read_file(segment_path, kMiB)->starts_with(std::string(record_size, 0)));
  expect_exact_content(chunks);
}

TEST_P(RestoreTest, ReplacedRecordSurvivesACorruptReplacement) {
  options.sync_segment = [this](const File& file) {
    if (file.get_path().extension() == ".segment" &&
        file.get_path().filename() != segment_path.filename() &&
        !std::exchange(has_corrupted_write, true))
      overwrite_bytes(file.get_path(), kBlockSize, "damaged");
    return sync_file_data(file);
  };
  reopen_store();
  overwrite_bytes(segment_path, kBlockSize, "damaged");
  ASSERT_TRUE(put_chunk(chunks[0]));
  restore_range(kBlockSize, kBlockSize);
  ASSERT_EQ(get_chunk(chunks[0]).error().code, ErrorCode::kCorruptData);
  update_store();
  expect_exact_content(chunks);
}

TEST_P(RestoreTest, RefreshListsARestoredSegmentAtOnce) {
  replace_with_sparse_file();
  restore_range(0);
  ASSERT_TRUE(loop.run_task(store->refresh_index()));
  expect_exact_content(chunks);
}

TEST_P(RestoreTest, CorruptChunkIsReportedUntilItIsIntact) {
  corrupt_first_payload();
  update_store();
  EXPECT_EQ(loop.run_task(store->list_corrupt_chunks()).value(), std::vector{chunks[0].address});
  restore_range(0);
  update_store();
  EXPECT_TRUE(loop.run_task(store->list_corrupt_chunks()).value().empty());
}

TEST_P(RestoreTest, ChunksWithCorruptHeadersAreReported) {
  overwrite_bytes(segment_path, 0, std::string(backup.size(), 'x'));
  ASSERT_FALSE(get_chunk(chunks[0]));
  update_store();
  EXPECT_EQ(loop.run_task(store->list_corrupt_chunks()).value().size(), chunks.size());
}

TEST_P(RestoreTest, RecordRestoredBesideAHoleIsListedWithLargeBlocks) {
  options.min_block_size = kMiB;
  reopen_store();
  ASSERT_TRUE(remove_chunk(chunks[0]));
  ASSERT_TRUE(remove_chunk(chunks[1]));
  restore_range(record_size, record_size);
  update_store();
  loop.run_for(11s);
  expect_exact_content({chunks[1], chunks[2]});
}

TEST_P(RestoreTest, RecordsInNewHolesAreUnlistedUntilTheyReturn) {
  loop.run_for(21s);
  // The second record keeps its header.
  fs::resize_file(segment_path, record_size + kBlockSize);
  fs::resize_file(segment_path, backup.size());
  update_store();
  EXPECT_EQ(list_chunks().size(), 1);
  EXPECT_EQ(loop.run_task(store->list_corrupt_chunks()).value().size(), 2);
  restore_range(0);
  update_store();
  expect_exact_content(chunks);
}

TEST_P(RestoreTest, HolesOfRemovedChunksCauseNoScan) {
  const auto sync_count = std::make_shared<int>(0);
  options.sync_segment = [sync_count](const File& file) {
    if (file.get_path().extension() == ".segment") ++*sync_count;
    return sync_file_data(file);
  };
  reopen_store();
  ASSERT_TRUE(put_chunk(make_chunk(4)));
  ASSERT_TRUE(remove_chunk(chunks[1]));
  *sync_count = 0;
  update_store();
  EXPECT_EQ(*sync_count, 0);
}

}  // namespace
}  // namespace larkspur::storage
