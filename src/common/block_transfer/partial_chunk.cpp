#include "common/block_transfer/partial_chunk.hpp"

#include <algorithm>

namespace larkspur::block_transfer {

Payload slice_payload(const Payload& payload, size_t offset, size_t size) {
  size = std::min(size, payload.get_size() - std::min(offset, payload.get_size()));
  Payload slice = payload.get_slice(std::min(offset, payload.get_bytes().size()), size);
  if (slice.get_size() == size) return slice;
  return Payload::make_size_only(slice.get_bytes(), size)
      .attach_resource(std::make_shared<Payload>(payload));
}

Payload join_payloads(const std::vector<Payload>& parts) {
  if (parts.size() == 1) return parts.front();
  size_t size = 0;
  size_t byte_count = 0;
  for (const Payload& part : parts) {
    size += part.get_size();
    byte_count += part.get_bytes().size();
  }
  PayloadBuffer buffer(byte_count);
  auto output = buffer.get_span().begin();
  for (const Payload& part : parts) output = std::ranges::copy(part.get_bytes(), output).out;
  Payload joined = std::move(buffer).to_payload();
  return size == byte_count ? joined : Payload::make_size_only(joined.get_bytes(), size);
}

PartialChunk::PartialChunk(EventLoop& loop, const Payload& verified_payload)
    : size_(verified_payload.get_size()), verified_payload_(verified_payload), changed_(loop) {}

bool PartialChunk::has_all_blocks() const {
  return std::ranges::count(blocks_, 0, &Payload::get_size) == 0;
}

Payload PartialChunk::get_block(size_t index) const {
  return verified_payload_ ? slice_payload(*verified_payload_, index * kBlockSize, kBlockSize)
                           : blocks_[index];
}

Payload PartialChunk::join_blocks() {
  Payload joined = join_payloads(blocks_);
  for (size_t index = 0; index < blocks_.size(); ++index) {
    blocks_[index] = slice_payload(joined, index * kBlockSize, kBlockSize);
  }
  return joined;
}

void PartialChunk::add_block(size_t index, Payload block) {
  if (!has_block(index)) blocks_[index] = std::move(block);
  changed_.notify_all();
}

void PartialChunk::set_verified_payload(Payload payload) {
  verified_payload_ = std::move(payload);
  blocks_.clear();
  changed_.notify_all();
}

void PartialChunk::abort_if_unverified() {
  is_aborted_ = !verified_payload_;
  changed_.notify_all();
}

}  // namespace larkspur::block_transfer
