#include "queue/directory_watcher.hpp"

#include "archive/source_traversal.hpp"
#include "queue/watched_samples.hpp"

namespace larkspur {
namespace {

constexpr Duration kMinScanInterval = 2s;
// Bounds the share of the time in which a large directory is being scanned.
constexpr int kPauseToScanRatio = 20;
// Each job pays for about five chunks of parity and manifests, so small ones are rationed.
constexpr uint64_t kMinLargeJobSize = 256 * kMiB;
constexpr Duration kSmallJobInterval = 5min;
constexpr double kSmallJobBurstCount = 8;

struct ReadableFiles {
  std::vector<uint64_t> fingerprints;
  Result<> result;  // Names one of the others.
};

ReadableFiles find_readable_files(const std::filesystem::path& directory,
                                  const std::vector<WatchedFile>& files) {
  ReadableFiles readable;
  for (const WatchedFile& file : files) {
    const Result<File> opened = File::open(directory / file.path, FileAccess::kReadRegular);
    if (opened || file.size == 0) {
      readable.fingerprints.push_back(file.fingerprint);
    } else if (opened.error().code != ErrorCode::kNotFound) {
      readable.result = std::unexpected(opened.error());
    }
  }
  return readable;
}

}  // namespace

Task<Result<std::vector<WatchedFile>>> list_watched_files(EventLoop& loop, std::string directory,
                                                          const wire::UploadOptions& options) {
  const PathPatterns excluded({options.excluded().begin(), options.excluded().end()});
  return run_offloaded(
      loop, WorkKind::kBlockingIo,
      [directory = std::move(directory), excluded]() -> Result<std::vector<WatchedFile>> {
        SourceTraversal traversal(directory, excluded, nullptr, MetadataPolicy::kOmit,
                                  WalkMode::kList, MountPointLog());
        // Where volumes have ids, this spares the wait for a sample that differs.
        const uint64_t volume_hash = std::hash<std::string>()(platform::get_volume_id(directory));
        std::vector<WatchedFile> files;
        while (true) {
          ASSIGN_OR_RETURN(std::vector<SourceEntry> batch, traversal.read_batch());
          if (batch.empty()) return files;
          for (SourceEntry& entry : batch) {
            if (entry.metadata.type != EntryType::kDirectory)
              files.push_back(
                  {entry.fingerprint ^ volume_hash, std::move(entry.relative_path), entry.size});
          }
        }
      });
}

Task<> DirectoryWatcher::run_watches() {
  while (true) {
    if (const auto watches = co_await store_.call_offloaded(loop_, &QueueStore::list_watches)) {
      std::erase_if(states_, [&](const auto& item) {
        return std::ranges::count(*watches, item.first, &wire::Watch::id) == 0;
      });
      for (const wire::Watch& watch : *watches) {
        const auto [item, is_new] = states_.try_emplace(
            watch.id(),
            TokenBucket(1 / to_seconds(kSmallJobInterval), kSmallJobBurstCount, loop_.get_time()));
        WatchState& state = item->second;
        state.watch = watch;
        if (is_new) (state.task = run_watch(state)).start();
      }
    }
    co_await sleep_for(loop_, kMinScanInterval);
  }
}

Task<> DirectoryWatcher::run_watch(WatchState& state) {
  while (true) {
    const TimePoint start_time = loop_.get_time();
    const Result<> result = co_await scan_directory(state);
    if (state.watch.error().message() != (result ? "" : result.error().message)) {
      std::ignore =
          co_await store_.call_offloaded(loop_, &QueueStore::record_scan, state.watch.id(), result);
    }
    const Duration pause = kPauseToScanRatio * (loop_.get_time() - start_time);
    co_await sleep_for(loop_, std::clamp<Duration>(pause, kMinScanInterval, 5min));
  }
}

Task<Result<>> DirectoryWatcher::scan_directory(WatchState& state) {
  // A file was first seen by the end of one scan, and is seen again after the start of this one.
  const TimePoint latest_stable_time =
      loop_.get_time() - std::chrono::milliseconds(state.watch.settle_duration_ms());
  CO_ASSIGN_OR_RETURN(
      std::vector<WatchedFile> files,
      co_await list_watched_files(loop_, state.watch.directory(), state.watch.options()));
  const TimePoint end_time = loop_.get_time();
  const auto previous_times = std::exchange(state.first_seen_times, {});
  std::vector<WatchedFile> new_files;
  std::vector<WatchedFile> stable_files;
  for (WatchedFile& file : files) {
    const auto previous = previous_times.find(file.fingerprint);
    if (previous == previous_times.end()) {
      new_files.push_back(std::move(file));
      continue;
    }
    state.first_seen_times.insert(*previous);
    if (previous->second <= latest_stable_time) stable_files.push_back(std::move(file));
  }
  // An unreadable file would fail the job of the others.
  const ReadableFiles readable = co_await run_offloaded(
      loop_, WorkKind::kBlockingIo,
      std::bind_front(find_readable_files, state.watch.directory(), std::move(new_files)));
  for (const uint64_t fingerprint : readable.fingerprints)
    state.first_seen_times[fingerprint] = end_time;
  CO_RETURN_IF_ERROR(co_await offer_files(state, std::move(stable_files)));
  co_return readable.result;
}

Task<Result<std::vector<WatchedFile>>> DirectoryWatcher::add_sample_hashes(
    WatchState& state, std::vector<WatchedFile> files) {
  if (!state.known_versions) {
    CO_ASSIGN_OR_RETURN(
        FileVersions versions,
        co_await store_.call_offloaded(loop_, &QueueStore::list_file_versions, state.watch.id()));
    state.known_versions = std::make_shared<FileVersions>(std::move(versions));
  }
  auto sample = [directory = state.watch.directory(), known = state.known_versions,
                 index = state.scan_count++, files = std::move(files)]() mutable {
    const bool is_replaced = sample_files(directory, *known, index, files);
    return std::pair(is_replaced, std::move(files));
  };
  auto [is_replaced, sampled] =
      co_await run_offloaded(loop_, WorkKind::kBlockingIo, std::move(sample));
  if (is_replaced) state.settled_sum = 0;
  co_return std::move(sampled);
}

Task<Result<>> DirectoryWatcher::offer_files(WatchState& state, std::vector<WatchedFile> files) {
  uint64_t sum = state.watch.revision();
  for (const WatchedFile& file : files) sum += file.fingerprint;
  if (sum != state.settled_sum) state.known_versions.reset();
  CO_ASSIGN_OR_RETURN(files, co_await add_sample_hashes(state, std::move(files)));
  if (sum == state.settled_sum) co_return {};
  const bool has_token = state.small_job_tokens.count_tokens(loop_.get_time()) >= 1;
  CO_ASSIGN_OR_RETURN(
      const OfferResult result,
      co_await store_.call_offloaded(loop_, &QueueStore::offer_files, state.watch.id(),
                                     std::move(files), has_token ? 0 : kMinLargeJobSize,
                                     to_unix_seconds(loop_.get_unix_time())));
  if (result.has_added_job && has_token) state.small_job_tokens.remove_tokens(1, loop_.get_time());
  state.settled_sum = result.is_settled ? sum : 0;
  if (!result.failed_job) co_return {};
  const Error error = decode_error(result.failed_job->error());
  co_return make_error(error.code,
                       "the files of job {} are not saved; resume it, or add the watch again: {}",
                       result.failed_job->id(), error.message);
}

}  // namespace larkspur
