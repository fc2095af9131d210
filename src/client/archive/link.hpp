#pragma once

#include <string>
#include <string_view>

#include "client/archive/manifest.hpp"

namespace larkspur {

// The capability to read one manifest entry and everything below it, and nothing else.
struct Link {
  Slice record;

  // Returns kInvalidLink, or kUnsupportedVersion for a newer format.
  static Result<Link> from_text(std::string_view text);
  std::string to_text() const;
  bool operator==(const Link&) const = default;
};

// "LINK" or "LINK/PATH".
struct LinkPath {
  Link link;
  std::string path;

  static Result<LinkPath> from_text(std::string_view text);
};

// Returns the names in `path`, without empty ones and ".".
std::vector<std::string> split_path(std::string_view path);
std::string join_path(std::span<const std::string> names);
// Returns the deepest path that is at or above both.
std::string find_common_path(std::string_view left, std::string_view right);
// Returns whether `path` is `directory` or below it.
bool is_within_path(std::string_view path, std::string_view directory);

}  // namespace larkspur
