#include "client/s3/manifest_cache.hpp"

namespace larkspur::s3 {
namespace {

constexpr uint64_t kCapacity = 96 * kMiB;

}  // namespace

Task<Result<Payload>> ManifestCache::read_through(ChunkAddress address,
                                                  Task<Result<Payload>> fetch) {
  if (const auto position = positions_.find(address); position != positions_.end()) {
    items_.splice(items_.begin(), items_, position->second);
    co_return items_.front().second;
  }
  CO_ASSIGN_OR_RETURN(const Payload chunk, co_await fetch);
  add_chunk(address, chunk);
  co_return chunk;
}

void ManifestCache::record_saved_chunk(const ChunkReference& reference, const Payload& chunk,
                                       bool is_manifest) {
  if (is_manifest) add_chunk(reference.address, apply_variant(chunk, reference.variant));
}

void ManifestCache::add_chunk(const ChunkAddress& address, const Payload& chunk) {
  if (positions_.contains(address)) return;
  // The original may hold a permit of the transport's buffer pool.
  items_.emplace_front(address, Payload::copy_from(chunk.get_bytes()));
  positions_[address] = items_.begin();
  for (size_ += chunk.get_size(); size_ > kCapacity; items_.pop_back()) {
    size_ -= items_.back().second.get_size();
    positions_.erase(items_.back().first);
  }
}

}  // namespace larkspur::s3
