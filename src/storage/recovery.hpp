#pragma once

#include <filesystem>
#include <memory>

#include "storage/chunk_index.hpp"
#include "storage/segment_directory.hpp"

namespace larkspur::storage {

// Opens the index at `index_path` and brings it up to date with `segments`. A missing or corrupt
// index is rebuilt, in memory if its disk is full or read-only. An interrupted recovery continues
// at the next call.
Result<std::unique_ptr<ChunkIndex>> recover_index(const std::filesystem::path& index_path,
                                                  const SegmentDirectory& segments);

// Makes the index of a running store follow the segments that were lost, shortened or restored, and
// scans those again that had a read error.
class SegmentFollower {
 public:
  struct Change {
    uint64_t lost_chunk_count = 0;
    uint64_t found_chunk_count = 0;
  };

  Result<Change> update_index(ChunkIndex& index, const SegmentDirectory& segments);
  // Both describe the last update.
  uint64_t get_file_size(SegmentId id) { return file_sizes_[id]; }
  size_t count_unreadable_segments() const { return unreadable_update_counts_.size(); }

 private:
  std::map<SegmentId, uint64_t> file_sizes_;
  // The segments whose last scan had a read error, each with the updates since its first one.
  std::map<SegmentId, uint64_t> unreadable_update_counts_;
};

// Hides those records that pass `is_suspect` and have no intact header. Returns their number.
Result<size_t> hide_erased_records(ChunkIndex& index, const SegmentDirectory& segments,
                                   const RecordFilter& is_suspect);

}  // namespace larkspur::storage
