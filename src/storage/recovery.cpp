#include "storage/recovery.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace larkspur::storage {
namespace {

constexpr size_t kRecordsPerTransaction = 8192;

// Indexes the rest of one segment. A read error may be transient, so the indexed size stops before
// the first one, and the next start scans from there again.
class SegmentIndexer {
 public:
  SegmentIndexer(ChunkIndex& index, const SegmentDirectory& segments, SegmentId id,
                 uint64_t file_size)
      : index_(index),
        segments_(segments),
        id_(id),
        file_size_(file_size),
        readable_size_(file_size) {}

  Result<> index_from(uint64_t offset) {
    ASSIGN_OR_RETURN(garbage_, index_.list_garbage());
    RETURN_IF_ERROR(segments_.scan_segment(
        id_, offset, [this](const RecordLocation& location) { return add_record(location); },
        [this](uint64_t error_offset, const Error& error) {
          note_read_error(error_offset, error);
        }));
    return commit_records(file_size_);
  }

 private:
  Result<> add_record(const RecordLocation& location) {
    if (locations_.size() == kRecordsPerTransaction)
      RETURN_IF_ERROR(commit_records(location.offset));
    ASSIGN_OR_RETURN(const bool is_admitted, admit_record(location));
    if (is_admitted) locations_.push_back(location);
    return {};
  }

  // Returns whether the index must add a scanned record, and erases one that is torn. A payload is
  // read only if it may be torn or would replace another copy: the scrubber verifies the others.
  Result<bool> admit_record(const RecordLocation& location) {
    ASSIGN_OR_RETURN(const auto listed_copy, index_.find_record(location.address));
    if (listed_copy == location || std::ranges::count(garbage_, location) > 0) return false;
    const bool may_be_torn = location.offset + kMaxBatchSize >= file_size_;
    if (!may_be_torn && !listed_copy) return true;
    const auto chunk = segments_.read_chunk(location);
    if (chunk) return true;
    if (chunk.error().code != ErrorCode::kCorruptData) {
      note_read_error(location.offset, chunk.error());
      // Each later read verifies the record.
      return !listed_copy;
    }
    spdlog::warn("discarding a copy of chunk {}: {}", location.address.to_hex(),
                 chunk.error().message);
    RETURN_IF_ERROR(segments_.erase_record(location));
    return false;
  }

  void note_read_error(uint64_t offset, const Error& error) {
    spdlog::warn("offset {}: {}", offset, error.message);
    readable_size_ = std::min(readable_size_, offset);
  }

  Result<> commit_records(uint64_t scanned_size) {
    return index_.add_records(id_, std::min(scanned_size, readable_size_),
                              std::exchange(locations_, {}));
  }

  ChunkIndex& index_;
  const SegmentDirectory& segments_;
  SegmentId id_;
  uint64_t file_size_;
  uint64_t readable_size_;
  std::vector<RecordLocation> garbage_;
  std::vector<RecordLocation> locations_;
};

Result<std::unique_ptr<ChunkIndex>> update_index(const std::filesystem::path& index_path,
                                                 const SegmentDirectory& segments) {
  ASSIGN_OR_RETURN(auto index, ChunkIndex::open(index_path));
  ASSIGN_OR_RETURN(const auto file_sizes, segments.list_segments());
  ASSIGN_OR_RETURN(auto indexed_sizes, index->retain_segments(file_sizes));
  for (const auto& [id, file_size] : file_sizes) {
    if (indexed_sizes[id] == file_size) continue;
    spdlog::info("indexing {} bytes of segment {:016x}", file_size - indexed_sizes[id],
                 std::to_underlying(id));
    RETURN_IF_ERROR(SegmentIndexer(*index, segments, id, file_size).index_from(indexed_sizes[id]));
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
