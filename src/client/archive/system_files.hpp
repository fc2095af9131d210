#pragma once

#include <string_view>

#include "client/archive/reader.hpp"

// The entries that operating systems create on a drive by themselves.
namespace larkspur {

// Returns whether the entry is system metadata, which an upload omits: it is on a fixed list,
// and has none of the user's content. `size` is the total of the files at and below the entry,
// without those of is_system_store. Trash and recovered files are not metadata.
bool is_system_metadata(std::string_view name, EntryType type, uint64_t size);
// Returns whether `name`, in the metadata directory `directory_name`, is an index or a log of the
// system, which grows with the drive.
bool is_system_store(std::string_view directory_name, std::string_view name);
// Returns whether an entry of that name is system metadata for some type and size.
bool may_be_system_metadata(std::string_view name);
// Returns whether the file at `path` is system metadata, or is below such a directory.
bool is_in_system_metadata(std::string_view path, uint64_t size);
// Uploads of releases up to 0.3.0 contain system metadata. Returns whether `item`, which `cursor`
// has just returned, is such an entry, and makes `cursor` omit those below it then.
bool skip_system_metadata(TreeCursor& cursor, const TreeEntry& item);

// Where a drive has no extended attributes, macOS keeps those of NAME in the file "._NAME".
inline constexpr std::string_view kAppleDoublePrefix = "._";

// Returns whether an operating system creates entries of this name, as metadata or to keep deleted
// and recovered files.
bool is_system_name(std::string_view name);
// Returns whether `path`, relative to the root of a drive, is one of the files in which an
// operating system describes that very drive. Deleted and recovered files are not.
bool is_drive_metadata(std::string_view path);

}  // namespace larkspur
