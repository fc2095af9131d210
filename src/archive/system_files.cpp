#include "archive/system_files.hpp"

#include <algorithm>
#include <array>

#include "archive/link.hpp"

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
constexpr uint64_t kMaxTemporaryItemsSize = 64 * kKiB;
// The size that macOS allocates for attributes. A larger file has a resource fork, which is
// content.
constexpr uint64_t kMaxAppleDoubleSize = 4096;

bool contains_name(std::span<const std::string_view> names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

}  // namespace

bool is_system_metadata(std::string_view name, EntryType type, uint64_t size) {
  if (type == EntryType::kDirectory) {
    // A program that crashed while it saved a recording may have left it in .TemporaryItems.
    return contains_name(kMetadataDirectoryNames, name) &&
           (name != ".TemporaryItems" || size <= kMaxTemporaryItemsSize);
  }
  if (type != EntryType::kFile) return false;
  if (name.starts_with(kAppleDoublePrefix)) return size <= kMaxAppleDoubleSize;
  return contains_name(kMetadataFileNames, name) && size <= kMaxMetadataFileSize;
}

bool may_be_system_metadata(std::string_view name) {
  return is_system_metadata(name, EntryType::kFile, 0) ||
         is_system_metadata(name, EntryType::kDirectory, 0);
}

bool is_in_system_metadata(std::string_view path, uint64_t size) {
  const std::vector<std::string> names = split_path(path);
  return std::ranges::any_of(names, [&](const std::string& name) {
    return is_system_metadata(
        name, &name == &names.back() ? EntryType::kFile : EntryType::kDirectory, size);
  });
}

bool skip_system_metadata(TreeCursor& cursor, const TreeEntry& item) {
  const Metadata& metadata = item.entry.metadata;
  if (!is_system_metadata(metadata.name, metadata.type, item.entry.get_totals().size)) return false;
  if (metadata.type == EntryType::kDirectory) cursor.skip_directory();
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
