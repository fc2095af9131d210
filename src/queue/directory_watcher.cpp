#include "queue/directory_watcher.hpp"

#include "archive/source_traversal.hpp"

namespace larkspur {
namespace {

constexpr Duration kMinScanInterval = 2s;
// Bounds the share of the time in which a large directory is being scanned.
constexpr int kPauseToScanRatio = 20;

}  // namespace

Task<Result<std::vector<WatchedFile>>> list_watched_files(EventLoop& loop, std::string directory,
                                                          const wire::UploadOptions& options) {
  const PathPatterns excluded({options.excluded().begin(), options.excluded().end()});
  return run_offloaded(
      loop, WorkKind::kBlockingIo,
      [directory = std::move(directory), excluded]() -> Result<std::vector<WatchedFile>> {
        SourceTraversal traversal(directory, excluded, nullptr, MetadataPolicy::kOmit,
                                  WalkMode::kList, MountPointLog());
        std::vector<WatchedFile> files;
        while (true) {
          ASSIGN_OR_RETURN(std::vector<SourceEntry> batch, traversal.read_batch());
          if (batch.empty()) return files;
          for (SourceEntry& entry : batch) {
            if (entry.metadata.type != EntryType::kDirectory)
              files.push_back({entry.fingerprint, std::move(entry.relative_path), entry.size});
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
        const auto [item, is_new] = states_.try_emplace(watch.id());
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
  const auto previous_times = std::exchange(state.first_seen_times, {});
  const TimePoint end_time = loop_.get_time();
  uint64_t sum = 0;
  std::erase_if(files, [&](const WatchedFile& file) {
    const auto previous = previous_times.find(file.fingerprint);
    const bool is_new = previous == previous_times.end();
    state.first_seen_times[file.fingerprint] = is_new ? end_time : previous->second;
    if (is_new || previous->second > latest_stable_time) return true;
    sum += file.fingerprint;
    return false;
  });
  if (sum == state.settled_sum) co_return {};
  CO_ASSIGN_OR_RETURN(
      const bool is_settled,
      co_await store_.call_offloaded(loop_, &QueueStore::offer_files, state.watch.id(),
                                     std::move(files), to_unix_seconds(loop_.get_unix_time())));
  if (is_settled) state.settled_sum = sum;
  co_return {};
}

}  // namespace larkspur
