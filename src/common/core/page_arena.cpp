#include "common/core/page_arena.hpp"

#include <algorithm>

#include "common/platform/memory.hpp"

namespace larkspur {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
// Twice the memory limit of a client at 10 Gbit/s. It is only address space.
constexpr size_t kPayloadArenaCapacity = size_t{16} * kGiB;
constexpr size_t kMaxRetainedPayloadSize = 128 * kMiB;

size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

char* align_to_huge_page(char* address) {
  const auto value = reinterpret_cast<uintptr_t>(address);
  return address + (round_up(value, kHugePageSize) - value);
}

}  // namespace

// The mapping has room to align both ends of the arena.
PageArena::PageArena(size_t capacity, size_t max_retained_size)
    : mapping_(platform::reserve_address_space(round_up(capacity, kHugePageSize) + kHugePageSize)),
      max_retained_size_(max_retained_size),
      used_end_(align_to_huge_page(mapping_.data())),
      resident_end_(used_end_),
      writable_end_(used_end_) {}

PageArena::~PageArena() { platform::free_address_space(mapping_); }

char* PageArena::allocate_buffer(size_t size) {
  size = round_up(size, kPageSize);
  const std::scoped_lock lock(mutex_);
  const auto gap = std::ranges::find_if(gaps_, [&](const auto& g) { return g.second >= size; });
  if (gap != gaps_.end()) {
    const auto [start, gap_size] = *gap;
    gaps_.erase(gap);
    if (gap_size > size) gaps_.emplace(start + size, gap_size - size);
    allocated_size_ += size;
    return start;
  }
  const size_t used_size = used_end_ - align_to_huge_page(mapping_.data());
  if (used_size + size + kHugePageSize > mapping_.size()) return nullptr;
  if (!make_writable_until(align_to_huge_page(used_end_ + size))) return nullptr;
  used_end_ += size;
  allocated_size_ += size;
  const size_t previous_extent = get_extent();
  resident_end_ = std::max(resident_end_, align_to_huge_page(used_end_));
  if (previous_extent <= resident_limit_ && get_extent() > resident_limit_) {
    for (const auto& [start, gap_size] : gaps_) platform::discard_pages({start, gap_size});
  }
  return used_end_ - size;
}

size_t PageArena::get_extent() const { return resident_end_ - align_to_huge_page(mapping_.data()); }

void PageArena::set_resident_limit(size_t size) {
  const std::scoped_lock lock(mutex_);
  resident_limit_ = size;
}

size_t PageArena::estimate_resident_size() {
  const std::scoped_lock lock(mutex_);
  return get_extent() > resident_limit_ ? allocated_size_ : get_extent();
}

bool PageArena::make_writable_until(char* end) {
  if (end <= writable_end_) return true;
  if (!platform::commit_pages({writable_end_, end})) return false;
  writable_end_ = end;
  return true;
}

void PageArena::free_buffer(char* buffer, size_t size) {
  char* start = buffer;
  char* end = buffer + round_up(size, kPageSize);
  const std::scoped_lock lock(mutex_);
  allocated_size_ -= end - start;
  const bool is_over_limit = get_extent() > resident_limit_;
  if (is_over_limit) platform::discard_pages({start, end});
  if (const auto next = gaps_.extract(end)) end += next.mapped();
  if (const auto next = gaps_.lower_bound(start); next != gaps_.begin()) {
    const auto [previous_start, previous_size] = *std::prev(next);
    if (previous_start + previous_size == start) start = previous_start;
  }
  if (end < used_end_) {
    gaps_[start] = end - start;
    return;
  }
  gaps_.erase(start);
  used_end_ = start;
  release_free_memory_over(is_over_limit ? 0 : max_retained_size_);
}

void PageArena::release_free_memory(size_t retained_size) {
  const std::scoped_lock lock(mutex_);
  release_free_memory_over(retained_size);
}

void PageArena::release_free_memory_over(size_t retained_size) {
  char* const free_start = align_to_huge_page(used_end_);
  const size_t free_size = resident_end_ - free_start;
  if (free_size <= retained_size) return;
  platform::discard_pages({free_start, free_size});
  resident_end_ = free_start;
}

PageArena& get_payload_arena() {
  // Never destroyed, because a payload may outlive any static object.
  static auto* const kArena = new PageArena(kPayloadArenaCapacity, kMaxRetainedPayloadSize);
  return *kArena;
}

}  // namespace larkspur
