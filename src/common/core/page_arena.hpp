#pragma once

#include <map>
#include <mutex>
#include <span>

#include "common/core/bytes.hpp"

namespace larkspur {

// A heap for bulk buffers, in transparent huge pages if the kernel has them. A buffer from malloc
// costs a page fault, a TLB entry and a segment of a direct disk transfer per 4 KiB; see
// journal/measurements/speed-local.md. Thread-safe.
class PageArena {
 public:
  static constexpr size_t kPageSize = 4 * kKiB;

  // Only reserves address space; if the kernel refuses that, the arena has no room. More than
  // `max_retained_size` free bytes above the highest buffer are returned to the kernel.
  PageArena(size_t capacity, size_t max_retained_size);
  PageArena(const PageArena&) = delete;
  PageArena& operator=(const PageArena&) = delete;
  ~PageArena();

  // Returns a page-aligned buffer at the lowest possible address, or null if there is no room.
  // `size` is positive.
  char* allocate_buffer(size_t size);
  // `size` is that of the allocation.
  void free_buffer(char* buffer, size_t size);
  // Returns all memory above the highest buffer to the kernel, if it exceeds `retained_size`.
  void release_free_memory(size_t retained_size = 0);
  // While the arena extends beyond `size`, its free ranges are returned to the kernel, so that
  // fragmentation takes no memory. Call it before the arena is that large.
  void set_resident_limit(size_t size);
  size_t estimate_resident_size();

 private:
  size_t get_extent() const;
  bool make_writable_until(char* end);
  void release_free_memory_over(size_t retained_size);

  std::span<char> mapping_;
  size_t max_retained_size_;
  std::mutex mutex_;
  size_t resident_limit_ = SIZE_MAX;
  size_t allocated_size_ = 0;
  // The sizes of the free ranges below `used_end_`, by address. No two are adjacent.
  std::map<char*, size_t> gaps_;
  char* used_end_;
  char* resident_end_;
  char* writable_end_;
};

// Returns the arena of this process's PayloadBuffers.
PageArena& get_payload_arena();

}  // namespace larkspur
