#pragma once

#include "client/account_api/put.hpp"
#include "client/queue/queue_store.hpp"

namespace larkspur {

// The files of one run of a watch's job. It keeps the counts of `record` current.
class WatchUpload {
 public:
  WatchUpload(Job& job, QueueStore& store, QueuedJob& record)
      : job_(job), store_(store), record_(record) {}

  // Removes the files from the job that are absent or have changed, and makes `options` accept only
  // the others. Fails if there are none.
  Task<Result<>> select_files(PutOptions& options);
  bool is_directory_absent() const { return is_directory_absent_; }
  // Differs for each set of files that the job has.
  uint64_t get_selection_id() const;

  // Returns whether some of the selected files may have caused the failure alone. The next
  // selection then leaves the largest ones to a later job, so that they hold up no others.
  Task<bool> narrow_selection(const PutOutcome& outcome);

  // Follows the last upload. A saved job keeps only the files that its upload has.
  Task<Result<>> record_outcome(const PutOutcome& outcome);

 private:
  std::vector<WatchedFile> list_selected_files() const;
  // Returns whether the failure of `outcome` is one that a single file can cause.
  bool is_failure_of_file(const PutOutcome& outcome) const;
  Task<Result<>> retain_files(std::vector<WatchedFile> files);
  Task<Result<>> release_replaced_files();
  Task<Result<>> check_scan(const SourceOutcome& outcome);

  Job& job_;
  QueueStore& store_;
  QueuedJob& record_;
  std::vector<WatchedFile> files_;  // The smallest first.
  size_t max_selected_count_ = std::numeric_limits<size_t>::max();
  uint64_t volume_hash_ = 0;
  bool has_had_turn_ = false;  // In the last upload.
  bool is_directory_absent_ = false;
};

}  // namespace larkspur
