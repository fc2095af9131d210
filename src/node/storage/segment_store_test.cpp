#include "node/storage/segment_store.hpp"

#include <gmock/gmock.h>

#include "node/storage/range_summaries.hpp"
#include "node/storage/store_fixture.hpp"
#include "wire/signed.pb.h"

namespace larkspur::storage {
namespace {

using Model = std::map<ChunkAddress, NewChunk>;

std::vector<ChunkEntry> list_model(const Model& model, AddressRange range,
                                   std::optional<ChunkAddress> after = {},
                                   size_t limit = std::numeric_limits<size_t>::max()) {
  std::vector<ChunkEntry> entries;
  for (const auto& [address, chunk] : model) {
    if (range.contains(address.get_prefix()) && address > after && entries.size() < limit) {
      entries.push_back({address, static_cast<uint32_t>(chunk.chunk.payload.get_size())});
    }
  }
  return entries;
}

RangeSummary summarize_model(const Model& model, AddressRange range) {
  RangeSummary summary;
  for (const auto& entry : list_model(model, range)) summary += RangeSummary::from_entry(entry);
  return summary;
}

class SegmentStoreTest : public StoreFixture {
 protected:
  NewChunk generate_chunk() {
    const uint64_t seed = random.generate_below(3000);
    return make_chunk(seed, 8 + seed * 3);
  }

  void put_random_chunks() {
    std::vector<NewChunk> chunks(1 + random.generate_below(30));
    for (NewChunk& chunk : chunks) {
      chunk = generate_chunk();
      model[chunk.address] = chunk;
    }
    ASSERT_EQ(put_concurrently(chunks), std::vector<Result<>>(chunks.size()));
  }

  void compare_with_model() {
    const NewChunk chunk = generate_chunk();
    if (model.contains(chunk.address)) {
      expect_readable(chunk);
      EXPECT_EQ(loop.run_task(store->get_proof(chunk.address)), chunk.chunk.proof);
    } else {
      EXPECT_EQ(get_chunk(chunk).error().code, ErrorCode::kNotFound);
    }
    for (const int prefix_length : {0, 1, 3, 8, 64}) {
      const auto range = AddressRange::from_prefix(chunk.address.get_prefix(), prefix_length);
      EXPECT_EQ(loop.run_task(store->summarize_ranges({range})),
                std::vector{summarize_model(model, range)});
      for (const auto after : {std::optional<ChunkAddress>(), {chunk.address}, {ChunkAddress{}}}) {
        EXPECT_EQ(loop.run_task(store->list_chunks(range, after, 7)),
                  list_model(model, range, after, 7));
      }
    }
    EXPECT_EQ(store->get_usage().chunk_count, model.size());
    EXPECT_EQ(store->get_usage().stored_bytes, summarize_model(model, {}).byte_count);
  }

  // Makes every sync return `sync_result`, and counts the calls.
  void intercept_syncs() {
    options.sync_segment = [this](const File&) {
      ++sync_count;
      return sync_result;
    };
    reopen_store();
    sync_count = 0;
  }

