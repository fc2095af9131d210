#include "node/storage/segment_indexer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace larkspur::storage {
namespace {

constexpr size_t kRecordsPerTransaction = 8192;

}  // namespace

Result<> SegmentIndexer::index_records() {
  ASSIGN_OR_RETURN(garbage_, store_.index.list_garbage());
  RETURN_IF_ERROR(store_.segments.scan_segment(
      id_, range_.start_offset,
      [this](const RecordLocation& location) { return add_record(location); },
      [this](uint64_t offset, const Result<std::string_view>& block) {
        if (!block) note_read_error(offset, block.error());
        analyzer_.add_rejected_block(offset, block);
      }));
  log_damage(store_, corrupt_locations_);
  const bool is_accounted =
      !has_read_error_ && !has_unidentified_block() && get_guessed_addresses().empty();
  return commit_records(is_accounted ? range_.file_size : range_.indexed_size);
}

Result<> SegmentIndexer::add_record(const RecordLocation& location) {
  analyzer_.add_record(location);
  if (locations_.size() == kRecordsPerTransaction)
    RETURN_IF_ERROR(commit_records(range_.indexed_size));
  ASSIGN_OR_RETURN(const bool is_admitted, admit_record(location));
  if (is_admitted) locations_.push_back(location);
  return {};
}

// Returns whether the index must add a scanned record. A payload is read only if it may be torn,
// was rejected before or would replace another copy: the scrubber verifies the others.
Result<bool> SegmentIndexer::admit_record(const RecordLocation& location) {
  ASSIGN_OR_RETURN(const auto listed_copy, store_.index.find_record(location.address));
  if (listed_copy == location) listed_bytes_ += location.get_record_size();
  if (listed_copy == location || std::ranges::count(garbage_, location) > 0) return false;
  if (!may_be_torn(location.offset, range_.file_size) && !listed_copy &&
      location.offset >= range_.indexed_size && !store_.log.find_record(id_, location.offset))
    return true;
  const auto chunk = store_.segments.read_chunk(location);
  if (chunk) return true;
  if (chunk.error().code != ErrorCode::kCorruptData) {
    note_read_error(location.offset, chunk.error());
    // Each later read verifies the record.
    return !listed_copy;
  }
  if (!listed_copy) corrupt_locations_.push_back(location);
  // A corrupt record may become intact, so only a verified copy permits its erasure.
  if (listed_copy && store_.segments.read_chunk(*listed_copy)) {
    if (const auto erased = store_.segments.erase_record(location); !erased)
      spdlog::warn("cannot erase a corrupt copy of chunk {}: {}", location.address.to_hex(),
                   erased.error().message);
  }
  return false;
}

void SegmentIndexer::note_read_error(uint64_t offset, const Error& error) {
  spdlog::warn("offset {}: {}", offset, error.message);
  has_read_error_ = true;
}

Result<> SegmentIndexer::commit_records(uint64_t size) {
  // A scan that finds nothing must succeed on a full disk.
  if (locations_.empty() && size == range_.indexed_size) return {};
  return store_.index.add_records(id_, size, std::exchange(locations_, {}));
}

}  // namespace larkspur::storage
