#pragma once

#include "ledger/census.hpp"

namespace larkspur::ledger {

// Returns whether the chunk `address` was not saved at `save_time`: no node claims a copy, and a
// majority of the close group of that time has been online since and denies having one. A saved
// chunk has the receipts of another majority, so an outage of its holders gives false. So does a
// `save_time` before this process's first census.
Task<bool> is_chunk_absent(const Context& context, const Census& census, ChunkAddress address,
                           TimePoint save_time);

}  // namespace larkspur::ledger
