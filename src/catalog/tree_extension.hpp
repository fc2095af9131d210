#pragma once

#include "archive/reader.hpp"

namespace larkspur {

// Returns whether the directory `link` has every entry of the directory `earlier_link` at its path,
// with the same chunks and redundancy. Only the chain file of an ASC MHL history may have grown.
// It reads only the blocks that differ, and fails only if one cannot be read now.
Task<Result<bool>> is_tree_extension(ArchiveReader& reader, Link earlier_link, Link link);

}  // namespace larkspur
