#pragma once

#include "client/archive/reader.hpp"

namespace larkspur {

// Resolves the target of the symbolic link `link` within the tree `root`. Returns the size of the
// longest prefix of that target whose components all name entries of the tree.
Task<Result<size_t>> measure_internal_prefix(ArchiveReader& reader, Entry root, TreeEntry link);

}  // namespace larkspur
