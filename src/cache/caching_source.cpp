#include "cache/caching_source.hpp"

#include <spdlog/spdlog.h>

#include "core/async.hpp"

namespace larkspur::cache {

Task<Result<Payload>> CachingSource::fetch_chunk(ChunkAddress address) {
  return read_or_fetch_chunk(address, [] {});
}

Task<Result<Payload>> CachingSource::fetch_redundant_chunk(
    ChunkAddress address, const std::function<void()>& on_overdue) {
  return read_or_fetch_chunk(address, on_overdue);
}

Task<Result<>> CachingSource::restore_chunk(ChunkAddress address, Payload chunk) {
  co_await write_chunk(address, chunk);
  co_return co_await inner_.restore_chunk(address, std::move(chunk));
}

Task<Result<Payload>> CachingSource::read_or_fetch_chunk(ChunkAddress address,
                                                         std::function<void()> on_overdue) {
  if (const std::optional<Payload> cached = co_await read_chunk(address)) {
    hit_bytes_ += cached->get_size();
    co_return *cached;
  }
  CO_ASSIGN_OR_RETURN(Payload chunk, co_await inner_.fetch_redundant_chunk(address, on_overdue));
  fetched_bytes_ += chunk.get_size();
  co_await write_chunk(address, chunk);
  co_return chunk;
}

Task<std::optional<Payload>> CachingSource::read_chunk(ChunkAddress address) {
  if (!disk_) co_return std::nullopt;
  const Semaphore::Permit slot = co_await read_slots_.acquire();
  co_return co_await run_offloaded(loop_, WorkKind::kBlockingIo,
                                   std::bind_front(&DiskCache::read_chunk, disk_, address));
}

Task<> CachingSource::write_chunk(ChunkAddress address, Payload chunk) {
  if (!disk_) co_return;
  const Semaphore::Permit slot = co_await write_slot_.acquire();
  const Result<> written =
      co_await run_offloaded(loop_, WorkKind::kBlockingIo,
                             std::bind_front(&DiskCache::write_chunk, disk_, address, chunk));
  if (!written && !std::exchange(has_warned_, true))
    spdlog::warn("reading continues, but chunks are not cached: {}", written.error().message);
}

}  // namespace larkspur::cache
