#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace larkspur {

// In `pattern`, * stands for any text, ? for one character, and [a-z] or [!a-z] for one character
// of a set. A pattern also matches its own literal text, such as "take [1].mov".
bool matches_glob(std::string_view pattern, std::string_view text);

enum class PatternSyntax {
  kRsync,
  // A '/' before its end anchors a pattern, and the component ** also matches no component.
  kGitignore,
};

// Selects paths of a tree as the filters of rsync do. A pattern matches the last components of a
// path, or the whole path if it starts with '/', and only a directory if it ends with '/'. Only **
// matches a '/'. A match of a directory covers all paths below it. Letter case matters, and the
// Unicode normalization form does not. Unlike in rsync, a pattern also matches its literal text.
class PathPatterns {
 public:
  PathPatterns() = default;
  explicit PathPatterns(const std::vector<std::string>& patterns,
                        PatternSyntax syntax = PatternSyntax::kRsync);

  // Adds a pattern for exactly `path`, whatever characters it has.
  void add_path(std::string_view path);

  bool is_empty() const { return patterns_.empty(); }
  // `path` is relative to the root, which no pattern matches.
  bool matches(std::string_view path, bool is_directory = false) const;
  // Returns false only if no path below `directory_path` matches.
  bool may_match_below(std::string_view directory_path) const;

 private:
  // In the order of increasing coverage.
  enum class PathMatch { kNone, kPossibleBelow, kPath, kAncestor };

  // A nondeterministic automaton whose states are the offsets in `text`.
  struct Pattern {
    std::string text;
    bool is_anchored = false;
    bool requires_directory = false;
    bool is_literal = false;
    PatternSyntax syntax = PatternSyntax::kRsync;

    PathMatch match_path(std::string_view path) const;
    // Sets `offset`, and the states that follow from it without a character.
    void enter_state(std::vector<bool>& states, size_t offset) const;
    std::vector<bool> advance_states(const std::vector<bool>& states,
                                     std::string_view character) const;
  };

  std::vector<Pattern> patterns_;
};

}  // namespace larkspur
