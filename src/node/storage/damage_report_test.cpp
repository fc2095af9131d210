// What the store reports to `leave` about records that it does not list.

#include <gmock/gmock.h>

#include "common/platform/server_file.hpp"
#include "node/storage/damage_analyzer.hpp"
#include "node/storage/store_fixture.hpp"

namespace larkspur::storage {
namespace {

namespace fs = std::filesystem;

// Starts with one segment of three records, of which the second has a full chunk of version 2.
class DamageReportTest : public StoreFixture {
 protected:
  void SetUp() override {
    PayloadBuffer buffer(kMaxChunkSize, kBlockSize);
    std::ranges::copy(full.chunk.payload.get_bytes(), buffer.get_span().begin());
    full.chunk.payload = std::move(buffer).to_payload();
    reopen_store();
    for (const NewChunk& chunk : {first, full, last}) ASSERT_TRUE(put_chunk(chunk));
    segment_path = list_segments().at(0);
  }

  void fill_block(uint64_t offset, char byte) {
    overwrite_bytes(segment_path, offset, std::string(kBlockSize, byte));
  }

  // Also closes the store.
  void remove_later_segments() {
    store.reset();
    loop.run_for(0s);
    for (const fs::path& path : list_segments()) {
      if (path != segment_path) fs::remove(path);
    }
  }

  void expect_report(const std::vector<ChunkAddress>& addresses, uint64_t segment_count = 0) {
    ASSERT_TRUE(loop.run_task(store->refresh_index()));
    for (int start_count = 0; start_count < 2; ++start_count) {
      EXPECT_THAT(loop.run_task(store->list_corrupt_chunks()).value(),
                  testing::UnorderedElementsAreArray(addresses));
      EXPECT_EQ(store->get_usage().unreadable_segment_count, segment_count);
      reopen_store();
    }
  }

