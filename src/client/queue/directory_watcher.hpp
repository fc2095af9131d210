#pragma once

#include <map>
#include <unordered_map>

#include "client/queue/watch_audit.hpp"
#include "common/core/token_bucket.hpp"

namespace larkspur {

// Adds a job for the new files of each watch, once they have stopped changing. It polls, because
// shares and removable drives send no notifications.
class DirectoryWatcher {
 public:
  DirectoryWatcher(EventLoop& loop, Account& account, QueueStore& store)
      : loop_(loop), account_(account), store_(store) {}

  // Runs until it is cancelled.
  Task<> run_watches();

 private:
  struct SeenFile {
    TimePoint first_seen_time;
    bool has_coarse_times = false;
    uint64_t file_id = 0;
    TimePoint file_id_time;  // When it was first seen with `file_id`.
    bool is_audited = false;
    bool was_unsaved = false;  // With `file_id`, so its job has read this very file.
  };

  struct WatchState {
    TokenBucket small_job_tokens;
    wire::Watch watch;
    std::unordered_map<uint64_t, SeenFile> seen_files;  // By fingerprint.
    // The sum of the stable files' fingerprints, with the revision and `release_count`, at the last
    // settled offer.
    uint64_t settled_sum = 0;
    uint64_t scan_count = 0;
    std::shared_ptr<const FileVersions> known_versions;  // Null if they may have changed.
    std::vector<AuditCandidate> audit_candidates;        // Of the last scan.
    Result<> audit_result;
    uint64_t release_count = 0;  // Of the audits that have released files.
    Task<> task;
    Task<> audit_task;
  };

  Task<> run_watch(WatchState& state);
  Task<> run_audits(WatchState& state);
  Task<Result<>> scan_directory(WatchState& state);
  Task<Result<std::vector<WatchedFile>>> add_sample_hashes(WatchState& state,
                                                           std::vector<WatchedFile> files);
  Task<Result<>> offer_files(WatchState& state, std::vector<WatchedFile> files);

  EventLoop& loop_;
  Account& account_;
  QueueStore& store_;
  std::map<int64_t, WatchState> states_;
};

}  // namespace larkspur
