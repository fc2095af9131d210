#pragma once

#include <filesystem>

#include "node/storage/segment_directory.hpp"

namespace larkspur {

struct SegmentStoreOptions {
  // Created if it is missing.
  std::filesystem::path directory;
  // A put that would raise the sum of the payload sizes above this fails with kDiskFull.
  uint64_t capacity_bytes = 0;
  // So does a put that would leave the file system with less free space than this.
  uint64_t min_free_bytes = 0;
  // The size of this file, which the store does not own, counts toward `capacity_bytes`.
  std::filesystem::path external_file{};
  // If set, this directory gets a copy of the list of segments, which outlasts `directory`.
  std::filesystem::path list_copy_directory{};
  // A segment that has reached this size gets no further records.
  uint64_t segment_size = kGiB;
  storage::SyncFunction sync_segment = storage::sync_file_data;
  // Lets a test treat its file system as one with larger blocks.
  uint64_t min_block_size = 0;
};

}  // namespace larkspur
