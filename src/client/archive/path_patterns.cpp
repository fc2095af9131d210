#include "client/archive/path_patterns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <locale>
#include <map>
#include <optional>

#include "client/archive/link.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

// Removes one UTF-8 sequence from `text`. Such sequences sort as their code points do.
std::string_view take_character(std::string_view& text) {
  size_t size = 1;
  while (size < text.size() && (text[size] & 0xc0) == 0x80) ++size;
  const std::string_view character = text.substr(0, size);
  text.remove_prefix(size);
  return character;
}

// As take_character, and skips a backslash before the character.
std::string_view take_literal(std::string_view& pattern) {
  if (pattern.size() > 1 && pattern.starts_with('\\')) pattern.remove_prefix(1);
  return take_character(pattern);
}

bool is_in_class(std::string_view name, std::string_view character) {
  using Type = std::ctype<char>;
  static const std::map<std::string_view, Type::mask> kMasks = {
      {"alnum", Type::alnum}, {"alpha", Type::alpha}, {"blank", Type::blank},
      {"cntrl", Type::cntrl}, {"digit", Type::digit}, {"graph", Type::graph},
      {"lower", Type::lower}, {"print", Type::print}, {"punct", Type::punct},
      {"space", Type::space}, {"upper", Type::upper}, {"xdigit", Type::xdigit}};
  const auto mask = kMasks.find(name);
  return mask != kMasks.end() &&
         std::use_facet<Type>(std::locale::classic()).is(mask->second, character.front());
}

// Removes the set at the start of `pattern`. Returns nullopt, and removes nothing, if it has no
// end.
std::optional<bool> match_set(std::string_view& pattern, std::string_view character) {
  const bool is_negated = pattern.starts_with("[!") || pattern.starts_with("[^");
  std::string_view set = pattern.substr(is_negated ? 2 : 1);
  bool is_member = false;
  while (!set.empty()) {
    if (const size_t end = set.find(":]", 2); set.starts_with("[:") && end != set.npos) {
      is_member = is_member || is_in_class(set.substr(2, end - 2), character);
      set.remove_prefix(end + 2);
    } else {
      const std::string_view first = take_literal(set);
      std::string_view last = first;
      if (set.size() > 1 && set.starts_with('-') && set[1] != ']') {
        set.remove_prefix(1);
        last = take_literal(set);
      }
      is_member = is_member || (first <= character && character <= last);
    }
    if (set.starts_with(']')) {
      pattern = set.substr(1);
      return is_member != is_negated;
    }
  }
  return std::nullopt;
}

// Removes one element other than * from `pattern`, and returns whether it matches `character`.
bool match_element(std::string_view& pattern, std::string_view character) {
  if (pattern.starts_with('[')) {
    if (const auto is_match = match_set(pattern, character)) return *is_match && character != "/";
  }
  const bool is_wildcard = pattern.starts_with('?');
  return take_literal(pattern) == character || (is_wildcard && character != "/");
}

size_t count_leading_stars(std::string_view pattern) {
  return std::min(pattern.find_first_not_of('*'), pattern.size());
}

// Removes empty components and ".".
std::string normalize_path(std::string_view path) {
  return normalize_unicode(fmt::to_string(fmt::join(split_path(path), "/")));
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

void PathPatterns::Pattern::enter_state(std::vector<bool>& states, size_t offset) const {
  states[offset] = true;
  const std::string_view rest = std::string_view(text).substr(offset);
  if (is_literal || !rest.starts_with('*')) return;
  states[offset + count_leading_stars(rest)] = true;
  if (syntax == PatternSyntax::kGitignore && rest.starts_with("**/") &&
      (offset == 0 || text[offset - 1] == '/')) {
    enter_state(states, offset + 3);
  }
}

std::vector<bool> PathPatterns::Pattern::advance_states(const std::vector<bool>& states,
                                                        std::string_view character) const {
  std::vector<bool> next_states(states.size());
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (!states[offset]) continue;
    std::string_view rest = std::string_view(text).substr(offset);
    if (const size_t star_count = count_leading_stars(rest); star_count > 0 && !is_literal) {
      if (star_count > 1 || character != "/") {
        next_states[offset] = next_states[offset + star_count] = true;
      }
    } else if (is_literal ? take_character(rest) == character : match_element(rest, character)) {
      enter_state(next_states, text.size() - rest.size());
    }
  }
  return next_states;
}

PathPatterns::PathMatch PathPatterns::Pattern::match_path(std::string_view path) const {
  if (text.empty()) return PathMatch::kNone;
  if (path.empty()) return PathMatch::kPossibleBelow;
  std::vector<bool> states(text.size() + 1);
  enter_state(states, 0);
  while (!path.empty()) {
    const std::string_view character = take_character(path);
    if (character == "/" && states.back()) return PathMatch::kAncestor;
    states = advance_states(states, character);
    if (character == "/" && !is_anchored) enter_state(states, 0);
  }
  if (states.back()) return PathMatch::kPath;
  return !is_anchored || std::ranges::count(advance_states(states, "/"), true) > 0
             ? PathMatch::kPossibleBelow
             : PathMatch::kNone;
}

PathPatterns::PathPatterns(const std::vector<std::string>& patterns, PatternSyntax syntax) {
  const bool is_rsync = syntax == PatternSyntax::kRsync;
  for (const std::string& native_pattern : patterns) {
    const std::string text =
        is_rsync ? std::filesystem::path(native_pattern).generic_string() : native_pattern;
    Pattern pattern{.text = normalize_path(text),
                    .is_anchored = text.starts_with('/') || text.starts_with("./"),
                    .requires_directory = text.ends_with('/'),
                    .syntax = syntax};
    if (!is_rsync) {
      pattern.is_anchored = pattern.is_anchored || pattern.text.contains('/');
      patterns_.push_back(std::move(pattern));
      continue;
    }
    if (pattern.text.ends_with("/***")) {
      pattern.text.resize(pattern.text.size() - 4);
      pattern.requires_directory = true;
    }
    if (const size_t count = count_leading_stars(pattern.text);
        !pattern.is_anchored && count > 1 && pattern.text[count] == '/') {
      pattern.text.erase(0, count + 1);
    }
    // Without a wildcard, a backslash is an ordinary character.
    if (text.find_first_of("*?[") != text.npos) patterns_.push_back(pattern);
    pattern.is_literal = true;
    patterns_.push_back(std::move(pattern));
  }
}

void PathPatterns::add_path(std::string_view path) {
  patterns_.push_back({.text = normalize_path(path), .is_anchored = true, .is_literal = true});
}

bool PathPatterns::matches(std::string_view path, bool is_directory) const {
  if (is_empty()) return false;
  const std::string normalized = normalize_path(path);
  return std::ranges::any_of(patterns_, [&](const Pattern& pattern) {
    const bool accepts_path = is_directory || !pattern.requires_directory;
    return pattern.match_path(normalized) >=
           (accepts_path ? PathMatch::kPath : PathMatch::kAncestor);
  });
}

bool PathPatterns::may_match_below(std::string_view directory_path) const {
  const std::string normalized = normalize_path(directory_path);
  return std::ranges::any_of(patterns_, [&](const Pattern& pattern) {
    return pattern.match_path(normalized) != PathMatch::kNone;
  });
}

}  // namespace larkspur
