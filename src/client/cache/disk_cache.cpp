#include "client/cache/disk_cache.hpp"

#include <algorithm>

#include "client/archive/source_file.hpp"
#include "client/cache/checksummed_bytes.hpp"
#include "common/core/file.hpp"
#include "common/core/random.hpp"
#include "common/core/units.hpp"
#include "common/sqlite/writer_lock.hpp"

namespace larkspur::cache {
namespace {

namespace fs = std::filesystem;

// The cache touches nothing else of the directory that its user names. The number is the version.
constexpr const char* kRootName = "larkspur-chunks-1";
constexpr const char* kPinDirectoryName = "pins";
constexpr const char* kPinListExtension = ".list";
// It tells backup programs to skip the directory.
constexpr std::string_view kCacheDirectoryTag = "Signature: 8a477f597d28d172789f06886806bc55\n";
// 8 TB have a quarter of it.
constexpr size_t kMaxPinListSize = kGiB;

// A stopped process may hold the lock, which must not stall a player.
constexpr Duration kWriteLockTimeout = 1s;
constexpr Duration kWritePause = 30s;
constexpr Duration kPinLockTimeout = 2min;

// Of a sample of at least this many files, the oldest eighth is evicted.
constexpr size_t kMinSampleSize = 1024;
constexpr size_t kCandidateDivisor = 8;

// The cache leaves the smaller of these free.
constexpr uint64_t kMinFreeBytes = kGiB;
constexpr uint64_t kMinFreePercent = 5;

Result<> append_pin_list(const fs::path& path, std::vector<ChunkAddress>& addresses) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(path, kMaxPinListSize));
  const auto content = verify_checksum(bytes);
  if (!content) return make_error(ErrorCode::kCorruptData, "'{}' is damaged", path.string());
  for (size_t end = ChunkAddress::kSize; end <= content->size(); end += ChunkAddress::kSize) {
    addresses.push_back(
        *ChunkAddress::from_bytes(content->substr(end - ChunkAddress::kSize, ChunkAddress::kSize)));
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<DiskCache>> DiskCache::open(const CacheSettings& settings) {
  if (const fs::path parent = get_parent_directory(settings.directory); is_absent(parent)) {
    return make_error(ErrorCode::kNotFound, "'{}' does not exist; is its drive mounted?",
                      parent.string());
  }
  const fs::path root = settings.directory / kRootName;
  RETURN_IF_ERROR(ensure_directory(root));
  if (const fs::path tag = root / "CACHEDIR.TAG"; is_absent(tag))
    RETURN_IF_ERROR(write_file(tag, kCacheDirectoryTag, Overwrite::kYes));
  return std::make_shared<DiskCache>(settings);
}

DiskCache::DiskCache(const CacheSettings& settings)
    : settings_(settings),
      root_(settings.directory / kRootName),
      chunks_(root_),
      next_shard_index_(SystemRandom().generate_below(kShardCount)) {}

Result<> DiskCache::run_locked(Duration lock_timeout, const std::function<Result<>()>& change) {
  const std::scoped_lock thread_lock(mutex_);
  sqlite::WriterLock process_lock(root_ / "usage", lock_timeout);
  RETURN_IF_ERROR(process_lock.acquire());
  usages_ = chunks_.load_usages();
  const Result<> result = change();
  const Result<> stored = chunks_.store_usages(usages_);
  return result ? stored : result;
}

Result<Usage> DiskCache::measure_usage() {
  Usage usage;
  RETURN_IF_ERROR(run_locked(kPinLockTimeout, [&] {
    // The record lacks the changes that a user has made to the files.
    usages_ = chunks_.count_usages();
    usage = sum_usages(usages_);
    return Result<>();
  }));
  return usage;
}

int64_t DiskCache::get_spare_bytes() const {
  // For a file system that reports no size. Its writes still fail once it is full.
  constexpr uint64_t kMaxSpareBytes = uint64_t{1} << 60;
  std::error_code error;
  const fs::space_info space = fs::space(root_, error);
  if (error || space.capacity == 0) return kMaxSpareBytes;
  return static_cast<int64_t>(
      std::min<uint64_t>(space.available, kMaxSpareBytes) -
      std::min<uint64_t>(kMinFreeBytes, space.capacity / 100 * kMinFreePercent));
}

Result<> DiskCache::evict_excess() {
  return run_locked(kWriteLockTimeout, [&] { return make_room(0); });
}

bool DiskCache::is_pinned(const ChunkAddress& address) const {
  const std::optional<ChunkFile> file = chunks_.find_file(address);
  return file && file->is_pinned;
}

Result<> DiskCache::write_chunk(const ChunkAddress& address, const Payload& chunk) {
  if (std::chrono::steady_clock::now() < write_resume_time_.load())
    return make_error(ErrorCode::kBusy, "another process has locked '{}'", root_.string());
  // The caller's read of a pinned chunk may only have stalled.
  if (is_pinned(address) && read_chunk(address)) return {};
  Result<> result =
      run_locked(kWriteLockTimeout, [&] { return replace_file(address, chunk, false); });
  if (!result && result.error().code == ErrorCode::kBusy)
    write_resume_time_ = std::chrono::steady_clock::now() + kWritePause;
  return result;
}

Result<> DiskCache::write_pin_list(const std::string& name,
                                   std::span<const ChunkAddress> addresses) {
  std::string content;
  for (const ChunkAddress& address : addresses) content += address.get_view();
  RETURN_IF_ERROR(ensure_directory(root_ / kPinDirectoryName));
  return write_file(root_ / kPinDirectoryName / (name + kPinListExtension),
                    prepend_checksum(content), Overwrite::kYes);
}

bool DiskCache::has_listed_chunks(const std::string& name) const {
  std::vector<ChunkAddress> addresses;
  return append_pin_list(root_ / kPinDirectoryName / (name + kPinListExtension), addresses) &&
         std::ranges::all_of(addresses, std::bind_front(&DiskCache::is_pinned, this));
}

Result<> DiskCache::pin_chunk(const ChunkAddress& address, const Payload& chunk) {
  // After a failed write, the page cache keeps bytes that the drive lacks.
  const std::optional<ChunkFile> earlier = chunks_.find_file(address);
  const bool is_intact =
      earlier &&
      CacheEvictor().evict_file(
          {.path = chunks_.get_file_path(address, earlier->is_pinned).string()}) &&
      read_chunk(address);
  RETURN_IF_ERROR(run_locked(kPinLockTimeout, [&] {
    const std::optional<ChunkFile> file = chunks_.find_file(address);
    return file && is_intact ? set_pinned(*file, true) : replace_file(address, chunk, true);
  }));
  ASSIGN_OR_RETURN(const File file,
                   File::open(chunks_.get_file_path(address, true), FileAccess::kUpdate));
  return file.sync();
}

Result<> DiskCache::sync_directories() const {
  for (size_t index = 0; index < kShardCount; ++index) {
    const fs::path path = chunks_.get_shard_path(index, true);
    if (!is_absent(path)) RETURN_IF_ERROR(sync_directory(path));
  }
  return sync_directory(root_);
}

Result<> DiskCache::remove_pin_lists(const std::string& prefix, const std::string& kept_name) {
  const fs::path directory = root_ / kPinDirectoryName;
  RETURN_IF_ERROR(ensure_directory(directory));
  return run_locked(kPinLockTimeout, [&]() -> Result<> {
    std::vector<fs::path> kept_paths;
    std::error_code error;
    for (fs::directory_iterator entry(directory, error);
         !error && entry != fs::directory_iterator(); entry.increment(error)) {
      const fs::path& path = entry->path();
      if (path.extension() != kPinListExtension) continue;
      if (path.stem() == kept_name || !path.stem().string().starts_with(prefix)) {
        kept_paths.push_back(path);
      } else if (fs::remove(path, error); error) {
        return make_file_error(error, "remove", path);
      }
    }
    if (error) return make_file_error(error, "list", directory);
    return unpin_unlisted_chunks(kept_paths);
  });
}

Result<> DiskCache::unpin_unlisted_chunks(std::span<const fs::path> list_paths) {
  std::vector<ChunkAddress> listed;
  for (const fs::path& path : list_paths) RETURN_IF_ERROR(append_pin_list(path, listed));
  std::ranges::sort(listed);
  for (size_t index = 0; index < kShardCount; ++index) {
    for (const ChunkFile& file : chunks_.list_shard(index, true)) {
      if (!std::ranges::binary_search(listed, file.address))
        RETURN_IF_ERROR(set_pinned(file, false));
    }
  }
  return {};
}

// A reader verifies each file, so a torn write of a new one needs neither a temporary file nor a
// sync.
Result<> DiskCache::replace_file(const ChunkAddress& address, const Payload& chunk,
                                 bool is_pinned) {
  const std::optional<ChunkFile> earlier = chunks_.find_file(address);
  const bool was_pinned = earlier && earlier->is_pinned;
  const ChunkFile file{address, is_pinned || was_pinned, round_to_blocks(chunk.get_bytes().size())};
  if (was_pinned) {
    // The earlier file may be intact, so it stays until its replacement is durable.
    RETURN_IF_ERROR(
        write_file(chunks_.get_file_path(address, true), chunk.get_bytes(), Overwrite::kYes));
    usages_[get_shard_index(address)].remove_file(*earlier);
    usages_[get_shard_index(address)].add_file(file);
    return {};
  }
  if (earlier) RETURN_IF_ERROR(remove_file(*earlier));
  RETURN_IF_ERROR(make_room(file.allocated_bytes));
  chunks_.create_shard(address, file.is_pinned);
  ASSIGN_OR_RETURN(File output, File::open(chunks_.get_file_path(address, file.is_pinned),
                                           FileAccess::kCreateNew));
  usages_[get_shard_index(address)].add_file(file);
  const Result<> written = output.write_at(0, chunk.get_bytes());
  const Result<> closed = output.close();
  if (!written || !closed) RETURN_IF_ERROR(remove_file(file));
  return written ? closed : written;
}

Result<> DiskCache::remove_file(const ChunkFile& file) {
  const fs::path path = chunks_.get_file_path(file.address, file.is_pinned);
  std::error_code error;
  if (fs::remove(path, error); error) return make_file_error(error, "remove", path);
  usages_[get_shard_index(file.address)].remove_file(file);
  return {};
}

Result<> DiskCache::set_pinned(ChunkFile file, bool is_pinned) {
  if (file.is_pinned == is_pinned) return {};
  const fs::path path = chunks_.get_file_path(file.address, file.is_pinned);
  chunks_.create_shard(file.address, is_pinned);
  std::error_code error;
  fs::rename(path, chunks_.get_file_path(file.address, is_pinned), error);
  if (error) return make_file_error(error, "rename", path);
  Usage& usage = usages_[get_shard_index(file.address)];
  usage.remove_file(file);
  file.is_pinned = is_pinned;
  usage.add_file(file);
  return {};
}

Result<> DiskCache::make_room(uint64_t byte_count) {
  while (true) {
    const bool has_disk_space = std::cmp_greater_equal(get_spare_bytes(), byte_count);
    const auto has_room = [&] {
      return has_disk_space &&
             sum_usages(usages_).total_bytes + byte_count <= settings_.capacity_bytes;
    };
    if (!has_room() && eviction_candidates_.empty()) find_eviction_candidates();
    if (has_room()) return {};
    if (eviction_candidates_.empty()) {
      return make_error(
          ErrorCode::kDiskFull, "the cache '{}' has no room: {}", settings_.directory.string(),
          has_disk_space ? "pinned chunks fill its " + format_size(settings_.capacity_bytes)
                         : "its disk is nearly full");
    }
    const ChunkFile candidate = eviction_candidates_.back();
    eviction_candidates_.pop_back();
    const std::optional<ChunkFile> file = chunks_.find_file(candidate.address);
    if (file && !file->is_pinned && file->use_time == candidate.use_time)
      RETURN_IF_ERROR(remove_file(*file));
  }
}

void DiskCache::find_eviction_candidates() {
  std::vector<ChunkFile> sample;
  for (size_t count = 0; count < kShardCount && sample.size() < kMinSampleSize; ++count) {
    const size_t index = next_shard_index_++ % kShardCount;
    usages_[index].total_bytes = usages_[index].pinned_bytes;
    for (const ChunkFile& file : chunks_.list_shard(index, false)) {
      usages_[index].add_file(file);
      sample.push_back(file);
    }
  }
  // The user may have deleted pinned files.
  if (sample.empty() && !std::exchange(has_counted_pins_, true)) usages_ = chunks_.count_usages();
  std::ranges::sort(sample, {}, &ChunkFile::use_time);
  sample.resize((sample.size() + kCandidateDivisor - 1) / kCandidateDivisor);
  eviction_candidates_.assign(sample.rbegin(), sample.rend());
}

}  // namespace larkspur::cache
