#include "core/payload.hpp"

#include <algorithm>

namespace larkspur {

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

// An aligned operator new needs more room than the equal buffer freed before it, which fragments
// the heap.
PayloadBuffer::PayloadBuffer(size_t size, size_t alignment) : size_(size) {
  size_t capacity = size + alignment - 1;
  std::shared_ptr<char[]> allocation(new char[capacity]);
  void* start = allocation.get();
  data_ = {std::move(allocation), static_cast<char*>(std::align(alignment, size, start, capacity))};
}

Payload PayloadBuffer::to_payload() && {
  const std::string_view bytes(data_.get(), size_);
  return {std::move(data_), bytes};
}

}  // namespace larkspur
