#pragma once

#include "client/archive/chunk_io.hpp"
#include "client/cache/call_queue.hpp"
#include "client/cache/disk_cache.hpp"

namespace larkspur::cache {

// A read-through cache in front of `inner`. No failure of the cache fails a fetch, and one
// that hangs delays a successful one by at most twice CallQueue::kStallTimeout.
class CachingSource final : public ChunkSource {
 public:
  // With a null `disk`, it only forwards. It starts to evict what exceeds the capacity.
  CachingSource(EventLoop& loop, ChunkSource& inner, std::shared_ptr<DiskCache> disk);

  // Writes to `disk` from now on. The earlier cache is still read, since it may have pins.
  void replace_disk(std::shared_ptr<DiskCache> disk);
  void add_read_only_disk(std::shared_ptr<DiskCache> disk) {
    read_disks_.push_back(std::move(disk));
  }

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
  static constexpr size_t kMaxReadCount = 4;
  // How long a stalled read is awaited after the fetch has failed. A drive spins up within it.
  static constexpr Duration kLastReadTimeout = 30s;

  Task<Result<Payload>> read_or_fetch_chunk(ChunkAddress address, std::function<void()> on_overdue);
  Task<Result<Payload>> try_read_or_fetch(ChunkAddress address, std::function<void()> on_overdue);
  Task<std::optional<Payload>> read_chunk(ChunkAddress address);
  Task<Result<Payload>> fetch_and_write_chunk(ChunkAddress address,
                                              std::function<void()> on_overdue);
  Task<> write_chunk(ChunkAddress address, Payload chunk);
  Task<Result<>> wait_for_stall(CallQueue& queue);
  Task<> evict_excess();

  EventLoop& loop_;
  ChunkSource& inner_;
  std::shared_ptr<DiskCache> disk_;
  std::vector<std::shared_ptr<DiskCache>> read_disks_;  // `disk_`, and then the earlier ones.
  CallQueue reads_{loop_, kMaxReadCount};
  CallQueue writes_{loop_, 1};
  uint64_t fetched_bytes_ = 0;
  uint64_t hit_bytes_ = 0;
  bool has_warned_ = false;
  Task<> eviction_;
};

}  // namespace larkspur::cache
