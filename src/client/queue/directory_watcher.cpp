#include "client/queue/directory_watcher.hpp"

#include "client/queue/watch_listing.hpp"
#include "client/queue/watched_samples.hpp"

namespace larkspur {
namespace {

constexpr Duration kMinScanInterval = 2s;
// Bounds the share of the time in which a large directory is being scanned.
constexpr int kPauseToScanRatio = 20;
// Each job pays for about five chunks of parity and manifests, so small ones are rationed.
constexpr uint64_t kMinLargeJobSize = 256 * kMiB;
constexpr Duration kSmallJobInterval = 5min;
constexpr double kSmallJobBurstCount = 8;
constexpr Duration kAuditInterval = 5s;
constexpr Duration kAuditRetryDelay = 1min;

struct ReadableFiles {
  std::vector<AuditCandidate> files;
  Result<> result;  // Names one of the others.
};

ReadableFiles find_readable_files(const std::filesystem::path& directory,
                                  const std::vector<WatchedFile>& files) {
  ReadableFiles readable;
  for (const WatchedFile& file : files) {
    const Result<File> opened = File::open(directory / file.path, FileAccess::kReadRegular);
    if (opened || file.size == 0) {
      readable.files.push_back({file, file.size > 0 && has_coarse_times(*opened)});
    } else if (opened.error().code != ErrorCode::kNotFound) {
      readable.result = std::unexpected(opened.error());
    }
  }
  return readable;
}

Result<> describe_stopped_job(const QueuedJob& job) {
  if (job.state() == QueuedJob::PAUSED)
    return make_error(ErrorCode::kInterrupted, "no file is saved while job {} is paused", job.id());
  const Error error = decode_error(job.error());
  if (job.state() == QueuedJob::WAITING)
    return make_error(error.code, "job {} is waiting: {}", job.id(), error.message);
  return make_error(error.code,
                    "the files of job {} are not saved; resume it, or add the watch again: {}",
                    job.id(), error.message);
}

}  // namespace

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
        if (!is_new) continue;
        (state.task = run_watch(state)).start();
        (state.audit_task = run_audits(state)).start();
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

// An audit may read for hours, so it delays no scan.
Task<> DirectoryWatcher::run_audits(WatchState& state) {
  while (true) {
    co_await sleep_for(loop_, state.audit_result ? kAuditInterval : kAuditRetryDelay);
    if (state.audit_candidates.empty()) {
      state.audit_result = {};
      continue;
    }
    const TimePoint start_time = loop_.get_time();
    const AuditOutcome outcome = co_await audit_watched_files(
        loop_, account_, store_, state.watch, std::exchange(state.audit_candidates, {}));
    const auto set_flag = [&](const std::vector<uint64_t>& fingerprints, bool SeenFile::* flag) {
      for (const uint64_t fingerprint : fingerprints) {
        const auto seen = state.seen_files.find(fingerprint);
        if (seen != state.seen_files.end() && seen->second.file_id_time <= start_time)
          seen->second.*flag = true;
      }
    };
    set_flag(outcome.saved_fingerprints, &SeenFile::is_audited);
    set_flag(outcome.unsaved_fingerprints, &SeenFile::was_unsaved);
    state.audit_candidates.clear();
    state.release_count += outcome.has_released_files ? 1 : 0;
    state.audit_result = outcome.result;
  }
}

Task<Result<>> DirectoryWatcher::scan_directory(WatchState& state) {
  // A file was first seen by the end of one scan, and is seen again after the start of this one.
  const TimePoint latest_stable_time =
      loop_.get_time() - std::chrono::milliseconds(state.watch.settle_duration_ms());
  Result<WatchListing> listing =
      co_await list_watched_files(loop_, state.watch.directory(), state.watch.options());
  const TimePoint end_time = loop_.get_time();
  const auto previous_files = std::exchange(state.seen_files, {});
  state.audit_candidates.clear();
  CO_RETURN_IF_ERROR(listing);
  std::vector<WatchedFile> new_files;
  std::vector<WatchedFile> stable_files;
  for (WatchedFile& file : listing->files) {
    const auto previous = previous_files.find(file.fingerprint);
    if (previous == previous_files.end()) {
      new_files.push_back(std::move(file));
      continue;
    }
    SeenFile& seen = state.seen_files[file.fingerprint] = previous->second;
    // The card may have been exchanged between two scans.
    if (std::exchange(seen.file_id, file.file_id) != file.file_id) {
      seen.file_id_time = end_time;
      seen.is_audited = seen.was_unsaved = false;
    }
    if (seen.first_seen_time > latest_stable_time) continue;
    if (!seen.is_audited)
      state.audit_candidates.push_back({file, seen.has_coarse_times && !seen.was_unsaved});
    stable_files.push_back(std::move(file));
  }
  // An unreadable file would fail the job of the others.
  const ReadableFiles readable = co_await run_offloaded(
      loop_, WorkKind::kBlockingIo,
      std::bind_front(find_readable_files, state.watch.directory(), std::move(new_files)));
  for (const auto& [file, is_coarse] : readable.files)
    state.seen_files[file.fingerprint] = {end_time, is_coarse, file.file_id, end_time};
  CO_RETURN_IF_ERROR(co_await offer_files(state, std::move(stable_files)));
  CO_RETURN_IF_ERROR(listing->skipped_error);
  CO_RETURN_IF_ERROR(readable.result);
  co_return state.audit_result;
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
  uint64_t sum = state.watch.revision() + state.release_count;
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
  if (result.has_taken_files && has_token)
    state.small_job_tokens.remove_tokens(1, loop_.get_time());
  state.settled_sum = result.is_settled ? sum : 0;
  co_return result.stopped_job ? describe_stopped_job(*result.stopped_job) : Result<>();
}

}  // namespace larkspur
