#include "archive/path_patterns.hpp"

#include <algorithm>
#include <filesystem>
#include <optional>
#include <ranges>

#include "core/unicode.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kAnyComponents = "**";

// Removes one UTF-8 sequence from `text`. Such sequences sort as their code points do.
std::string_view take_character(std::string_view& text) {
  size_t size = 1;
  while (size < text.size() && (text[size] & 0xc0) == 0x80) ++size;
  const std::string_view character = text.substr(0, size);
  text.remove_prefix(size);
  return character;
}

bool is_in_set(std::string_view set, std::string_view character) {
  while (!set.empty()) {
    const std::string_view first = take_character(set);
    std::string_view last = first;
    if (set.size() > 1 && set.starts_with('-')) {
      set.remove_prefix(1);
      last = take_character(set);
    }
    if (first <= character && character <= last) return true;
  }
  return false;
}

// Removes one element other than * from `pattern`, and returns whether it matches `character`.
bool match_element(std::string_view& pattern, std::string_view character) {
  const bool is_negated = pattern.starts_with("[!") || pattern.starts_with("[^");
  const size_t set_start = is_negated ? 2 : 1;
  const size_t set_end = pattern.find(']', set_start + 1);
  if (!pattern.starts_with('[') || set_end == std::string_view::npos) {
    const std::string_view element = take_character(pattern);
    return element == "?" || element == character;
  }
  const std::string_view set = pattern.substr(set_start, set_end - set_start);
  pattern.remove_prefix(set_end + 1);
  return is_in_set(set, character) != is_negated;
}

std::vector<std::string> split_path(std::string_view path) {
  std::vector<std::string> components;
  const std::string normalized = normalize_unicode(path);
  for (const auto range : std::views::split(normalized, '/')) {
    const std::string_view component(range.begin(), range.end());
    if (!component.empty() && component != ".") components.emplace_back(component);
  }
  return components;
}

// In the order of increasing coverage.
enum class PathMatch { kNone, kPossibleBelow, kPath, kAncestor };

// Runs the pattern as a nondeterministic automaton whose state is the index of a component.
PathMatch match_path(const std::vector<std::string>& pattern,
                     const std::vector<std::string>& names) {
  std::vector<bool> states(pattern.size() + 1);
  states.front() = true;
  for (const std::string& name : names) {
    if (states.back()) return PathMatch::kAncestor;
    std::vector<bool> next_states(states.size());
    for (size_t index = 0; index < pattern.size(); ++index) {
      if (!states[index]) continue;
      if (pattern[index] == kAnyComponents) next_states[index] = states[index + 1] = true;
      if (matches_glob(pattern[index], name)) next_states[index + 1] = true;
    }
    states = std::move(next_states);
  }
  if (states.back()) return PathMatch::kPath;
  return std::ranges::count(states, true) > 0 ? PathMatch::kPossibleBelow : PathMatch::kNone;
}

}  // namespace

bool matches_glob(std::string_view pattern, std::string_view text) {
  if (pattern == text) return true;
  // After a mismatch only the last * needs to take one more character, so the time is quadratic.
  std::optional<std::string_view> pattern_after_star;
  std::string_view text_after_star;
  while (!text.empty()) {
    if (pattern.starts_with('*')) {
      pattern.remove_prefix(1);
      pattern_after_star = pattern;
      text_after_star = text;
    } else if (pattern.empty() || !match_element(pattern, take_character(text))) {
      if (!pattern_after_star) return false;
      take_character(text_after_star);
      pattern = *pattern_after_star;
      text = text_after_star;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

PathPatterns::PathPatterns(const std::vector<std::string>& patterns) {
  for (const std::string& native_pattern : patterns) {
    const std::string text = std::filesystem::path(native_pattern).generic_string();
    Pattern pattern{split_path(text), text.ends_with('/')};
    if (pattern.components.empty()) continue;
    if (!text.starts_with('/') && !text.starts_with("./")) {
      pattern.components.emplace(pattern.components.begin(), kAnyComponents);
    }
    patterns_.push_back(std::move(pattern));
  }
}

bool PathPatterns::matches(std::string_view path, bool is_directory) const {
  if (is_empty()) return false;
  const std::vector<std::string> names = split_path(path);
  return std::ranges::any_of(patterns_, [&](const Pattern& pattern) {
    const bool accepts_path = is_directory || !pattern.requires_directory;
    return match_path(pattern.components, names) >=
           (accepts_path ? PathMatch::kPath : PathMatch::kAncestor);
  });
}

bool PathPatterns::may_match_below(std::string_view directory_path) const {
  const std::vector<std::string> names = split_path(directory_path);
  return std::ranges::any_of(patterns_, [&](const Pattern& pattern) {
    return match_path(pattern.components, names) != PathMatch::kNone;
  });
}

}  // namespace larkspur
