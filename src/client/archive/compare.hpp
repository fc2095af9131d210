#pragma once

#include "client/archive/failure_list.hpp"
#include "client/archive/reader.hpp"
#include "client/archive/tree_update.hpp"

namespace larkspur {

// Receives the bytes of a file that were read from its device, concurrently and in any order.
// An empty file has one empty piece.
using PieceVisitor = std::function<Task<>(const SourceEntry& file, uint64_t offset, Payload bytes)>;

// Rereads the whole source from its device and returns the paths whose presence, type, content or
// link target differs from the tree `root`. Times and modes are not compared, because on a FAT card
// they depend on how it is mounted. `visit` gets the chunks that the source reproduces.
// With `names`, `root` is the result of an update, and so may have further entries.
Task<Result<FailureList>> compare_tree(ArchiveReader& reader, Entry root,
                                       const SourceSnapshot& source, ProgressCallback on_progress,
                                       ChunkVisitor visit, PieceVisitor visit_piece = {},
                                       const StoredNames* names = nullptr);

}  // namespace larkspur
