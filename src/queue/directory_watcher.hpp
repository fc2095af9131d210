#pragma once

#include <map>
#include <unordered_map>

#include "core/token_bucket.hpp"
#include "queue/queue_store.hpp"

namespace larkspur {

// Lists the files and symbolic links that an upload of `directory` with `options` would save.
Task<Result<std::vector<WatchedFile>>> list_watched_files(EventLoop& loop, std::string directory,
                                                          const wire::UploadOptions& options);

// Adds a job for the new files of each watch, once they have stopped changing. It polls, because
// shares and removable drives send no notifications.
class DirectoryWatcher {
 public:
  DirectoryWatcher(EventLoop& loop, QueueStore& store) : loop_(loop), store_(store) {}

  // Runs until it is cancelled.
  Task<> run_watches();

 private:
  struct WatchState {
    TokenBucket small_job_tokens;
    wire::Watch watch;
    std::unordered_map<uint64_t, TimePoint> first_seen_times;  // By fingerprint.
    // The sum of the stable files' fingerprints, with the revision, at the last settled offer.
    uint64_t settled_sum = 0;
    uint64_t scan_count = 0;
    std::shared_ptr<const FileVersions> known_versions;  // Null if they may have changed.
    Task<> task;
  };

  Task<> run_watch(WatchState& state);
  Task<Result<>> scan_directory(WatchState& state);
  Task<Result<std::vector<WatchedFile>>> add_sample_hashes(WatchState& state,
                                                           std::vector<WatchedFile> files);
  Task<Result<>> offer_files(WatchState& state, std::vector<WatchedFile> files);

  EventLoop& loop_;
  QueueStore& store_;
  std::map<int64_t, WatchState> states_;
};

}  // namespace larkspur
