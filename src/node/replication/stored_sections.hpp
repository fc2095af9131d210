#pragma once

#include "common/protocol/chunk_store.hpp"

namespace larkspur::replication {

// Returns the sections outside `skipped_range` in which `store` has a chunk, in address order.
Task<Result<std::vector<AddressRange>>> list_stored_sections(
    ChunkStore& store, int section_depth, std::optional<AddressRange> skipped_range);

}  // namespace larkspur::replication
