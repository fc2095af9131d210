#include "node/storage/damage_log.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/core/hash.hpp"
#include "node/storage/segment_directory.hpp"

namespace larkspur::storage {
namespace {

constexpr const char* kFileName = "damaged-records";
constexpr size_t kEntrySize = 64;
constexpr size_t kOffsetOffset = 8;
constexpr size_t kProofSizeOffset = 16;
constexpr size_t kPayloadSizeOffset = 20;
constexpr size_t kAddressOffset = 24;
constexpr uint32_t kResolutionMark = 1;  // The proof size of an entry with a zero address.

std::string encode_entry(const RecordLocation& location) {
  const std::string fields = encode_big_endian(std::to_underlying(location.segment_id)) +
                             encode_big_endian(location.offset) +
                             encode_big_endian(location.proof_size) +
                             encode_big_endian(location.payload_size) + location.address.to_bytes();
  return (fields + compute_sha256({fields}).to_bytes()).substr(0, kEntrySize);
}

// Does not verify the checksum.
RecordLocation decode_entry(std::string_view entry) {
  return {ChunkAddress::from_bytes(entry.substr(kAddressOffset, ChunkAddress::kSize)).value(),
          SegmentId{decode_big_endian<uint64_t>(&entry.front())},
          decode_big_endian<uint64_t>(&entry[kOffsetOffset]),
          decode_big_endian<uint32_t>(&entry[kProofSizeOffset]),
          decode_big_endian<uint32_t>(&entry[kPayloadSizeOffset])};
}

}  // namespace

DamageLog::DamageLog(PinnedDirectory directory) : directory_(std::move(directory)) {
  const std::filesystem::path path = directory_.get_path() / kFileName;
  const Result<std::string> bytes = read_file(path, kGiB);
  is_complete_ = bytes || bytes.error().code == ErrorCode::kNotFound;
  for (const RecordLocation& location : decode_entries(bytes.value_or(""))) insert_entry(location);
  if (!is_complete_) spdlog::warn("'{}' is unreadable or has a wrong checksum", path.string());
}

void DamageLog::add_records(std::span<const RecordLocation> locations) {
  const bool has_failed_before = !pending_bytes_.empty();
  for (const RecordLocation& location : locations) {
    if (insert_entry(location)) pending_bytes_ += encode_entry(location);
  }
  if (pending_bytes_.empty()) return;
  if (const Result<> written = write_pending_bytes(); !written && !has_failed_before)
    spdlog::warn("chunk store: {}", written.error().message);
}

std::optional<RecordLocation> DamageLog::find_record(SegmentId id, uint64_t offset) const {
  const auto entry = records_.find({id, offset});
  return entry == records_.end() ? std::nullopt : std::optional(entry->second);
}

RecordLocation DamageLog::make_segment_entry(SegmentId id, SegmentExtent extent) {
  return {.segment_id = id,
          .offset = extent.size,
          .payload_size = static_cast<uint32_t>(extent.record_bytes / kBlockSize)};
}

RecordLocation DamageLog::make_resolution_entry(SegmentId id, SegmentExtent extent) {
  return {.segment_id = id, .offset = extent.size, .proof_size = kResolutionMark};
}

std::vector<RecordLocation> DamageLog::decode_entries(std::string_view bytes) {
  std::vector<RecordLocation> locations;
  for (; bytes.size() >= kEntrySize; bytes.remove_prefix(kEntrySize)) {
    const std::string_view entry = bytes.substr(0, kEntrySize);
    if (const RecordLocation location = decode_entry(entry); encode_entry(location) == entry) {
      locations.push_back(location);
    } else {
      is_complete_ = false;
    }
  }
  return locations;
}

bool DamageLog::insert_entry(const RecordLocation& location) {
  if (location.address != ChunkAddress{})
    return records_.try_emplace({location.segment_id, location.offset}, location).second;
  if (location.proof_size == kResolutionMark)
    return missing_segments_.erase(location.segment_id) > 0;
  const SegmentExtent added{location.offset, uint64_t{location.payload_size} * kBlockSize};
  const auto [entry, is_new] = missing_segments_.try_emplace(location.segment_id, added);
  // A segment that is lost again during its restore still owes the records of the first loss.
  if (!is_new && added.size <= entry->second.size) return false;
  entry->second = added;
  return true;
}

Result<> DamageLog::write_pending_bytes() {
  RETURN_IF_ERROR(directory_.check_attached());
  ASSIGN_OR_RETURN(const File file, directory_.open_file(kFileName, FileAccess::kCreate));
  ASSIGN_OR_RETURN(const auto status, file.get_status());
  const uint64_t size = pending_offset_.value_or(status.size - status.size % kEntrySize);
  Result<> result = file.write_at(size, pending_bytes_);
  if (result) result = sync_file_data(file);
  if (result && size == 0) result = sync_directory(directory_.get_path());
  if (result) {
    pending_bytes_.clear();
    pending_offset_.reset();
  } else {
    // A hole needs no free block.
    pending_offset_ = size;
    if (file.set_size(size) && file.set_size(size + kEntrySize) && file.sync())
      std::ignore = sync_directory(directory_.get_path());
  }
  return result;
}

}  // namespace larkspur::storage
