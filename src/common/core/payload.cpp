#include "common/core/payload.hpp"

#include <algorithm>

#include "common/core/page_arena.hpp"

namespace larkspur {
namespace {

// Rounding a smaller buffer up to whole pages would waste much of it.
constexpr size_t kMinArenaBufferSize = 16 * kKiB;
// AddressSanitizer detects an overflow or a use after free only in buffers from the heap.
constexpr bool kUsesArena = !__has_feature(address_sanitizer);

// An aligned operator new needs more room than the equal buffer freed before it, which fragments
// the heap.
std::shared_ptr<char[]> allocate_on_heap(size_t size, size_t alignment) {
  size_t capacity = size + alignment - 1;
  std::shared_ptr<char[]> allocation(new char[capacity]);
  void* start = allocation.get();
  return {std::move(allocation), static_cast<char*>(std::align(alignment, size, start, capacity))};
}

std::shared_ptr<char[]> allocate_buffer(size_t size, size_t alignment) {
  const bool is_bulk = size >= kMinArenaBufferSize && alignment <= PageArena::kPageSize;
  char* buffer = kUsesArena && is_bulk ? get_payload_arena().allocate_buffer(size) : nullptr;
  if (buffer == nullptr) return allocate_on_heap(size, alignment);
  return {buffer, [size](char* data) { get_payload_arena().free_buffer(data, size); }};
}

}  // namespace

Payload Payload::copy_from(std::string_view bytes) {
  PayloadBuffer buffer(bytes.size());
  std::ranges::copy(bytes, buffer.get_span().begin());
  return std::move(buffer).to_payload();
}

Payload Payload::make_size_only(std::string_view bytes, size_t size) {
  Payload payload = copy_from(bytes);
  payload.size_ = size;
  return payload;
}

Payload Payload::attach_resource(std::shared_ptr<const void> resource) const {
  using Owners = std::pair<std::shared_ptr<const void>, std::shared_ptr<const void>>;
  Payload payload = *this;
  payload.owner_ = std::make_shared<Owners>(std::move(resource), owner_);
  return payload;
}

PayloadBuffer::PayloadBuffer(size_t size, size_t alignment)
    : data_(allocate_buffer(size, alignment)), size_(size) {}

Payload PayloadBuffer::to_payload() && {
  const std::string_view bytes(data_.get(), size_);
  return {std::move(data_), bytes};
}

}  // namespace larkspur
