#pragma once

#include <vector>

#include "archive/chunk_io.hpp"
#include "archive/link.hpp"
#include "core/event_loop.hpp"

namespace larkspur {

struct ChunkList {
  std::vector<ChunkAddress> addresses;  // Distinct and sorted.
  // Why a manifest chunk could not be read. It is listed, but the chunks below it are unknown.
  std::optional<Error> manifest_error;
};

// Lists every manifest and data chunk that reading `location` needs. Fetches only the manifest.
Task<Result<ChunkList>> list_chunks(EventLoop& loop, ChunkSource& source, LinkPath location);

}  // namespace larkspur
