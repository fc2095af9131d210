#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace testbed {

/// What a power loss must revert in one file: the previous size and bytes for each unsynced write.
/// It is a file, so that it outlives the killed process. Not thread-safe.
class UndoLog {
 public:
  /// The log is named by inode and birth time, so it follows renames and survives inode reuse.
  UndoLog(const std::filesystem::path& log_directory, const struct statx& file);

  /// Call before the write. `previous_bytes` are the bytes at `offset` that it will replace.
  void record_write(std::uint64_t time_ns, std::uint64_t file_size, std::uint64_t offset,
                    std::string_view previous_bytes) const;

  /// Call after a sync that began at `start_time_ns`: it covers only the writes before that time.
  void record_sync(std::uint64_t start_time_ns) const;

  void clear() const;

  /// Reverts the unsynced writes in `file`, newest first, and returns their number.
  [[nodiscard]] std::size_t revert_writes(const std::filesystem::path& file) const;

 private:
  std::filesystem::path path_;
};

inline constexpr unsigned kStatxMask = STATX_BASIC_STATS | STATX_BTIME;

}  // namespace testbed
