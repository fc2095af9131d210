#pragma once

#include "node/storage/lost_records.hpp"

namespace larkspur::storage {

// Makes the index of a running store follow the segments that were lost, shortened or restored, and
// scans those again that had a read error or have data that the index does not account for. No scan
// is final: another program may be writing the file, or the disk may have returned wrong bytes.
class SegmentFollower {
 public:
  // Also scans up to `max_deferred_count` segments whose scan is not urgent: their surplus data may
  // only be the zeros beside their holes, or they would have delayed the first update. It also
  // hides the records that are in holes. Returns by how many chunks the scans have grown the index.
  Result<uint64_t> update_index(StoreParts store, size_t max_deferred_count);
  // These describe the last update.
  uint64_t get_file_size(SegmentId id) { return states_[id].version.file_size; }
  size_t count_unreadable_segments() const;
  std::vector<ChunkAddress> list_guessed_addresses() const;

 private:
  struct SegmentVersion {
    uint64_t file_size = 0;
    uint64_t change_time_ns = 0;  // 0 if it is unknown.
    uint64_t record_bytes = 0;    // Of the listed records and the garbage.

    bool operator==(const SegmentVersion&) const = default;
  };
  using VersionMap = std::map<SegmentId, SegmentVersion>;
  enum class Coverage { kComplete, kDeferred, kIncomplete, kUnreadable };
  struct SegmentState {
    SegmentVersion version;
    Coverage coverage = Coverage::kComplete;
    bool has_listed_records = false;              // None of them is in a hole.
    uint64_t update_count = 0;                    // Since `version` changed.
    std::vector<ChunkAddress> guessed_addresses;  // From the DamageAnalyzer of the last scan.

    bool is_retry_due() const;
  };
  // What one update may still scan.
  struct ScanBudget {
    size_t deferred_count = 0;
    uint64_t byte_count = 0;
  };

  // A file that the process may not read has the size 0, so that repair replaces its chunks.
  Result<VersionMap> list_versions(StoreParts store) const;
  // The index lags behind the holes after a crash on a full disk, or if it is an older copy.
  // Another program makes holes too, as in a restore that sets the file's size first.
  static Result<> hide_records_in_holes(StoreParts store, const VersionMap& versions);
  // Scans the segment unless the index accounts for all of its data.
  static Result<Coverage> index_segment(StoreParts store, SegmentId id,
                                        const SegmentSummary& summary, SegmentState& state,
                                        ScanBudget& budget);
  // Lets the next process skip the segments that do not change until then.
  void save_checks(ChunkIndex& index) const;

  std::map<SegmentId, SegmentState> states_;
  bool is_first_update_ = true;
  size_t missing_segment_count_ = 0;  // From DamageLog::count_missing_segments.
};

}  // namespace larkspur::storage
