#pragma once

#include "client/account_api/account.hpp"
#include "client/queue/queue_store.hpp"

namespace larkspur {

// A file of a watched directory that has not been audited since it has appeared there.
struct AuditCandidate {
  WatchedFile file;
  // Another card can have a file with the same fingerprint and samples; see has_coarse_times.
  bool has_coarse_times = false;
};

struct AuditOutcome {
  std::vector<uint64_t> saved_fingerprints;
  std::vector<uint64_t> unsaved_fingerprints;  // No saved job has these yet.
  bool has_released_files = false;
  Result<> result;  // Names a job whose upload cannot be read now.
};

// Compares candidates with the uploads of the saved jobs that they belong to, unless they are
// confirmed and have precise times. A job loses those that its upload lacks, so that the watch
// takes them again. A job's link is immutable, so later edits of the project have no effect.
Task<AuditOutcome> audit_watched_files(EventLoop& loop, Account& account, QueueStore& store,
                                       wire::Watch watch, std::vector<AuditCandidate> candidates);

}  // namespace larkspur
