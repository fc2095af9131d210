#pragma once

#include "client/mhl/tree_hasher.hpp"

namespace larkspur::mhl {

struct WrittenGenerations {
  std::vector<std::filesystem::path> paths;  // That of the tree's root is last.
  std::vector<std::string> omitted_paths;    // Of the files whose names XML cannot represent.

  // Requires an omitted path.
  std::string describe_omissions() const;
};

// Records a transfer of `files` to the tree `root`, which has `records`. Each history in the
// tree gets a generation with its own files, to which the history above it refers, and `root` gets
// a history if it has none. Blocks.
Result<WrittenGenerations> write_generations(const TreeRecords& records, const HashedFiles& files,
                                             const std::filesystem::path& root,
                                             int64_t unix_time_s);

}  // namespace larkspur::mhl
