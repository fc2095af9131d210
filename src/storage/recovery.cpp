#include "storage/recovery.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace larkspur::storage {
namespace {

constexpr size_t kRecordsPerTransaction = 8192;

// Returns whether the index may take a scanned record, and erases one that is torn. A payload is
// read only if it may be torn or would replace another copy: the scrubber verifies the others.
Result<bool> admit_record(ChunkIndex& index, const SegmentDirectory& segments,
                          const RecordLocation& location, uint64_t file_size) {
  ASSIGN_OR_RETURN(const auto other_copy, index.find_record(location.address));
  const bool may_be_torn = location.offset + kMaxBatchSize >= file_size;
  if (!may_be_torn && !other_copy) return true;
  const auto chunk = segments.read_chunk(location);
  if (chunk) return true;
  spdlog::warn("discarding a copy of chunk {}: {}", location.address.to_hex(),
               chunk.error().message);
  if (chunk.error().code == ErrorCode::kCorruptData) {
    RETURN_IF_ERROR(segments.erase_record(location));
  }
  return false;
}

Result<> index_segment(ChunkIndex& index, const SegmentDirectory& segments, SegmentId id,
                       uint64_t indexed_size, uint64_t file_size) {
  std::vector<RecordLocation> locations;
  RETURN_IF_ERROR(
      segments.scan_segment(id, indexed_size, [&](const RecordLocation& location) -> Result<> {
        if (locations.size() == kRecordsPerTransaction) {
          RETURN_IF_ERROR(index.add_records(id, location.offset, std::exchange(locations, {})));
        }
        ASSIGN_OR_RETURN(const bool is_admitted,
                         admit_record(index, segments, location, file_size));
        if (is_admitted) locations.push_back(location);
        return {};
      }));
  return index.add_records(id, file_size, locations);
}

Result<std::unique_ptr<ChunkIndex>> update_index(const std::filesystem::path& index_path,
                                                 const SegmentDirectory& segments) {
  ASSIGN_OR_RETURN(auto index, ChunkIndex::open(index_path));
  ASSIGN_OR_RETURN(const auto file_sizes, segments.list_segments());
  ASSIGN_OR_RETURN(auto indexed_sizes, index->retain_segments(file_sizes));
  for (const auto& [id, file_size] : file_sizes) {
    if (indexed_sizes[id] == file_size) continue;
    spdlog::info("indexing {} bytes of segment {:016x}", file_size - indexed_sizes[id],
                 std::to_underlying(id));
    RETURN_IF_ERROR(index_segment(*index, segments, id, indexed_sizes[id], file_size));
  }
  return index;
}

}  // namespace

Result<std::unique_ptr<ChunkIndex>> recover_index(const std::filesystem::path& index_path,
                                                  const SegmentDirectory& segments) {
  auto index = update_index(index_path, segments);
  if (index || index.error().code != ErrorCode::kCorruptData) return index;
  spdlog::warn("rebuilding the chunk index: {}", index.error().message);
  for (const std::string& path : {index_path.string() + "-wal", index_path.string()}) {
    std::error_code error;
    std::filesystem::remove(path, error);
    if (error) return make_system_error(error.value(), fmt::format("cannot delete '{}'", path));
  }
  return update_index(index_path, segments);
}

}  // namespace larkspur::storage
