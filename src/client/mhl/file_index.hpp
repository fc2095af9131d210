#pragma once

#include <map>
#include <span>

#include "client/mhl/hash_list.hpp"

namespace larkspur::mhl {

// The paths of a list that start with `listed_prefix` are in the tree below `tree_prefix`. Each is
// empty or ends with '/'.
struct PathMapping {
  std::string listed_prefix;
  std::string tree_prefix;

  auto operator<=>(const PathMapping&) const = default;
};

// Appends `path` to `prefix`. Replaces its Windows separators, trims its white space, and resolves
// its ".." where that is possible.
std::string normalize_listed_path(std::string_view path, std::string_view prefix = "");

// Finds the regular file of a tree that a path in a list stands for.
class FileIndex {
 public:
  struct File {
    std::string path;  // Relative to the root of the tree.
    uint64_t size = 0;
  };

  // `path` is that of `file`, or of a symbolic link to it.
  void add_path(const std::string& path, const File& file);

  // Without an exact match, accepts another Unicode normalization form, the names that `get` gives
  // on any drive, and another letter case. Returns null if there is no such file.
  const File* find_file(const std::string& path) const;

  // For a list in `directory_prefix` whose paths are not relative to it: returns the mapping under
  // which the tree has the most of `files`, or nullopt if it has none of their names.
  std::optional<PathMapping> infer_mapping(std::span<const ListedFile> files,
                                           std::string_view directory_prefix) const;

 private:
  using FileMap = std::map<std::string, File>;

  const File* find_normalized(const std::string& path) const;

  FileMap files_;
  // By the result of fold_case for the path, and for its last component.
  std::multimap<std::string, const FileMap::value_type*> folded_paths_;
  std::multimap<std::string, const FileMap::value_type*> folded_names_;
};

}  // namespace larkspur::mhl
