#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <vector>

#include "common/core/payload.hpp"
#include "common/protocol/types.hpp"

// The chunk files of a cache. They are its only authoritative state. All methods block.
namespace larkspur::cache {

inline constexpr size_t kShardCount = 64;

// Returns what a file of `size` bytes counts toward the capacity.
uint64_t round_to_blocks(uint64_t size);
size_t get_shard_index(const ChunkAddress& address);

struct ChunkFile {
  ChunkAddress address;
  bool is_pinned = false;
  uint64_t allocated_bytes = 0;
  std::filesystem::file_time_type use_time{};
};

struct Usage {
  uint64_t total_bytes = 0;
  uint64_t pinned_bytes = 0;  // A part of total_bytes.

  void add_file(const ChunkFile& file);
  void remove_file(const ChunkFile& file);
};

using ShardUsages = std::array<Usage, kShardCount>;

Usage sum_usages(const ShardUsages& usages);

class ChunkDirectory {
 public:
  explicit ChunkDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  // Pinned files are apart, so that an eviction lists none of them.
  std::filesystem::path get_shard_path(size_t shard_index, bool is_pinned) const;
  std::filesystem::path get_file_path(const ChunkAddress& address, bool is_pinned) const;
  // The creation of the file reports a failure.
  void create_shard(const ChunkAddress& address, bool is_pinned) const;

  std::optional<ChunkFile> find_file(const ChunkAddress& address) const;
  // Omits the files whose names are not those of chunks.
  std::vector<ChunkFile> list_shard(size_t shard_index, bool is_pinned) const;
  // Examines every file.
  ShardUsages count_usages() const;
  // Returns nothing unless the file matches `address`. Records the use.
  std::optional<Payload> read_chunk(const ChunkAddress& address) const;

  // These two require the cache's lock. The first counts the files if their record is damaged.
  ShardUsages load_usages() const;
  Result<> store_usages(const ShardUsages& usages) const;

 private:
  std::optional<ChunkFile> examine_file(const ChunkAddress& address, bool is_pinned) const;

  std::filesystem::path path_;
};

}  // namespace larkspur::cache
