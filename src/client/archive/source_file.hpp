#pragma once

#include <functional>
#include <set>
#include <span>
#include <string>

#include "client/archive/manifest.hpp"
#include "common/core/file.hpp"
#include "common/core/payload.hpp"

// Blocking reads of one file of a source. Errors are kSourceUnreadable or kSourceChanged.
namespace larkspur {

struct SourceEntry {
  std::string path;
  std::string relative_path;  // As in the upload: with '/', and empty for the root.
  size_t depth = 0;           // 0 for the root.
  Metadata metadata;
  uint64_t size = 0;
  uint64_t fingerprint = 0;  // Changes whenever the file does, if `has_reliable_times`.
  // False if the walk has found that a store through a mapping may leave the times unchanged.
  bool has_reliable_times = true;
  uint64_t file_id = 0;  // See platform::FileStatus.
  // If set, it supplies the file's bytes instead of `path`. It blocks, and is thread-safe.
  std::function<Result<Payload>(uint64_t offset, size_t size)> read_range{};
};

// Returns a hash that is the same in all runs of one program.
uint64_t combine_hashes(std::initializer_list<uint64_t> values);
uint64_t compute_fingerprint(const std::string& relative_path, const platform::FileStatus& status);
std::unexpected<Error> make_changed_error(const SourceEntry& entry);
std::unexpected<Error> make_unreadable_error(const std::string& path, std::error_code error);
// Returns whether `error` includes one of make_unreadable_error for a lack of permission.
bool names_denied_path(const Error& error);
// The same for a failure of the drive, such as EIO or ESTALE, and no denied path. A path that is
// absent or not permitted is no such failure.
bool names_only_io_errors(const Error& error);

// Fills `buffer` from `offset` of `file`, and checks that the file is unchanged.
Result<> read_source_range(const SourceEntry& file, uint64_t offset, std::span<char> buffer);
// As read_source_range, but bypasses the page cache. Fails if the system refuses that. The bytes
// come from the device if a CacheEvictor has processed `file` since it was last read.
Result<Payload> read_source_uncached(const SourceEntry& file, uint64_t offset, size_t size);

// Empties the caches that an uncached read can still hit: a file system may silently buffer such a
// read, and a driver in user space reads its device through the page cache.
// It passes over a cache that cannot be emptied, which SourceFindings::cached_path reports.
class CacheEvictor {
 public:
  Result<> evict_file(const SourceEntry& file);

 private:
  std::set<uint64_t> evicted_file_system_ids_;
};

}  // namespace larkspur
