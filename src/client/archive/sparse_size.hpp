#pragma once

#include "client/archive/selection_cursor.hpp"

namespace larkspur {

// Returns a lower bound of the bytes of the selected files that are pieces of zeros, and so need no
// space in a sparse file. Fetches the manifest and a few pieces.
Task<uint64_t> sum_zero_pieces(ArchiveReader& reader, Entry root, PathPatterns included);

}  // namespace larkspur
