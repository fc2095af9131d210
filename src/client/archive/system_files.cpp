#include "client/archive/system_files.hpp"

#include <algorithm>
#include <array>

#include "client/archive/link.hpp"

namespace larkspur {
namespace {

constexpr auto kMetadataDirectoryNames = std::to_array<std::string_view>(
    {".Spotlight-V100", ".TemporaryItems", ".fseventsd", "System Volume Information"});
constexpr auto kMetadataFileNames = std::to_array<std::string_view>(
    {".DS_Store", ".apdisk", "Desktop.ini", "Thumbs.db", "desktop.ini", "ehthumbs.db"});
// These keep deleted files, earlier versions and recovered files.
constexpr auto kRecoveryDirectoryNames = std::to_array<std::string_view>(
    {"$RECYCLE.BIN", "$Recycle.Bin", ".DocumentRevisions-V100", "lost+found"});

// A larger file is saved whatever its name is.
constexpr uint64_t kMaxMetadataFileSize = 16 * kMiB;
// A program that crashed may have left a recording in .TemporaryItems, and other systems show
// "System Volume Information" as an ordinary directory, into which a user may drop a clip.
constexpr uint64_t kMaxMetadataDirectorySize = 64 * kKiB;
// The size that macOS allocates for attributes. A larger file has a resource fork, which is
// content.
constexpr uint64_t kMaxAppleDoubleSize = 4096;

bool contains_name(std::span<const std::string_view> names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

}  // namespace

bool is_system_metadata(std::string_view name, EntryType type, uint64_t size) {
  if (type == EntryType::kDirectory)
    return contains_name(kMetadataDirectoryNames, name) && size <= kMaxMetadataDirectorySize;
  if (type != EntryType::kFile) return false;
  if (name.starts_with(kAppleDoublePrefix)) return size <= kMaxAppleDoubleSize;
  return contains_name(kMetadataFileNames, name) && size <= kMaxMetadataFileSize;
}

bool is_system_store(std::string_view directory_name, std::string_view name) {
  if (directory_name == ".Spotlight-V100") return name == "Store-V1" || name == "Store-V2";
  constexpr size_t kEventIdDigitCount = 16;
  return directory_name == ".fseventsd" && name.size() == kEventIdDigitCount &&
         name.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

bool may_be_system_metadata(std::string_view name) {
  return is_system_metadata(name, EntryType::kFile, 0) ||
         is_system_metadata(name, EntryType::kDirectory, 0);
}

bool is_in_system_metadata(std::string_view path, uint64_t size) {
  const std::vector<std::string> names = split_path(path);
  if (std::ranges::adjacent_find(names, is_system_store) != names.end()) return true;
  return std::ranges::any_of(names, [&](const std::string& name) {
    return is_system_metadata(
        name, &name == &names.back() ? EntryType::kFile : EntryType::kDirectory, size);
  });
}

bool skip_system_metadata(TreeCursor& cursor, const TreeEntry& item) {
  const Metadata& metadata = item.entry.metadata;
  // The totals of a directory include its stores. Whatever else it has is in the upload.
  const bool is_directory = metadata.type == EntryType::kDirectory;
  const uint64_t size = is_directory ? 0 : item.entry.get_totals().size;
  if (!is_system_metadata(metadata.name, metadata.type, size)) return false;
  if (is_directory) cursor.skip_directory();
  return true;
}

bool is_system_name(std::string_view name) {
  if (name.starts_with(kAppleDoublePrefix)) name.remove_prefix(kAppleDoublePrefix.size());
  return name == "." || name.starts_with(".Trash") || contains_name(kMetadataFileNames, name) ||
         contains_name(kMetadataDirectoryNames, name) ||
         contains_name(kRecoveryDirectoryNames, name);
}

bool is_drive_metadata(std::string_view path) {
  const std::string_view first_name = path.substr(0, path.find('/'));
  const std::string_view last_name = path.substr(path.rfind('/') + 1);
  const bool has_user_files =
      first_name.starts_with(".Trash") || first_name.starts_with('$') || first_name == "lost+found";
  return is_system_name(first_name) &&
         (!has_user_files || is_system_metadata(last_name, EntryType::kFile, 0));
}

}  // namespace larkspur
