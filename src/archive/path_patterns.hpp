#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace larkspur {

// In `pattern`, * stands for any text, ? for one character, and [a-z] or [!a-z] for one character
// of a set. A pattern also matches its own literal text, such as "take [1].mov".
bool matches_glob(std::string_view pattern, std::string_view text);

// Selects paths of a tree as the filters of rsync do. A pattern matches the last components of a
// path, or the whole path if it starts with '/', and only a directory if it ends with '/'. The
// component ** stands for any number of components. A match of a directory covers all paths below
// it. Letter case matters, and the Unicode normalization form does not.
class PathPatterns {
 public:
  PathPatterns() = default;
  explicit PathPatterns(const std::vector<std::string>& patterns);

  bool is_empty() const { return patterns_.empty(); }
  // `path` is relative to the root, which no pattern matches.
  bool matches(std::string_view path, bool is_directory = false) const;
  // Returns false only if no path below `directory_path` matches.
  bool may_match_below(std::string_view directory_path) const;

 private:
  struct Pattern {
    std::vector<std::string> components;
    bool requires_directory = false;
  };

  std::vector<Pattern> patterns_;
};

}  // namespace larkspur
