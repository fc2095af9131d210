#pragma once

#include "client/archive/path_patterns.hpp"
#include "client/mhl/hash_list.hpp"

namespace larkspur::mhl {

// A list or a history in a directory above a tree.
struct OuterList {
  std::string path;  // Relative to the root of the tree, such as "../offload.mhl".
  // Only the files and nested histories of the tree, and the generations that are missing between
  // it and the list. The paths are relative to its root.
  Result<HashList> content;
};

// Returns the lists above `resolved_root` that name a file of that tree, or may do so and cannot be
// read. It ends at the root of the drive, because a list above a mount point can describe any card
// that was mounted there. `excluded` applies to the name of each list. Blocks.
std::vector<OuterList> read_outer_lists(const std::filesystem::path& resolved_root,
                                        const PathPatterns& excluded);

}  // namespace larkspur::mhl
