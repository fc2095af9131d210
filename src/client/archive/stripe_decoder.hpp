#pragma once

#include <map>

#include "client/archive/chunk_io.hpp"
#include "client/archive/manifest.hpp"

namespace larkspur {

// The stored bytes of chunks, each of which matches its address.
using DecodedChunks = std::map<ChunkAddress, Payload>;

// Computes the data or parity chunk `missing` from the first other chunks of `stripe` that arrive,
// and with it those that did not arrive. Returns kUnavailable if too many are missing. It releases
// `slot` once too many are overdue, so that a lost stripe does not delay the rebuild of others.
Task<Result<DecodedChunks>> decode_stripe(EventLoop& loop, ChunkSource& source, Stripe stripe,
                                          ChunkAddress missing, Semaphore::Permit slot = {});

}  // namespace larkspur
