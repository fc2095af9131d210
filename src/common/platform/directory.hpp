#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "common/platform/file.hpp"

// Blocking operations below an open directory. A `name` is in UTF-8 on Windows, may have several
// components that '/' separates, and is not followed if its last component is a symbolic link.
namespace larkspur::platform {

// A new file is private on Linux and macOS until set_mode. On Windows it inherits its permissions.
SystemResult<FileHandle> open_child(const FileHandle& directory, const std::string& name,
                                    FileAccess access);
// Opens a subdirectory only to address its entries, which needs no permission to list them.
SystemResult<FileHandle> open_for_lookup(const FileHandle& directory, const std::string& name);
// The umask applies to `mode`. On Windows the new directory inherits its permissions instead.
SystemResult<> create_child_directory(const FileHandle& directory, const std::string& name,
                                      FileMode mode);
SystemResult<> create_directory(const std::filesystem::path& path, FileMode mode);
// Fails with not_supported on Windows, where a link needs a privilege and can name a server.
SystemResult<> create_symbolic_link(const FileHandle& directory, const std::string& name,
                                    const std::string& target);
SystemResult<> set_link_time(const FileHandle& directory, const std::string& name, Timestamp time);
// Lets the owner open a read-only file for writing.
SystemResult<> make_writable(const FileHandle& directory, const std::string& name);

enum class Overwrite { kNo, kYes };

// With Overwrite::kNo it fails with file_exists if `new_name` exists. Atomic, except on a file
// system without an exclusive rename: there a crash may leave both names, or, without hard links, a
// power loss or a disconnection may leave `new_name` as an empty file.
SystemResult<> rename_child(const FileHandle& old_directory, const std::string& old_name,
                            const FileHandle& new_directory, const std::string& new_name,
                            Overwrite overwrite);
// Returns the names without "." and "..", in no particular order.
SystemResult<std::vector<std::string>> list_names(const FileHandle& directory);
// Returns whether list_names returns Unicode NFD whatever form a name was written in, as macOS does
// on camera cards.
bool decomposes_names(const FileHandle& directory);
// Returns whether a convention or its own attributes reserve the directory `resolved_path` for
// mounting a drive. See also read_mount_configuration.
bool is_designated_mount_point(const std::filesystem::path& resolved_path);
// Returns paths whose parents are resolved.
std::vector<std::filesystem::path> list_mount_points();
// Returns the serial number or UUID of the file system of `path`, or "" if it is unknown.
std::string get_volume_id(const std::filesystem::path& path);
// Returns an id that changes when the medium of `path` is removed or the system restarts, or "" if
// it is unknown. A clone of the medium never has it.
std::string get_insertion_id(const std::filesystem::path& path);
// Removes a file or a tree. An absent `path` is no error.
SystemResult<> remove_tree(const std::filesystem::path& path);

// The names that a file system stores unchanged. Unlike kWindows, kWindowsCharacters allows device
// names and a final dot or space.
enum class NameRules { kAnyBytes, kUnicode, kWindowsCharacters, kWindows };

struct FileSystemTraits {
  NameRules name_rules = NameRules::kAnyBytes;
  // sync_file_system makes all files durable, which is faster than syncing each one.
  bool can_sync_at_once = false;
  // A driver in user space may report a failed write at the sync of any file, and keep answering
  // reads with the bytes that it has not written.
  bool has_user_space_driver = false;
  // Every write sets a file's change time, which no program can set back.
  bool has_change_times = false;
  // Each is absent if the file system has no fixed total.
  std::optional<uint64_t> free_size;
  std::optional<uint64_t> free_inode_count;
};

// A file system that does not describe itself gets the defaults.
FileSystemTraits get_file_system_traits(const FileHandle& directory);
// Requires FileSystemTraits::can_sync_at_once.
SystemResult<> sync_file_system(const FileHandle& directory);

}  // namespace larkspur::platform
