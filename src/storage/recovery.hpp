#pragma once

#include <filesystem>
#include <memory>

#include "storage/chunk_index.hpp"
#include "storage/segment_directory.hpp"

namespace larkspur::storage {

// Opens the index at `index_path` and brings it up to date with `segments`. A missing or corrupt
// index is rebuilt. An interrupted recovery continues at the next call.
Result<std::unique_ptr<ChunkIndex>> recover_index(const std::filesystem::path& index_path,
                                                  const SegmentDirectory& segments);

}  // namespace larkspur::storage
