#pragma once

#include <set>
#include <vector>

#include "archive/reader.hpp"

namespace larkspur {

struct ChunkList {
  std::vector<ChunkAddress> addresses;  // Distinct and sorted.
  // Why a manifest chunk could not be read. It is listed, but the chunks below it are unknown.
  std::optional<Error> manifest_error;
};

// Receives a file and those of its pieces that the manifest still names.
using FileVisitor = std::function<void(const TreeEntry& file, const std::vector<Slice>& pieces)>;

// Lists every manifest and data chunk that reading `location` needs, with their mirrors and parity.
// Fetches only the manifest.
Task<Result<ChunkList>> list_chunks(EventLoop& loop, ChunkSource& source, LinkPath location,
                                    FileVisitor on_file = {});

// Returns for those of `addresses` that list_chunks lists the slice that ChunkLoader::rebuild_chunk
// needs.
Task<Result<std::map<ChunkAddress, Slice>>> find_slices(EventLoop& loop, ChunkSource& source,
                                                        LinkPath location,
                                                        std::set<ChunkAddress> addresses);

}  // namespace larkspur
