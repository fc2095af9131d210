#pragma once

#include "client/archive/reader.hpp"

namespace larkspur::cache {

// Returns the files of `link` that can have the content of a file at or below `pinned`, also in
// other chunks. It reads no content: such a file has the same size and full pieces, or, without a
// full piece, the same size and path.
Task<Result<std::vector<Entry>>> list_equal_files(ArchiveReader& reader, LinkPath pinned,
                                                  Link link);

}  // namespace larkspur::cache
