#pragma once

#include "archive/chunk_io.hpp"
#include "cache/disk_cache.hpp"

namespace larkspur::cache {

// A read-through cache in front of `inner`. No failure of the cache fails a fetch.
class CachingSource final : public ChunkSource {
 public:
  // With a null `disk`, it only forwards.
  CachingSource(EventLoop& loop, ChunkSource& inner, std::shared_ptr<DiskCache> disk)
      : loop_(loop), inner_(inner), disk_(std::move(disk)) {}

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override;
  Task<Result<Payload>> fetch_redundant_chunk(ChunkAddress address,
                                              const std::function<void()>& on_overdue) override;
  // Also caches the rebuilt chunk.
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override;
  FetchRank add_fetch_rank(const ChunkAddress& address, size_t rank) override {
    return inner_.add_fetch_rank(address, rank);
  }
  uint64_t get_read_ahead_bytes() const override { return inner_.get_read_ahead_bytes(); }

  // The bytes that `inner` has supplied, and those that the cache has.
  uint64_t get_fetched_bytes() const { return fetched_bytes_; }
  uint64_t get_hit_bytes() const { return hit_bytes_; }

 private:
  // The others wait here instead of in the thread pool, where a seek could not cancel them.
  static constexpr size_t kMaxReadCount = 4;

  Task<Result<Payload>> read_or_fetch_chunk(ChunkAddress address, std::function<void()> on_overdue);
  Task<std::optional<Payload>> read_chunk(ChunkAddress address);
  Task<> write_chunk(ChunkAddress address, Payload chunk);

  EventLoop& loop_;
  ChunkSource& inner_;
  std::shared_ptr<DiskCache> disk_;
  Semaphore read_slots_{loop_, kMaxReadCount};
  Semaphore write_slot_{loop_, 1};
  uint64_t fetched_bytes_ = 0;
  uint64_t hit_bytes_ = 0;
  bool has_warned_ = false;
};

}  // namespace larkspur::cache
