#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <span>

#include "client/cache/chunk_directory.hpp"

namespace larkspur::cache {

struct CacheSettings {
  std::filesystem::path directory;
  uint64_t capacity_bytes = 0;

  bool operator==(const CacheSettings&) const = default;
};

// A bounded directory of encrypted chunks, which evicts approximately the least recently used one
// that is not pinned. Any number of threads and processes may share it. All methods block.
class DiskCache {
 public:
  // Creates the directory, but not its parent, which may be a drive that is not mounted.
  static Result<std::shared_ptr<DiskCache>> open(const CacheSettings& settings);

  explicit DiskCache(const CacheSettings& settings);

  const CacheSettings& get_settings() const { return settings_; }
  // Examines every file.
  Result<Usage> measure_usage();
  // Returns how much the cache may still take of its disk, which is negative if that is too full.
  int64_t get_spare_bytes() const;
  // Evicts chunks until the cache is within its capacity, or has only pinned ones.
  Result<> evict_excess();

  // Returns nothing unless the cache has bytes that match `address`.
  std::optional<Payload> read_chunk(const ChunkAddress& address) const {
    return chunks_.read_chunk(address);
  }
  bool is_pinned(const ChunkAddress& address) const;
  // Replaces any earlier file, which stays pinned if it was. Fails with kDiskFull if pinned chunks
  // or other files leave no room, and with kBusy for a while after a wait for the lock has expired.
  Result<> write_chunk(const ChunkAddress& address, const Payload& chunk);

  // A pin first writes the list of its chunks, then pins each, and then calls sync_directories.
  Result<> write_pin_list(const std::string& name, std::span<const ChunkAddress> addresses);
  Result<> pin_chunk(const ChunkAddress& address, const Payload& chunk);
  Result<> sync_directories() const;
  // Returns whether the list `name` is intact, and each of its chunks has a pinned file.
  bool has_listed_chunks(const std::string& name) const;
  // Removes the lists whose names start with `prefix`, except `kept_name`, and unpins each chunk
  // that no other list has. If one of those is damaged, it unpins none and fails with kCorruptData.
  Result<> remove_pin_lists(const std::string& prefix, const std::string& kept_name = "");

 private:
  // Runs `change` with the lock and with `usages_` loaded, and then stores those.
  Result<> run_locked(Duration lock_timeout, const std::function<Result<>()>& change);
  // The remaining methods require the lock.
  Result<> replace_file(const ChunkAddress& address, const Payload& chunk, bool is_pinned);
  Result<> remove_file(const ChunkFile& file);
  Result<> set_pinned(ChunkFile file, bool is_pinned);
  Result<> make_room(uint64_t byte_count);
  // Takes the oldest files of the next shards, which are a uniform sample, and corrects their
  // usages.
  void find_eviction_candidates();
  Result<> unpin_unlisted_chunks(std::span<const std::filesystem::path> list_paths);

  const CacheSettings settings_;
  const std::filesystem::path root_;
  const ChunkDirectory chunks_;
  std::atomic<std::chrono::steady_clock::time_point> write_resume_time_{};

  std::mutex mutex_;
  ShardUsages usages_;
  std::vector<ChunkFile> eviction_candidates_;  // The oldest last.
  size_t next_shard_index_;
  bool has_counted_pins_ = false;
};

}  // namespace larkspur::cache
