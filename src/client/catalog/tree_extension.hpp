#pragma once

#include "client/archive/reader.hpp"

namespace larkspur {

// Returns whether the directory `link` has every entry of the directory `earlier_link` at its path,
// with the same chunks and redundancy. Only the chain file of an ASC MHL history may have grown.
// It reads only the blocks that differ, and fails only if one cannot be read now.
//
// `earlier_reader` reads `earlier_link`. An entry for whose chunk it returns kNotFound is lost, so
// that `link` may have anything at its path.
Task<Result<bool>> is_tree_extension(ArchiveReader& earlier_reader, Link earlier_link,
                                     ArchiveReader& reader, Link link);
// The same for two directories at any path.
Task<Result<bool>> is_directory_extension(ArchiveReader& reader, Entry earlier, Entry later);

}  // namespace larkspur
