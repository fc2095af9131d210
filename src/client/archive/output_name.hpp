#pragma once

#include <string>
#include <string_view>

#include "common/core/file.hpp"

namespace larkspur {

// The start of the names of unfinished output, and the directory that a tree's restore reserves.
inline constexpr std::string_view kPartialPrefix = ".larkspur-partial-";
inline constexpr std::string_view kStagingDirectoryName = ".larkspur-partial-tree";

// The unit in which a file system limits a name to 255.
enum class NameUnit { kByte, kUtf16 };

struct NameLimits {
  platform::NameRules rules = platform::NameRules::kWindows;
  NameUnit unit = NameUnit::kByte;
};

// Returns the name under which a file system with `rules` stores the valid manifest name `name` as
// one ordinary entry. Each byte that it would reject, drop, or take for a separator, a stream or a
// device becomes %XX, as in a URL.
std::string get_output_name(std::string_view name, platform::NameRules rules);
// As above, and a name that is too long loses its middle to '~' and a hash.
std::string get_output_name(std::string_view name, const NameLimits& limits);
// Returns each form that `get` may have given `path` on some drive.
std::vector<std::string> list_output_paths(const std::string& path);
// Returns whether every file system stores `name` unchanged.
inline bool is_portable_name(std::string_view name) {
  return get_output_name(name, NameLimits()) == name;
}

// Creates and removes entries in `directory`, because the type of a FUSE or network file system
// does not tell what is behind it. Blocks.
Result<NameLimits> probe_name_limits(const File& directory);

}  // namespace larkspur
