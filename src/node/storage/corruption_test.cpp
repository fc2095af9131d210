#include <gtest/gtest.h>

#include <fstream>

#include "common/core/hash.hpp"
#include "common/sqlite/database.hpp"
#include "node/storage/store_fixture.hpp"

namespace larkspur::storage {
namespace {

// Starts with one segment of three records.
class CorruptionTest : public StoreFixture {
 protected:
  void SetUp() override {
    reopen_store();
    for (const NewChunk& chunk : {first, middle, last}) ASSERT_TRUE(put_chunk(chunk));
    segment_path = list_segments().at(0);
  }

  // The change passes the checksums, as one from before their introduction does.
  void execute_on_index(const std::string& sql) {
    store.reset();
    ASSERT_TRUE(sqlite::Database::open(index_path)
                    .value()
                    .execute_script(sql + "; UPDATE segments SET checksum = NULL"));
  }

  const NewChunk first = make_chunk(1);
  const NewChunk middle = make_chunk(2);
  const NewChunk last = make_chunk(3);
  const size_t record_size = first.get_record_size();
  std::filesystem::path segment_path;
};

struct Field {
  const char* name;
  size_t offset;
};

class DamagedFieldTest : public CorruptionTest, public testing::WithParamInterface<Field> {
 protected:
  void SetUp() override {
    CorruptionTest::SetUp();
    const size_t offset = record_size + GetParam().offset;
    const char damaged = static_cast<char>(read_file(segment_path, kMiB)->at(offset) ^ 0x10);
    overwrite_bytes(segment_path, offset, {&damaged, 1});
  }
};

INSTANTIATE_TEST_SUITE_P(Record, DamagedFieldTest,
                         testing::Values(Field{"Magic", 0}, Field{"Checksum", 4},
                                         Field{"Version", 21}, Field{"ProofSize", 22},
                                         Field{"PayloadSize", 24}, Field{"Address", 28},
                                         Field{"Proof", 60}, Field{"Payload", 9000}),
                         [](const auto& info) { return info.param.name; });

TEST_P(DamagedFieldTest, ReadRemovesOnlyTheDamagedChunk) {
  EXPECT_EQ(get_chunk(middle).error().code, ErrorCode::kCorruptData);
  EXPECT_EQ(get_chunk(middle).error().code, ErrorCode::kNotFound);
  expect_exact_content({first, last});
}

TEST_P(DamagedFieldTest, RebuildSkipsOnlyTheDamagedRecord) {
  reopen_without_index();
  expect_exact_content({first, last});
}

TEST_P(DamagedFieldTest, PutReplacesTheDamagedCopy) {
  ASSERT_TRUE(put_chunk(middle));
  expect_exact_content({first, middle, last});
  reopen_without_index();
  expect_exact_content({first, middle, last});
}

TEST_F(CorruptionTest, GetProofDetectsDamagedProof) {
  overwrite_bytes(segment_path, kRecordHeaderSize, "x");
  EXPECT_EQ(loop.run_task(store->get_proof(first.address)).error().code, ErrorCode::kCorruptData);
  expect_exact_content({middle, last});
}

TEST_F(CorruptionTest, FullChunksOfBothRecordVersionsShareABatchAndSurviveARebuild) {
  NewChunk aligned = make_chunk(4, kMaxChunkSize);
  PayloadBuffer buffer(kMaxChunkSize, kBlockSize);
  std::ranges::copy(aligned.chunk.payload.get_bytes(), buffer.get_span().begin());
  aligned.chunk.payload = std::move(buffer).to_payload();
  NewChunk unaligned = make_chunk(5, kMaxChunkSize);
  unaligned.chunk.payload =
      Payload::copy_from("x" + std::string(unaligned.chunk.payload.get_bytes()))
          .get_slice(1, kMaxChunkSize);
  const NewChunk small = make_chunk(6);
  ASSERT_EQ(put_concurrently({small, aligned, unaligned}), std::vector<Result<>>(3));
  const size_t payload_offset = 4 * record_size + kBlockSize;
  EXPECT_TRUE(read_file(segment_path, 3 * kMiB)->substr(payload_offset, kMaxChunkSize) ==
              aligned.chunk.payload.get_bytes());
  reopen_without_index();
  expect_exact_content({first, middle, last, small, aligned, unaligned});

  overwrite_bytes(segment_path, payload_offset + kMaxChunkSize - 7, "damaged");
  EXPECT_EQ(get_chunk(aligned).error().code, ErrorCode::kCorruptData);
  expect_exact_content({first, middle, last, small, unaligned});
}

TEST_F(CorruptionTest, TruncatedSegmentLosesOnlyItsTail) {
  std::filesystem::resize_file(segment_path, 2 * record_size + 5000);
  reopen_store();
  expect_exact_content({first, middle});
}

TEST_F(CorruptionTest, DeletedSegmentLeavesTheIndex) {
  std::filesystem::remove(segment_path);
  EXPECT_EQ(get_chunk(first).error().code, ErrorCode::kCorruptData);
  reopen_store();
  expect_exact_content({});
}

TEST_F(CorruptionTest, MisdirectedWriteIsNotARecord) {
  const std::string bytes = read_file(segment_path, kMiB).value();
  ASSERT_TRUE(remove_chunk(first));
  overwrite_bytes(segment_path, record_size, bytes.substr(0, record_size));
  reopen_without_index();
  expect_exact_content({last});
}

TEST_F(CorruptionTest, DamagedIndexIsRebuilt) {
  for (const size_t page_index : {0, 2}) {
    store.reset();
    overwrite_bytes(index_path, page_index * 4096, std::string(100, 'x'));
    reopen_store();
    expect_exact_content({first, middle, last});
  }
}

TEST_F(CorruptionTest, IndexDamagedWhileOpenIsAFailedDiskUntilItIsRebuilt) {
  // Enough rows that the page cache does not hold them all.
  std::vector<NewChunk> chunks;
  for (uint64_t seed = 10; seed < 25'000; ++seed) chunks.push_back(make_chunk(seed, 8));
  ASSERT_EQ(put_concurrently(chunks), std::vector<Result<>>(chunks.size()));
  reopen_store();
  overwrite_bytes(index_path, 0, std::string(std::filesystem::file_size(index_path), 'x'));
  EXPECT_EQ(loop.run_task(store->list_chunks({}, {}, chunks.size())).error().code,
            ErrorCode::kIoError);
  EXPECT_EQ(loop.run_task(store->probe_disk()).error().code, ErrorCode::kIoError);
  loop.run_for(15s);
  EXPECT_TRUE(loop.run_task(store->probe_disk()));
  EXPECT_EQ(list_chunks().size(), chunks.size() + 3);
  reopen_store();
  EXPECT_EQ(store->get_usage().chunk_count, chunks.size() + 3);

  // SQLite does not notice this damage.
  const ChunkAddress address = list_chunks().at(100).address;
  const std::string content = read_file(index_path, 64 * kMiB).value();
  for (size_t offset = 0;
       (offset = content.find(address.get_view(), offset + 1)) != std::string::npos;)
    overwrite_bytes(index_path, offset, "\xff");
  loop.run_for(2min);
  EXPECT_TRUE(loop.run_task(store->get_chunk(address)));
  EXPECT_EQ(store->get_usage().recovery_count, 1);
}

TEST_F(CorruptionTest, WrongIndexEntryDestroysNoOtherRecord) {
  execute_on_index(fmt::format("UPDATE chunks SET offset = 0 WHERE offset = {}", record_size));
  reopen_store();
  EXPECT_EQ(get_chunk(middle).error().code, ErrorCode::kCorruptData);
  expect_exact_content({first, last});
}

TEST_F(CorruptionTest, InterruptedRemovalIsCompleted) {
  execute_on_index(
      "INSERT INTO garbage SELECT address, segment_id, offset, proof_size, payload_size "
      "FROM chunks WHERE offset = 0; "
      "DELETE FROM chunks WHERE offset = 0");
  reopen_store();
  reopen_without_index();
  expect_exact_content({middle, last});
}

TEST_F(CorruptionTest, NewerIndexFormatIsRefused) {
  execute_on_index("PRAGMA user_version = 5; PRAGMA application_id = 5");
  EXPECT_EQ(SegmentStore::open(loop, options).error().code, ErrorCode::kUnsupportedVersion);
}

TEST_F(CorruptionTest, NewerRecordFormatIsRefused) {
  store.reset();
  std::filesystem::remove(index_path);
  const std::string fields = encode_big_endian(uint16_t{3}) + std::string(38, '\0');
  const Digest checksum = compute_sha256(
      {*decode_hex(segment_path.stem().string()), encode_big_endian(uint64_t{0}), fields});
  overwrite_bytes(segment_path, 0, "LKCH" + checksum.to_bytes().substr(0, 16) + fields);
  EXPECT_EQ(SegmentStore::open(loop, options).error().code, ErrorCode::kUnsupportedVersion);
}

TEST_F(CorruptionTest, NoFlippedBitOfTheIndexHidesAChunkOrPreventsAChange) {
  options.sync_segment = [](const File&) { return Result<>(); };
  store.reset();
  const std::string content = read_file(index_path, kMiB).value();
  const std::string segment = read_file(segment_path, kMiB).value();
  SeededRandom random(1);
  for (size_t offset = 0; offset < content.size() && !HasFailure(); ++offset) {
    const bool is_selected = offset == 18 || offset == 47 || (offset >= 60 && offset < 64);
    if (!is_selected && (content[offset] == 0 || random.generate_below(12) != 0)) continue;
    SCOPED_TRACE(offset);
    std::string damaged = content;
    damaged[offset] = static_cast<char>(damaged[offset] ^ 1 << random.generate_below(8));
    store.reset();
    std::ofstream(index_path) << damaged;
    overwrite_bytes(segment_path, 0, segment);
    ASSERT_NO_FATAL_FAILURE(reopen_store());
    expect_exact_content({first, middle, last});
    EXPECT_TRUE(remove_chunk(middle));
  }
}

TEST_F(CorruptionTest, ChangesDuringAVerificationAreNoCorruption) {
  std::vector<NewChunk> chunks;
  for (uint64_t seed = 10; seed < 9000; ++seed) chunks.push_back(make_chunk(seed, 8));
  ASSERT_EQ(put_concurrently(chunks), std::vector<Result<>>(chunks.size()));
  for (size_t index = 0; index < 20; ++index) {
    ASSERT_TRUE(remove_chunk(chunks[index]));
    ASSERT_TRUE(put_chunk(make_chunk(10'000 + index)));
    loop.run_for(5s);
  }
  EXPECT_EQ(store->get_usage().recovery_count, 0);
}

class OldIndexTest : public CorruptionTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Version, OldIndexTest, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(OldIndexTest, IsMigratedWithoutAScan) {
  downgrade_index(GetParam());
  // An interrupted migration leaves this file.
  ASSERT_TRUE(write_file(index_path.string() + ".new", "partial", Overwrite::kNo));
  options.sync_segment = [](const File& file) {
    EXPECT_NE(file.get_path().extension(), ".segment");
    return Result<>();
  };
  for (int start = 0; start < 2; ++start) {
    reopen_store();
    expect_exact_content({first, middle, last});
  }
  store.reset();
  EXPECT_EQ(sqlite::Database::open(index_path)->query_integer("PRAGMA page_size").value(),
            16 * kKiB);
}

TEST_F(CorruptionTest, RunningStoreFollowsASegmentThatIsLostAndRestoredInSteps) {
  const std::string content = read_file(segment_path, kMiB).value();
  std::filesystem::remove(segment_path);
  loop.run_for(11s);
  expect_exact_content({});
  EXPECT_EQ(store->get_usage().recovery_count, 1);
  const size_t part_size = record_size + 5000;
  ASSERT_TRUE(write_file(segment_path, content.substr(0, part_size), Overwrite::kNo));
  loop.run_for(11s);
  expect_exact_content({first});
  overwrite_bytes(segment_path, part_size, content.substr(part_size));
  loop.run_for(11s);
  expect_exact_content({first, middle, last});
}

TEST_F(CorruptionTest, AppendDoesNotConcealATruncation) {
  std::filesystem::resize_file(segment_path, record_size);
  ASSERT_TRUE(put_chunk(make_chunk(4)));
  loop.run_for(11s);
  expect_exact_content({first, make_chunk(4)});
}

TEST_F(CorruptionTest, ReadOfAnOverwrittenRecordUnlistsItsOverwrittenNeighbors) {
  overwrite_bytes(segment_path, 0, std::string(2 * record_size, 0));
  EXPECT_EQ(get_chunk(first).error().code, ErrorCode::kCorruptData);
  expect_exact_content({last});
  EXPECT_EQ(store->get_usage().recovery_count, 1);
}

}  // namespace
}  // namespace larkspur::storage
