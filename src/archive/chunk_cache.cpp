#include "archive/chunk_cache.hpp"

#include <algorithm>

#include "core/scope_exit.hpp"

namespace larkspur {

Task<Result<Payload>> ChunkCache::read_chunk(ChunkReference reference) {
  if (const auto item = std::ranges::find(items_, reference, &Item::reference);
      item != items_.end()) {
    items_.splice(items_.begin(), items_, item);
    co_return item->chunk;
  }
  // The element stays in the map while it has a reader.
  Fetch& fetch = fetches_.try_emplace(reference, loop_).first->second;
  const ScopeExit release([&] {
    if (--fetch.reader_count == 0) fetches_.erase(reference);
  });
  if (++fetch.reader_count == 1) {
    fetch.task = forward_result(fetch_and_keep(reference), fetch.result);
    fetch.task.start();
  }
  co_return co_await fetch.result.wait_for_result();
}

void ChunkCache::prefetch_chunk(const ChunkReference& reference) {
  if (fetches_.contains(reference)) return;
  prefetches_.spawn(forward_result(read_chunk(reference), SharedResult<Payload>(loop_)));
}

Task<Result<Payload>> ChunkCache::fetch_and_keep(ChunkReference reference) {
  CO_ASSIGN_OR_RETURN(const Payload stored, co_await source_.fetch_chunk(reference.address));
  if (items_.size() == capacity_) items_.pop_back();
  co_return items_.emplace_front(reference, apply_variant(stored, reference.variant)).chunk;
}

}  // namespace larkspur
