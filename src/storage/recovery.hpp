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

// Makes the index of a running store follow the segments that were lost, shortened or restored.
// `file_sizes` has the sizes at the previous call, and is updated. Returns whether chunks were
// removed or added.
Result<bool> follow_segments(ChunkIndex& index, const SegmentDirectory& segments,
                             std::map<SegmentId, uint64_t>& file_sizes);

// Hides those records that pass `is_suspect` and have no intact header. Returns whether any did.
Result<bool> hide_erased_records(ChunkIndex& index, const SegmentDirectory& segments,
                                 const RecordFilter& is_suspect);

}  // namespace larkspur::storage
