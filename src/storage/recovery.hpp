#pragma once

#include <filesystem>
#include <memory>

#include "storage/chunk_index.hpp"
#include "storage/damage_log.hpp"
#include "storage/segment_directory.hpp"

namespace larkspur::storage {

// Opens the index at `index_path` and brings it up to date with `segments`. A missing or corrupt
// index is rebuilt, in memory if its disk is full or read-only. An interrupted recovery continues
// at the next call.
Result<std::unique_ptr<ChunkIndex>> recover_index(const std::filesystem::path& index_path,
                                                  const SegmentDirectory& segments, DamageLog& log);

// Makes the index of a running store follow the segments that were lost, shortened or restored, and
// scans those again that had a read error or have data that the index does not account for. No scan
// is final: another program may be writing the file, or the disk may have returned wrong bytes.
class SegmentFollower {
 public:
  struct Change {
    uint64_t lost_chunk_count = 0;
    uint64_t found_chunk_count = 0;
  };

  // Also scans up to `max_ambiguous_count` segments whose surplus data may only be the zeros beside
  // their holes. Adds the records that are missing or have a corrupt payload to `log`.
  Result<Change> update_index(ChunkIndex& index, const SegmentDirectory& segments,
                              size_t max_ambiguous_count, DamageLog& log);
  // These describe the last update.
  uint64_t get_file_size(SegmentId id) { return states_[id].version.file_size; }
  size_t count_unreadable_segments() const;
  std::vector<ChunkAddress> list_guessed_addresses() const;

 private:
  struct SegmentVersion {
    uint64_t file_size = 0;
    std::pair<int64_t, uint32_t> change_time;
    int64_t record_bytes = 0;  // From ChunkIndex::sum_record_sizes.

    bool operator==(const SegmentVersion&) const = default;
  };
  enum class Coverage { kComplete, kAmbiguous, kIncomplete, kUnreadable };
  struct SegmentState {
    SegmentVersion version;
    Coverage coverage = Coverage::kComplete;
    uint64_t update_count = 0;                    // Since `version` changed.
    std::vector<ChunkAddress> guessed_addresses;  // From the DamageAnalyzer of the last scan.

    bool is_retry_due() const;
  };

  // Scans the segment unless the index accounts for all of its data.
  Result<Coverage> index_segment(ChunkIndex& index, const SegmentDirectory& segments, SegmentId id,
                                 const SegmentVersion& version, uint64_t indexed_size,
                                 size_t& max_ambiguous_count, DamageLog& log);

  std::map<SegmentId, SegmentState> states_;
  size_t missing_segment_count_ = 0;  // From DamageLog::count_missing_segments.
};

// Hides those records that pass `is_suspect` and have no intact header, and adds them to `log`.
// Returns their locations.
Result<std::vector<RecordLocation>> hide_erased_records(ChunkIndex& index,
                                                        const SegmentDirectory& segments,
                                                        DamageLog& log,
                                                        const RecordFilter& is_suspect);

}  // namespace larkspur::storage
