#pragma once

#include <filesystem>
#include <memory>

#include "node/storage/chunk_index.hpp"
#include "node/storage/damage_log.hpp"
#include "node/storage/segment_directory.hpp"

namespace larkspur::storage {

// Opens the index at `index_path` and brings it up to date with `segments`. A missing or corrupt
// index is rebuilt, in memory if its disk is full or read-only. The next call completes an
// interrupted recovery.
Result<std::unique_ptr<ChunkIndex>> recover_index(const std::filesystem::path& index_path,
                                                  const SegmentDirectory& segments, DamageLog& log);
// The same, but it discards the index without opening it, which would verify only a part.
Result<std::unique_ptr<ChunkIndex>> replace_index(const std::filesystem::path& index_path,
                                                  const SegmentDirectory& segments, DamageLog& log);
Result<> remove_index_files(const std::filesystem::path& index_path);
// Returns whether a step of the recovery may have failed because of a damaged index. SQLite reports
// damage with almost any code, such as that of a read-only database.
bool may_be_index_damage(const Error& error);

}  // namespace larkspur::storage