  const NewChunk first = make_chunk(1);
  NewChunk full = make_chunk(2, kMaxChunkSize);
  const NewChunk last = make_chunk(3);
  fs::path segment_path;
};

TEST_F(DamageReportTest, HasTheChunksOfAMissingSegmentUntilItReturns) {
  fs::rename(segment_path, directory.get_path() / "moved");
  reopen_store();
  reopen_without_index();
  expect_report({first.address, full.address, last.address});
  fs::rename(directory.get_path() / "moved", segment_path);
  expect_report({});
}

TEST_F(DamageReportTest, HasASegmentThatIsLostWithTheIndexAndWithoutATable) {
  store.reset();
  fs::rename(segment_path, directory.get_path() / "moved");
  reopen_without_index();
  expect_report({}, 1);
  fs::rename(directory.get_path() / "moved", segment_path);
  expect_report({});
  expect_exact_content({first, full, last});
}

TEST_F(DamageReportTest, HasASegmentOfAnEarlierReleaseThatIsTruncatedWithTheIndex) {
  downgrade_index(3);
  fs::remove(options.directory / "segment-list");
  reopen_store();
  store.reset();
  fs::resize_file(segment_path, first.get_record_size());
  reopen_without_index();
  expect_report({}, 1);
}

TEST_F(DamageReportTest, HasTheEndOfTheOpenSegmentThatIsLostWithTheIndex) {
  store.reset();
  fs::resize_file(segment_path, first.get_record_size());
  reopen_without_index();
  expect_report({}, 1);
}

TEST_F(DamageReportTest, HasTheEndOfTheOpenSegmentAfterACrash) {
  loop.run_for(11s);
  const fs::path list_path = options.directory / "segment-list";
  const std::string list = read_file(list_path, kMiB).value();
  store.reset();
  ASSERT_TRUE(write_file(list_path, list, Overwrite::kYes));
  fs::resize_file(segment_path, first.get_record_size());
  reopen_without_index();
  expect_report({}, 1);
}

TEST_F(DamageReportTest, HasASegmentWhoseRestoreHasOnlySetItsSize) {
  ASSERT_TRUE(remove_chunk(full));
  const std::string bytes = read_file(segment_path, 2 * kMiB).value();
  const size_t last_offset = bytes.size() - last.get_record_size();
  store.reset();
  fs::remove(segment_path);
  reopen_without_index();
  ASSERT_TRUE(write_file(segment_path, bytes.substr(0, first.get_record_size()), Overwrite::kNo));
  fs::resize_file(segment_path, bytes.size());
  expect_report({}, 1);
  overwrite_bytes(segment_path, last_offset, bytes.substr(last_offset));
  expect_report({});
  ASSERT_TRUE(remove_chunk(first));
  expect_report({});
}

TEST_F(DamageReportTest, HasASegmentThatGainsHolesWhileTheIndexIsLost) {
  store.reset();
  const uint64_t size = fs::file_size(segment_path);
  fs::resize_file(segment_path, first.get_record_size());
  fs::resize_file(segment_path, size);
  reopen_without_index();
  expect_report({}, 1);
}

TEST_F(DamageReportTest, HasAMissingSegmentAfterTheLogAndTheIndexHaveFailed) {
  const fs::path log_path = options.directory / "damaged-records";
  ASSERT_TRUE(fs::create_directory(log_path));
  fs::remove(segment_path);
  ASSERT_TRUE(loop.run_task(store->refresh_index()));
  store.reset();
  fs::remove(log_path);
  reopen_without_index();
  expect_report({}, 1);
}

TEST_F(DamageReportTest, HasTheSegmentsOfAReplacedDirectoryUntilTheyReturn) {
  options.list_copy_directory = directory.get_path();
  reopen_store();
  store.reset();
  const fs::path old_directory = directory.get_path() / "old";
  fs::rename(options.directory, old_directory);
  for (uint64_t seed = 10; seed < 13; ++seed) {
    reopen_store();
    ASSERT_TRUE(put_chunk(make_chunk(seed, kMiB)));
    EXPECT_EQ(store->get_usage().orphaned_segment_count, 1);
  }
  fs::copy_file(old_directory / segment_path.filename(), segment_path);
  expect_report({});
  EXPECT_EQ(store->get_usage().orphaned_segment_count, 0);
}

TEST_F(DamageReportTest, HasTheEndOfASegmentThatAnOlderCopyOfTheDirectoryLacks) {
  options.list_copy_directory = directory.get_path();
  reopen_store();
  ASSERT_TRUE(put_chunk(make_chunk(4)));
  loop.run_for(11s);
  const fs::path older_directory = directory.get_path() / "older";
  fs::copy(options.directory, older_directory);
  ASSERT_TRUE(put_chunk(make_chunk(5)));
  store.reset();
  fs::remove_all(options.directory);
  fs::rename(older_directory, options.directory);
  reopen_store();
  expect_report({}, 1);
}

TEST_F(DamageReportTest, CountsNoSegmentThatAnEarlierReleaseHasRemoved) {
  options.list_copy_directory = directory.get_path();
  reopen_store();
  ASSERT_TRUE(put_chunk(make_chunk(4)));
  store.reset();
  // Release 0.4.0 does not update the copy of the list.
  options.list_copy_directory.clear();
  reopen_store();
  ASSERT_TRUE(remove_chunk(make_chunk(4)));
  store.reset();
  ASSERT_EQ(list_segments().size(), 1);
  options.list_copy_directory = directory.get_path();
  reopen_store();
  EXPECT_EQ(store->get_usage().orphaned_segment_count, 0);
  expect_report({});
}

TEST_F(DamageReportTest, CountsASegmentThatACopyOfAnEarlierReleaseLacks) {
  store.reset();
  const fs::path older_directory = directory.get_path() / "older";
  fs::copy(options.directory, older_directory);
  options.list_copy_directory = directory.get_path();
  reopen_store();
  ASSERT_TRUE(put_chunk(make_chunk(4)));
  remove_later_segments();
  fs::copy(older_directory, options.directory,
           fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  reopen_store();
  EXPECT_EQ(store->get_usage().orphaned_segment_count, 1);
}

TEST_F(DamageReportTest, CountsASegmentThatIsLostWithTheIndexUnderAnEarlierRelease) {
  options.list_copy_directory = directory.get_path();
  reopen_store();
  ASSERT_TRUE(put_chunk(make_chunk(4)));
  remove_later_segments();
  fs::remove(options.directory / "segment-list");
  options.list_copy_directory.clear();
  reopen_without_index();
  options.list_copy_directory = directory.get_path();
  reopen_store();
  EXPECT_EQ(store->get_usage().orphaned_segment_count, 1);
}

TEST_F(DamageReportTest, CountsALoggedLossAfterTheDirectoryIsReplaced) {
  options.list_copy_directory = directory.get_path();
  reopen_store();
  store.reset();
  fs::remove(segment_path);
  for (int start = 0; start < 2; ++start) {
    reopen_store();
    expect_report({first.address, full.address, last.address});
    EXPECT_EQ(store->get_usage().orphaned_segment_count, 0);
  }
  store.reset();
  fs::remove_all(options.directory);
  reopen_store();
  expect_report({});
  EXPECT_EQ(store->get_usage().orphaned_segment_count, 1);
}

TEST_F(DamageReportTest, CountsALoggedLossAfterTheLogIsLost) {
  options.list_copy_directory = directory.get_path();
  reopen_store();
  store.reset();
  fs::remove(segment_path);
  reopen_store();
  store.reset();
  fs::remove(options.directory / "damaged-records");
  reopen_store();
  EXPECT_EQ(store->get_usage().orphaned_segment_count, 1);
}

TEST_F(DamageReportTest, CountsNoOrphanAfterRemovalsOrTheLossOfTheList) {
  options.list_copy_directory = directory.get_path();
  reopen_store();
  ASSERT_TRUE(put_chunk(make_chunk(4)));
  reopen_store();
  ASSERT_TRUE(remove_chunk(make_chunk(4)));
  ASSERT_TRUE(remove_chunk(full));
  store.reset();
  fs::remove(options.directory / "segment-list");
  reopen_without_index();
  EXPECT_EQ(store->get_usage().orphaned_segment_count, 0);
  expect_report({});
}

TEST_F(DamageReportTest, HasASegmentWhoseSizeIsUnreadableUntilItReturns) {
  reopen_store();
  ASSERT_TRUE(put_chunk(make_chunk(4)));
  const fs::path moved_path = directory.get_path() / "moved";
  fs::rename(segment_path, moved_path);
  // Like a damaged inode, this link fails each call on its path.
  fs::create_symlink(segment_path, segment_path);
  expect_report({first.address, full.address, last.address}, 1);
  expect_exact_content({make_chunk(4)});
  reopen_without_index();
  expect_exact_content({make_chunk(4)});
  fs::rename(moved_path, segment_path);
  expect_report({});
}

TEST_F(DamageReportTest, HasASegmentThatCannotBeSyncedAtAStart) {
  options.sync_segment = [&](const File& file) -> Result<> {
    if (file.get_path() == segment_path) return make_system_error(EIO, "sync");
    return sync_file_data(file);
  };
  reopen_without_index();
  expect_report({}, 1);
  options.sync_segment = sync_file_data;
  reopen_store();
  expect_exact_content({first, full, last});
}

TEST_F(DamageReportTest, HasALostSegmentThatIsNewerThanARestoredIndex) {
  store.reset();
  loop.run_for(0s);
  const std::string old_index = read_file(index_path, kMiB).value();
  reopen_store();
  ASSERT_TRUE(put_chunk(make_chunk(4)));
  remove_later_segments();
  ASSERT_TRUE(write_file(index_path, old_index, Overwrite::kYes));
  reopen_store();
  expect_report({}, 1);
}

TEST_F(DamageReportTest, OmitsAListedSegmentWhoseRecordsAreLogged) {
  const fs::path list_path = options.directory / "segment-list";
  const std::string old_list = read_file(list_path, kMiB).value();
  fs::remove(segment_path);
  reopen_store();
  store.reset();
  // As after a crash or a full disk between the writes of the log and of the list.
  ASSERT_TRUE(write_file(list_path, old_list, Overwrite::kYes));
  reopen_store();
  expect_report({first.address, full.address, last.address});
}

TEST_F(DamageReportTest, HasTheChunksOfATruncatedTail) {
  fs::resize_file(segment_path, first.get_record_size());
  expect_report({full.address, last.address});
}

TEST_F(DamageReportTest, HasASegmentWithTooManyChunksUntilItReturns) {
  std::vector<NewChunk> chunks;
  for (uint64_t seed = 10; seed < 9000; ++seed) chunks.push_back(make_chunk(seed, 8));
  ASSERT_EQ(put_concurrently(chunks), std::vector<Result<>>(chunks.size()));
  fs::rename(segment_path, directory.get_path() / "moved");
  reopen_store();
  reopen_store();
  EXPECT_EQ(store->get_usage().unreadable_segment_count, 1);
  fs::rename(directory.get_path() / "moved", segment_path);
  expect_report({});
}

TEST_F(DamageReportTest, HasARecordThatTheStartFindsAsAHole) {
  store.reset();
  ASSERT_TRUE(platform::punch_hole(File::open(segment_path, FileAccess::kUpdate)->get_handle(), 0,
                                   first.get_record_size()));
  reopen_store();
  expect_report({first.address});
}

TEST_F(DamageReportTest, HasASegmentThatARebuildReadsAsZerosUntilItIsIntact) {
  const std::string bytes = read_file(segment_path, 2 * kMiB).value();
  for (const size_t offset : {size_t{0}, bytes.size() - last.get_record_size()}) {
    overwrite_bytes(segment_path, offset, std::string(bytes.size() - offset, 0));
    reopen_without_index();
    expect_report({}, 1);
    overwrite_bytes(segment_path, 0, bytes);
    expect_report({});
    expect_exact_content({first, full, last});
  }
}

TEST_F(DamageReportTest, OmitsRemovedChunks) {
  ASSERT_TRUE(remove_chunk(first));
  ASSERT_TRUE(remove_chunk(last));
  reopen_without_index();
  expect_report({});
  ASSERT_TRUE(remove_chunk(full));
  expect_report({});
}

TEST_F(DamageReportTest, OmitsATornWrite) {
  store.reset();
  fill_block(fs::file_size(segment_path), 0);
  fill_block(fs::file_size(segment_path), 'x');
  reopen_store();
  expect_report({});
}

TEST_F(DamageReportTest, OmitsTheTornFirstWriteOfASegment) {
  store.reset();
  ASSERT_TRUE(write_file(options.directory / "00000000000000aa.segment",
                         std::string(kBlockSize, 0) + std::string(kBlockSize, 'x'),
                         Overwrite::kNo));
  reopen_store();
  expect_report({});
}

TEST_F(DamageReportTest, OmitsTheTornFirstWriteOfAnEmptyStore) {
  store.reset();
  options.directory = directory.get_path() / "empty";
  reopen_store();
  expect_report({});
  store.reset();
  ASSERT_TRUE(write_file(options.directory / segment_path.filename(),
                         std::string(kBlockSize, 0) + std::string(kBlockSize, 'x'),
                         Overwrite::kNo));
  reopen_store();
  expect_report({});
}

TEST_F(DamageReportTest, HasAMissingSegmentAfterTheLogCouldNotBeOpened) {
  // A directory at the path of the log makes each open fail.
  const fs::path log_path = options.directory / "damaged-records";
  ASSERT_TRUE(fs::create_directory(log_path));
  fs::remove(segment_path);
  ASSERT_TRUE(loop.run_task(store->refresh_index()));
  ASSERT_EQ(loop.run_task(store->list_corrupt_chunks()).value().size(), 3);
  store.reset();
  fs::remove(log_path);
  reopen_store();
  expect_report({first.address, full.address, last.address});
  reopen_without_index();
  expect_report({first.address, full.address, last.address});
}

TEST_F(DamageReportTest, OmitsHolesThatACopyOrLargeBlocksHaveFilled) {
  ASSERT_TRUE(remove_chunk(first));
  overwrite_bytes(segment_path, 0, std::string(first.get_record_size(), 0));
  expect_report({});
  options.min_block_size = 32 * kBlockSize;
  reopen_without_index();
  expect_report({});
}

TEST_F(DamageReportTest, OmitsADestroyedHeaderWhoseChunkAPutHasReplaced) {
  fill_block(0, 'x');
  ASSERT_TRUE(put_chunk(first));
  expect_report({});
  reopen_without_index();
  expect_report({});
}

TEST_F(DamageReportTest, OmitsThePayloadAfterAZeroedHeaderOnceItIsReplaced) {
  for (uint64_t seed = 10; seed < 20; ++seed) ASSERT_TRUE(put_chunk(make_chunk(seed, kMiB)));
  fill_block(0, 0);
  ASSERT_FALSE(get_chunk(first));
  expect_report({first.address});
  ASSERT_TRUE(put_chunk(first));
  reopen_without_index();
  expect_report({});
}

TEST_F(DamageReportTest, IdentifiesRecordsByTheirPayloads) {
  overwrite_bytes(segment_path, kRecordHeaderSize - 7, "damaged");
  for (const char byte : {'x', '\0'}) {
    fill_block(first.get_record_size(), byte);
    reopen_without_index();
    expect_report({first.address, full.address});
  }
}

TEST_F(DamageReportTest, HasASegmentWithOver64DamagedHeadersAsUnreadable) {
  for (const size_t damaged_count : {64, 65}) {
    store.reset();
    fs::remove_all(options.directory);
    reopen_store();
    for (size_t seed = 0; seed < damaged_count; ++seed) ASSERT_TRUE(put_chunk(make_chunk(seed, 8)));
    store.reset();
    for (size_t index = 0; index < damaged_count; ++index)
      overwrite_bytes(list_segments().at(0), index * kBlockSize + 4, "checksum");
    reopen_without_index();
    ASSERT_TRUE(loop.run_task(store->refresh_index()));
    EXPECT_EQ(loop.run_task(store->list_corrupt_chunks()).value().size(), 64);
    EXPECT_EQ(store->get_usage().unreadable_segment_count, damaged_count - 64);
  }
}

TEST_F(DamageReportTest, HasACorruptLogEntryAndScansForItsRecord) {
  fill_block(first.get_record_size(), 0);
  ASSERT_FALSE(get_chunk(full));
  store.reset();
  size_t damaged_file_count = 0;
  for (const fs::path& path : fs::directory_iterator(options.directory)) {
    const size_t offset = read_file(path, 2 * kMiB)->find(full.address.get_view());
    if (path.has_extension() || offset == std::string::npos) continue;
    overwrite_bytes(path, offset, "damaged");
    ++damaged_file_count;
  }
  ASSERT_EQ(damaged_file_count, 1);
  reopen_store();
  expect_report({full.address}, 1);
}

TEST_F(DamageReportTest, OmitsAReadErrorOnlyBelowTheIndexedSize) {
  const PinnedDirectory pinned = PinnedDirectory::open(options.directory).value();
  const SegmentDirectory segments(pinned, sync_file_data);
  const DamageLog log(pinned);
  const auto [id, size] = *segments.list_segments()->begin();
  for (const uint64_t indexed_size : {size, size - kBlockSize}) {
    DamageAnalyzer analyzer(segments, log, id, {0, indexed_size, size});
    analyzer.add_rejected_block(size - kBlockSize, make_system_error(EIO, "read"));
    EXPECT_EQ(analyzer.has_unidentified_block(), indexed_size < size);
  }
}

TEST_F(DamageReportTest, CountsAChunkThatAReadUnlists) {
  ASSERT_TRUE(remove_chunk(last));
  fill_block(kBlockSize, 'x');
  ASSERT_FALSE(get_chunk(first));
  EXPECT_EQ(store->get_usage().unlisted_chunk_count, 1);
}

}  // namespace
}  // namespace larkspur::storage
