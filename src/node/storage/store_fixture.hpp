#pragma once

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <limits>
#include <map>

#include "common/core/async.hpp"
#include "common/core/random.hpp"
#include "common/sqlite/database.hpp"
#include "node/storage/segment_store.hpp"
#include "testing/support/temporary_directory.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur::storage {

// Returns the same chunk for the same arguments.
inline NewChunk make_chunk(uint64_t seed, size_t size = 10'000) {
  const std::string bytes = SeededRandom(seed).generate_bytes(size);
  return {compute_chunk_address(bytes), {Payload::copy_from(bytes), fmt::format("proof {}", seed)}};
}

// The base of the SegmentStore tests.
class StoreFixture : public testing::Test {
 protected:
  void SetUp() override { reopen_store(); }

  void reopen_store() {
    store.reset();
    loop.run_for(0s);
    auto opened = SegmentStore::open(loop, options);
    ASSERT_TRUE(opened) << opened.error().message;
    store = std::move(*opened);
  }

  void reopen_without_index() {
    store.reset();
    std::filesystem::remove(index_path);
    reopen_store();
  }

  // Closes the store, and gives its index the format `version`.
  void downgrade_index(int version) {
    store.reset();
    std::string script = fmt::format(
        "DROP TABLE range_summaries; DROP TABLE segment_summaries; DROP TABLE index_state;"
        "PRAGMA user_version = {}; PRAGMA application_id = {};",
        version, version == 3 ? 3 : 0);
    if (version < 3) script += "ALTER TABLE segments DROP COLUMN checksum;";
    if (version < 2) script += "ALTER TABLE chunks DROP COLUMN payment_unix_time_s;";
    script +=
        "PRAGMA journal_mode = DELETE; PRAGMA page_size = 4096; VACUUM; PRAGMA journal_mode = WAL";
    ASSERT_TRUE(sqlite::Database::open(index_path).value().execute_script(script));
  }

  Result<> put_chunk(const NewChunk& chunk) {
    return loop.run_task(store->put_chunk(chunk.address, chunk.chunk));
  }

  std::vector<Result<>> put_concurrently(const std::vector<NewChunk>& chunks) {
    std::vector<Task<Result<>>> puts;
    puts.reserve(chunks.size());
    for (const NewChunk& chunk : chunks)
      puts.push_back(store->put_chunk(chunk.address, chunk.chunk));
    return loop.run_task(gather(loop, std::move(puts)));
  }

  Result<StoredChunk> get_chunk(const NewChunk& chunk) {
    return loop.run_task(store->get_chunk(chunk.address));
  }

  Result<> remove_chunk(const NewChunk& chunk) {
    return loop.run_task(store->remove_chunk(chunk.address));
  }

  std::vector<ChunkEntry> list_chunks() {
    return loop.run_task(store->list_chunks({}, {}, std::numeric_limits<size_t>::max())).value();
  }

  void expect_readable(const NewChunk& expected) {
    const auto chunk = get_chunk(expected);
    ASSERT_TRUE(chunk) << chunk.error().message;
    EXPECT_TRUE(chunk->payload.get_bytes() == expected.chunk.payload.get_bytes());
    EXPECT_EQ(chunk->proof, expected.chunk.proof);
    EXPECT_EQ(loop.run_task(store->get_proof(expected.address)), expected.chunk.proof);
  }

  void expect_exact_content(const std::vector<NewChunk>& chunks) {
    uint64_t byte_count = 0;
    for (const NewChunk& chunk : chunks) {
      expect_readable(chunk);
      byte_count += chunk.chunk.payload.get_size();
    }
    EXPECT_EQ(list_chunks().size(), chunks.size());
    EXPECT_EQ(store->get_usage().chunk_count, chunks.size());
    EXPECT_EQ(store->get_usage().stored_bytes, byte_count);
  }

  std::vector<std::filesystem::path> list_segments() const {
    std::vector<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::directory_iterator(options.directory)) {
      if (entry.path().extension() == ".segment") paths.push_back(entry.path());
    }
    return paths;
  }

  uint64_t get_allocated_size() const {
    uint64_t size = 0;
    for (const auto& path : list_segments()) {
      struct stat status{};
      EXPECT_EQ(stat(path.c_str(), &status), 0);
      size += status.st_blocks * 512;
    }
    return size;
  }

  static void overwrite_bytes(const std::filesystem::path& path, uint64_t offset,
                              std::string_view bytes) {
    ASSERT_TRUE(File::open(path, FileAccess::kUpdate).value().write_at(offset, bytes));
  }

  TemporaryDirectory directory;
  SegmentStoreOptions options{.directory = directory.get_path() / "chunks", .capacity_bytes = kGiB};
  std::filesystem::path index_path = options.directory / "index.sqlite";
  VirtualLoop loop;
  std::unique_ptr<SegmentStore> store;
};

}  // namespace larkspur::storage
