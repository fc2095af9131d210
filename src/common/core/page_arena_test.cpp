#include "common/core/page_arena.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>
#include <vector>

namespace larkspur {
namespace {

bool is_resident(char* page) {
  unsigned char status = 0;
  EXPECT_EQ(mincore(page, 1, &status), 0);
  return (status & 1) != 0;
}

TEST(PageArenaTest, RandomBuffersAreAlignedAndDisjointAndTheirSpaceIsReused) {
  constexpr size_t kCapacity = 4 * kMiB;
  PageArena arena(kCapacity, 0);
  std::mt19937 generator(1);
  std::vector<std::pair<std::span<char>, char>> buffers;
  const auto free_random_buffer = [&] {
    std::swap(buffers[generator() % buffers.size()], buffers.back());
    const auto [buffer, content] = buffers.back();
    EXPECT_EQ(std::ranges::count(buffer, content), std::ssize(buffer));
    arena.free_buffer(buffer.data(), buffer.size());
    buffers.pop_back();
  };
  for (int step = 0; step < 2000; ++step) {
    const size_t size = 1 + generator() % (100 * kKiB);
    if (char* data = arena.allocate_buffer(size)) {
      EXPECT_EQ(reinterpret_cast<uintptr_t>(data) % PageArena::kPageSize, 0);
      buffers.emplace_back(std::span(data, size), static_cast<char>(step));
      std::ranges::fill(buffers.back().first, buffers.back().second);
    }
    while (!buffers.empty() && generator() % 5 < 2) free_random_buffer();
  }
  while (!buffers.empty()) free_random_buffer();

  EXPECT_NE(arena.allocate_buffer(kCapacity), nullptr);
  EXPECT_EQ(arena.allocate_buffer(1), nullptr);
}

TEST(PageArenaTest, HasNoRoomWithoutAddressSpace) {
  PageArena arena(size_t{1} << 60, 0);
  EXPECT_EQ(arena.allocate_buffer(1), nullptr);
  arena.release_free_memory();
}

TEST(PageArenaTest, KeepsNoGapResidentBeyondItsLimit) {
  PageArena arena(16 * kMiB, 16 * kMiB);
  arena.set_resident_limit(4 * kMiB);
  std::array<char*, 4> buffers{};
  for (char*& buffer : buffers) {
    buffer = arena.allocate_buffer(kMiB);
    std::fill_n(buffer, kMiB, 'x');
  }
  arena.free_buffer(buffers[0], kMiB);
  EXPECT_TRUE(is_resident(buffers[0]));
  arena.allocate_buffer(2 * kMiB);
  EXPECT_FALSE(is_resident(buffers[0]));
  arena.free_buffer(buffers[2], kMiB);
  EXPECT_FALSE(is_resident(buffers[2]));
  EXPECT_EQ(arena.estimate_resident_size(), 4 * kMiB);
  for (char* kept : {buffers[1], buffers[3]}) EXPECT_EQ(std::count(kept, kept + kMiB, 'x'), kMiB);
}

TEST(PageArenaTest, ReleasesOnlyFreeMemory) {
  PageArena arena(16 * kMiB, 4 * kMiB);
  const auto allocate_and_touch = [&](size_t size) {
    char* buffer = arena.allocate_buffer(size);
    std::fill_n(buffer, size, 'x');
    return buffer;
  };
  char* kept = allocate_and_touch(2 * kMiB);
  char* freed = allocate_and_touch(4 * kMiB);
  arena.free_buffer(freed, 4 * kMiB);
  EXPECT_EQ(*freed, 'x');
  arena.release_free_memory();
  EXPECT_FALSE(is_resident(freed));

  arena.free_buffer(allocate_and_touch(6 * kMiB), 6 * kMiB);
  EXPECT_FALSE(is_resident(freed));
  EXPECT_EQ(std::count(kept, kept + 2 * kMiB, 'x'), 2 * kMiB);
}

}  // namespace
}  // namespace larkspur
