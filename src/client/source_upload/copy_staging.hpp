#pragma once

#include "client/home/home_locks.hpp"
#include "client/source_upload/source_record.hpp"

// The hidden directories in which local copies are written. All functions block.
namespace larkspur {

// The entry of a staging directory that becomes the copy.
inline constexpr const char* kStagedCopyName = "copy";

std::string get_staging_name(const SourceIdentity& identity);

// Returns kBusy if another command uses the directory `path`, and nullopt on a share without locks.
Result<std::optional<LockFile>> lock_staging_directory(const std::filesystem::path& path);
Result<> remove_staging_directory(const std::filesystem::path& path, std::optional<LockFile> lock);
// Removes the staging directory of that card, unless a command is using it.
Result<> discard_partial_copy(const std::filesystem::path& directory,
                              const SourceIdentity& identity);

// A card gets another identity with each clip. So this gives the name for `record` to an unused
// staging directory in `directory` that has nothing but parts of that card. Describes the other
// unused ones, which may have all that is left of another card, or returns "".
std::string adopt_partial_copy(const std::filesystem::path& directory, const SourceRecord& record);

// Compares a sample from the middle of the first `size` bytes of `file` with that of `copy_path`.
Result<bool> has_same_sample(const SourceEntry& file, const std::filesystem::path& copy_path,
                             uint64_t size);

}  // namespace larkspur
