#pragma once

#include <set>

#include "client/archive/chunk_list.hpp"
#include "client/archive/writer.hpp"

// Gives a stored upload its full redundancy, without its source.
namespace larkspur {

// Rebuilds and stores as many of the chunks of `slices` as it can, and returns their addresses. An
// error of one chunk, other than too many missing ones, is returned after the others are stored.
Task<Result<std::set<ChunkAddress>>> restore_slices(EventLoop& loop, ChunkSource& source,
                                                    const SliceMap& slices);

// Rebuilds the `missing` data, parity and manifest chunks of `location`, and stores them again.
// Returns those that too many other chunks are missing for.
Task<Result<std::vector<ChunkAddress>>> restore_missing_chunks(EventLoop& loop, ChunkSource& source,
                                                               LinkPath location,
                                                               std::set<ChunkAddress> missing);

// Stores the tree of `root` as write_tree would store its source. Under the key of the original
// upload, only parity and manifest chunks can be new. A file that has parity keeps its chunks: it
// was added to a project later, and would shift the packs and stripes of the other files.
Task<Result<Link>> rewrite_tree(WriteContext context, ArchiveReader& reader, Entry root);

}  // namespace larkspur
