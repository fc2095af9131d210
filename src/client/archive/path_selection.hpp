#pragma once

#include <string_view>
#include <unordered_set>

namespace larkspur {

// A set of paths below the root of a tree, with '/' as their separator. It keeps 64-bit hashes.
class PathSelection {
 public:
  // Also adds the directories above `path`, but nothing below it.
  void add_path(std::string_view path) {
    while (!path.empty() && hashes_.insert(Hash()(path)).second && path.contains('/'))
      path = path.substr(0, path.rfind('/'));
  }
  // The root, whose path is empty, is always selected.
  bool contains(std::string_view path) const {
    return path.empty() || hashes_.contains(Hash()(path));
  }
  // Does not count the root.
  size_t get_path_count() const { return hashes_.size(); }

 private:
  using Hash = std::hash<std::string_view>;

  std::unordered_set<size_t> hashes_;
};

}  // namespace larkspur
