#pragma once

#include <vector>

#include "placement/key_pattern.hpp"
#include "protocol/chunk_store.hpp"

// Queries of a ChunkStore's index by KeyPattern.
namespace larkspur::placement {

Task<Result<bool>> contains_chunk(ChunkStore& store, ChunkAddress address);

// Returns the first `limit` chunks that match `pattern` and whose address exceeds `after`.
Task<Result<std::vector<ChunkEntry>>> list_pattern(ChunkStore& store, KeyPattern pattern,
                                                   std::optional<ChunkAddress> after, size_t limit);

// Returns one summary per pattern. Each costs the lesser of a summary per range of the pattern and
// a scan of its enclosing range.
Task<Result<std::vector<RangeSummary>>> summarize_patterns(ChunkStore& store,
                                                           std::vector<KeyPattern> patterns);

}  // namespace larkspur::placement
