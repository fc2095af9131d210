#include "client/cache/caching_source.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"

namespace larkspur::cache {

CachingSource::CachingSource(EventLoop& loop, ChunkSource& inner, std::shared_ptr<DiskCache> disk)
    : loop_(loop), inner_(inner) {
  if (disk) replace_disk(std::move(disk));
}

void CachingSource::replace_disk(std::shared_ptr<DiskCache> disk) {
  disk_ = std::move(disk);
  std::erase_if(read_disks_, [&](const auto& other) {
    return other->get_settings().directory == disk_->get_settings().directory;
  });
  read_disks_.insert(read_disks_.begin(), disk_);
  eviction_ = evict_excess();
  eviction_.start();
}

Task<> CachingSource::evict_excess() {
  // The next write reports a failure.
  std::ignore = co_await writes_.run_call(std::bind_front(&DiskCache::evict_excess, disk_));
}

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
  while (true) {
    const std::shared_ptr<DiskCache> disk = disk_;
    Result<Payload> chunk = co_await try_read_or_fetch(address, on_overdue);
    // A cache that was adopted meanwhile may have the chunk.
    if (chunk || disk_ == disk) co_return chunk;
  }
}

Task<Result<Payload>> CachingSource::try_read_or_fetch(ChunkAddress address,
                                                       std::function<void()> on_overdue) {
  if (read_disks_.empty()) co_return co_await fetch_and_write_chunk(address, std::move(on_overdue));
  Condition changed(loop_);
  std::optional<std::optional<Payload>> cached;
  Task<> read = store_result(read_chunk(address), cached, changed);
  read.start();
  std::optional<Result<>> stall;
  Task<> watch = store_result(wait_for_stall(reads_), stall, changed);
  watch.start();
  while (!cached && !stall) co_await changed.wait();
  if (cached && *cached) co_return **cached;

  // A stalled read continues, because a drive that spins up may have what no node supplies.
  std::optional<Result<Payload>> fetched;
  Task<> fetch =
      store_result(fetch_and_write_chunk(address, std::move(on_overdue)), fetched, changed);
  fetch.start();
  while (!fetched && !(cached && *cached)) co_await changed.wait();
  if (!cached && !*fetched)
    co_await wait_until(loop_, changed, kLastReadTimeout, [&] { return cached.has_value(); });
  if (cached && *cached) co_return **cached;
  co_return *fetched;
}

Task<std::optional<Payload>> CachingSource::read_chunk(ChunkAddress address) {
  std::optional<Payload> chunk;
  for (size_t index = 0; !chunk && index < read_disks_.size(); ++index) {
    chunk = co_await reads_.run_call(
        std::bind_front(&DiskCache::read_chunk, read_disks_[index], address));
  }
  if (chunk) hit_bytes_ += chunk->get_size();
  co_return chunk;
}

Task<Result<Payload>> CachingSource::fetch_and_write_chunk(ChunkAddress address,
                                                           std::function<void()> on_overdue) {
  CO_ASSIGN_OR_RETURN(Payload chunk, co_await inner_.fetch_redundant_chunk(address, on_overdue));
  fetched_bytes_ += chunk.get_size();
  co_await write_chunk(address, chunk);
  co_return chunk;
}

Task<> CachingSource::write_chunk(ChunkAddress address, Payload chunk) {
  if (!disk_) co_return;
  const Result<> written = co_await race(
      loop_, writes_.run_call(std::bind_front(&DiskCache::write_chunk, disk_, address, chunk)),
      wait_for_stall(writes_));
  if (!written && !std::exchange(has_warned_, true))
    spdlog::warn("reading continues, but chunks are not cached: {}", written.error().message);
}

Task<Result<>> CachingSource::wait_for_stall(CallQueue& queue) {
  co_await queue.wait_for_stall();
  co_return make_error(ErrorCode::kTimeout, "'{}' does not answer",
                       read_disks_.front()->get_settings().directory.string());
}

}  // namespace larkspur::cache
