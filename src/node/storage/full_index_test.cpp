#include <sqlite3.h>

#include "common/core/scope_exit.hpp"
#include "node/storage/store_fixture.hpp"

namespace larkspur::storage {
namespace {

using FullIndexTest = StoreFixture;

ssize_t fail_with_no_space(int /*descriptor*/, const void* /*data*/, size_t /*size*/,
                           off_t /*offset*/) {
  errno = ENOSPC;
  return -1;
}

void set_index_disk_full(bool is_full) {
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  const auto replacement = reinterpret_cast<sqlite3_syscall_ptr>(&fail_with_no_space);
  ASSERT_EQ(vfs->xSetSystemCall(vfs, "pwrite64", is_full ? replacement : nullptr), SQLITE_OK);
}

// As when another program takes the space that each erasure frees.
TEST_F(FullIndexTest, ErasesLittleAndThenListsOnlyReadableChunks) {
  std::vector<NewChunk> chunks;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    ASSERT_TRUE(put_chunk(chunks.emplace_back(make_chunk(seed, kMiB))));
  }
  {
    set_index_disk_full(true);
    const ScopeExit restore([] { set_index_disk_full(false); });
    for (const NewChunk& chunk : chunks) {
      EXPECT_EQ(remove_chunk(chunk).error().code, ErrorCode::kDiskFull);
    }
  }
  loop.run_for(1min);
  EXPECT_EQ(list_chunks().size(), chunks.size() - 1);
  for (size_t index = 1; index < chunks.size(); ++index) expect_readable(chunks[index]);
}

TEST_F(FullIndexTest, NeverListsAnErasedChunk) {
  const std::vector chunks = {make_chunk(1), make_chunk(2)};
  ASSERT_EQ(put_concurrently(chunks), std::vector<Result<>>(2));
  {
    set_index_disk_full(true);
    const ScopeExit restore([] { set_index_disk_full(false); });
    EXPECT_FALSE(remove_chunk(chunks[0]));
    expect_exact_content({chunks[1]});
    ASSERT_NO_FATAL_FAILURE(reopen_store());
    expect_exact_content({chunks[1]});
    store.reset();
  }
  reopen_store();
  expect_exact_content({chunks[1]});
  ASSERT_TRUE(put_chunk(chunks[0]));
  expect_exact_content(chunks);
}

TEST_F(FullIndexTest, TakesNoChunkForDamagedThatAnIndexInMemoryHasRemoved) {
  const std::vector chunks = {make_chunk(1), make_chunk(2), make_chunk(3)};
  ASSERT_EQ(put_concurrently({chunks[0], chunks[1]}), std::vector<Result<>>(2));
  reopen_store();
  // The start must add the next segment to this index, for which the disk has no space.
  const std::string earlier_index = read_file(index_path, kMiB).value();
  ASSERT_TRUE(put_chunk(chunks[2]));
  store.reset();
  loop.run_for(0s);
  ASSERT_TRUE(write_file(index_path, earlier_index, Overwrite::kYes));
  {
    set_index_disk_full(true);
    const ScopeExit restore([] { set_index_disk_full(false); });
    ASSERT_NO_FATAL_FAILURE(reopen_store());
  }
  ASSERT_TRUE(remove_chunk(chunks[0]));
  reopen_store();
  expect_exact_content({chunks[1], chunks[2]});
  EXPECT_EQ(loop.run_task(store->list_corrupt_chunks()).value().size(), 0);
  EXPECT_EQ(store->get_usage().unreadable_segment_count, 0);
}

TEST_F(FullIndexTest, IsRebuiltInMemory) {
  ASSERT_TRUE(put_chunk(make_chunk(1)));
  {
    set_index_disk_full(true);
    const ScopeExit restore([] { set_index_disk_full(false); });
    ASSERT_NO_FATAL_FAILURE(reopen_without_index());
  }
  ASSERT_TRUE(put_chunk(make_chunk(2)));
  expect_exact_content({make_chunk(1), make_chunk(2)});
  reopen_store();
  expect_exact_content({make_chunk(1), make_chunk(2)});
}

}  // namespace
}  // namespace larkspur::storage
