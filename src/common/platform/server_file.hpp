#pragma once

#include <optional>

#include "common/platform/file.hpp"

// File operations that only nodes and the ledger need. They exist on Linux alone.
namespace larkspur::platform {

// Makes later reads and writes bypass the page cache and read no further than requested. A file
// system that refuses keeps buffered I/O, which has the same results.
void bypass_page_cache(const FileHandle& file);
// As sync_durably, but omits metadata that reading the file does not need.
SystemResult<> sync_data(const FileHandle& file);
// Writes `head` and then `tail` with one request to the disk. May write fewer bytes.
SystemResult<size_t> write_gathered(const FileHandle& file, uint64_t offset, std::string_view head,
                                    std::string_view tail);
// Frees the range, which then reads as zeros. Fails with not_supported without sparse files.
SystemResult<> punch_hole(const FileHandle& file, uint64_t offset, uint64_t size);
// Returns the first offset at or after `offset` that is not in a hole.
SystemResult<std::optional<uint64_t>> find_data(const FileHandle& file, uint64_t offset);
// Returns the first offset at or after `offset` that is in a hole, or else the size of the file.
SystemResult<uint64_t> find_hole(const FileHandle& file, uint64_t offset);
// Returns st_blksize, which is at least the unit in which the file system makes holes.
SystemResult<uint64_t> get_block_size(const FileHandle& file);

// Returns whether `path` leads to the open `file`.
bool is_same_file(const FileHandle& file, const std::filesystem::path& path);
SystemResult<> remove_child(const FileHandle& directory, const std::string& name);

SystemResult<uint32_t> get_owner_id(const std::filesystem::path& path);
// Gives the entry `name`, if root owns it, the owner and the group of `directory`. It follows no
// link.
SystemResult<> give_to_directory_owner(const FileHandle& directory, const std::string& name);
// Returns whether this user lacks the permission to enter `directory`.
bool is_entry_denied(const std::filesystem::path& directory);

}  // namespace larkspur::platform