  SeededRandom random{1};
  Model model;
  Result<> sync_result;
  int sync_count = 0;
};

TEST_F(SegmentStoreTest, MatchesModelUnderRandomOperations) {
  options.segment_size = kMiB;
  intercept_syncs();
  for (int step = 1; step <= 200 && !HasFailure(); ++step) {
    put_random_chunks();
    const NewChunk removed = generate_chunk();
    ASSERT_TRUE(remove_chunk(removed));
    model.erase(removed.address);
    if (step % 30 == 0) reopen_store();
    if (step % 70 == 0) reopen_without_index();
    compare_with_model();
  }
  EXPECT_GT(model.size(), 4 * RangeSummaries::kMaxLeafSize);
}

TEST_F(SegmentStoreTest, StoresEmptyAndLargestChunksAndRefusesLargerOnes) {
  NewChunk largest = make_chunk(1, kMaxChunkSize);
  largest.chunk.proof.assign(kMaxProofSize, 'p');
  const std::vector chunks = {make_chunk(0, 0), largest, make_chunk(2, kMaxChunkSize)};
  ASSERT_EQ(put_concurrently(chunks), std::vector<Result<>>(3));
  EXPECT_EQ(put_chunk(make_chunk(3, kMaxChunkSize + 1)).error().code, ErrorCode::kInvalidArgument);
  reopen_without_index();
  expect_exact_content(chunks);
}

TEST_F(SegmentStoreTest, ConcurrentPutsShareOneSyncAndDuplicatesShareOneRecord) {
  intercept_syncs();
  const std::vector chunks = {make_chunk(1), make_chunk(2), make_chunk(1)};
  ASSERT_EQ(put_concurrently(chunks), std::vector<Result<>>(3));
  ASSERT_TRUE(put_chunk(chunks[1]));
  EXPECT_EQ(sync_count, 1);
  EXPECT_EQ(std::filesystem::file_size(list_segments().at(0)), 2 * chunks[0].get_record_size());
}

TEST_F(SegmentStoreTest, RemovalReturnsSpaceAndDeletesEmptySegment) {
  const std::vector chunks = {make_chunk(1, kMiB), make_chunk(2, kMiB)};
  ASSERT_EQ(put_concurrently(chunks), std::vector<Result<>>(2));
  ASSERT_TRUE(remove_chunk(chunks[0]));
  EXPECT_LT(get_allocated_size(), kMiB + 64 * kKiB);
  reopen_without_index();
  expect_exact_content({chunks[1]});
  ASSERT_TRUE(remove_chunk(chunks[1]));
  EXPECT_THAT(list_segments(), testing::IsEmpty());
}

TEST_F(SegmentStoreTest, RefusesPutsAboveCapacity) {
  options.capacity_bytes = 25'000;
  reopen_store();
  const auto results = put_concurrently({make_chunk(1), make_chunk(2), make_chunk(3)});
  EXPECT_EQ(results[2].error().code, ErrorCode::kDiskFull);
  EXPECT_TRUE(put_chunk(make_chunk(1)));
  ASSERT_TRUE(remove_chunk(make_chunk(1)));
  EXPECT_TRUE(put_chunk(make_chunk(3)));
  expect_exact_content({make_chunk(2), make_chunk(3)});
}

TEST_F(SegmentStoreTest, KeepsFreeSpaceReserve) {
  options.min_free_bytes = std::filesystem::space(options.directory).capacity;
  reopen_store();
  EXPECT_EQ(store->get_usage().capacity_bytes, 0);
  EXPECT_EQ(put_chunk(make_chunk(1)).error().code, ErrorCode::kDiskFull);
}

TEST_F(SegmentStoreTest, NeverAcknowledgesFailedSync) {
  intercept_syncs();
  ASSERT_TRUE(put_chunk(make_chunk(1)));
  for (const int error_number : {EIO, ENOSPC}) {
    sync_result = make_system_error(error_number, "sync");
    EXPECT_EQ(put_chunk(make_chunk(2)), sync_result);
    EXPECT_EQ(loop.run_task(store->probe_disk()), sync_result);
    expect_exact_content({make_chunk(1)});
  }
  sync_result = {};
  EXPECT_TRUE(loop.run_task(store->probe_disk()));
  ASSERT_TRUE(put_chunk(make_chunk(3)));
  EXPECT_EQ(list_segments().size(), 2);
  reopen_without_index();
  expect_exact_content({make_chunk(1), make_chunk(3)});
}

TEST_F(SegmentStoreTest, ReportsFailedErasureWithoutFailingLaterOperations) {
  intercept_syncs();
  ASSERT_EQ(put_concurrently({make_chunk(1), make_chunk(2)}), std::vector<Result<>>(2));
  sync_result = make_system_error(EIO, "sync");
  EXPECT_EQ(remove_chunk(make_chunk(1)), sync_result);
  sync_result = {};
  EXPECT_TRUE(remove_chunk(make_chunk(2)));
  expect_exact_content({});
}

TEST_F(SegmentStoreTest, NeverAcknowledgesWriteToDeletedSegment) {
  ASSERT_TRUE(put_chunk(make_chunk(1)));
  std::filesystem::remove(list_segments().at(0));
  EXPECT_EQ(put_chunk(make_chunk(2)).error().code, ErrorCode::kIoError);
}

TEST_F(SegmentStoreTest, NeverAcknowledgesWriteToSegmentThatACopyHasReplaced) {
  ASSERT_TRUE(put_chunk(make_chunk(1)));
  const std::filesystem::path path = list_segments().at(0);
  std::filesystem::rename(path, directory.get_path() / "backup");
  std::filesystem::copy(directory.get_path() / "backup", path);
  EXPECT_FALSE(put_chunk(make_chunk(2)));
  ASSERT_TRUE(put_chunk(make_chunk(3)));
  expect_exact_content({make_chunk(1), make_chunk(3)});
}

TEST_F(SegmentStoreTest, DropsPutThatIsCancelledWhileQueued) {
  const NewChunk cancelled = make_chunk(1);
  store->put_chunk(cancelled.address, cancelled.chunk).start();
  ASSERT_TRUE(put_chunk(make_chunk(2)));
  expect_exact_content({make_chunk(2)});
}

TEST_F(SegmentStoreTest, ListsRecentPaymentsAlsoAfterIndexIsRebuilt) {
  for (int64_t unix_time_s = 1; unix_time_s <= 10; ++unix_time_s) {
    wire::PaymentProof body;
    body.set_unix_time_s(unix_time_s);
    wire::Signed proof;
    proof.set_body(body.SerializeAsString());
    NewChunk chunk = make_chunk(unix_time_s);
    chunk.chunk.proof = proof.SerializeAsString();
    ASSERT_TRUE(put_chunk(chunk));
  }
  // A chunk without a known payment time is always listed.
  ASSERT_TRUE(put_chunk(make_chunk(0)));
  EXPECT_EQ(loop.run_task(store->list_paid_since(8, {}, {}, 100)).value().size(), 4);
  reopen_without_index();
  EXPECT_EQ(loop.run_task(store->list_paid_since(8, {}, {}, 100)).value().size(), 4);
}

}  // namespace
}  // namespace larkspur::storage
