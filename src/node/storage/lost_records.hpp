#pragma once

#include <set>

#include "node/storage/chunk_index.hpp"
#include "node/storage/damage_log.hpp"
#include "node/storage/segment_directory.hpp"

// Unlists the records that their segment files no longer have.
namespace larkspur::storage {

// The parts of a store that a recovery brings into agreement.
struct StoreParts {
  ChunkIndex& index;
  const SegmentDirectory& segments;
  DamageLog& log;
};

using RecordFilter = std::function<bool(const RecordLocation&)>;

// Adds `locations` to the log, and has the index keep the entries that the log cannot write.
void log_damage(StoreParts store, std::span<const RecordLocation> locations);

// Logs records that are not in their segment's file. Beyond a limit, it logs the segment instead.
void log_lost_records(StoreParts store, SegmentId id, std::span<const RecordLocation> locations,
                      SegmentExtent extent);

// Resolves the log's entry of each segment whose records are all listed again. A file of the right
// size proves nothing: a restore may set the size first, and leaves holes that look like erasures.
void resolve_restored_segments(StoreParts store, const std::map<SegmentId, uint64_t>& file_sizes);

enum class RecordPart { kHeader, kWhole };

// Logs and hides those records of the segments `ids` that pass `is_suspect` and whose
// `checked_part` is not intact. Returns their number.
Result<size_t> hide_erased_records(StoreParts store, const std::set<SegmentId>& ids,
                                   const RecordFilter& is_suspect, RecordPart checked_part);

// Forgets each segment, with its records, that `file_sizes` lacks or lists as shorter than its
// indexed size. It first logs the records that the files lack.
Result<> forget_lost_segments(StoreParts store, const std::map<SegmentId, uint64_t>& file_sizes);

}  // namespace larkspur::storage
