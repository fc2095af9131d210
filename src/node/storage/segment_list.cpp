#include "node/storage/segment_list.hpp"

#include <spdlog/spdlog.h>

#include "common/core/hash.hpp"

namespace larkspur::storage {
namespace {

constexpr const char* kFileName = "segment-list";
constexpr uint16_t kVersionWithoutRecordBytes = 1;
constexpr uint16_t kFormatVersion = 2;
constexpr size_t kHeaderSize = Digest::kSize + sizeof(kFormatVersion);
constexpr size_t kFieldSize = sizeof(uint64_t);
constexpr size_t kMaxFileSize = 64 * kMiB;

std::string encode_list(const SegmentExtents& extents, uint16_t version) {
  std::string body = encode_big_endian(version);
  for (const auto& [id, extent] : extents) {
    body += encode_big_endian(std::to_underlying(id)) + encode_big_endian(extent.size);
    if (version != kVersionWithoutRecordBytes) body += encode_big_endian(extent.record_bytes);
  }
  return compute_sha256({body}).to_bytes() + body;
}

std::optional<SegmentExtents> decode_list(std::string_view bytes, uint16_t version) {
  const bool has_record_bytes = version != kVersionWithoutRecordBytes;
  const size_t entry_size = (has_record_bytes ? 3 : 2) * kFieldSize;
  SegmentExtents extents;
  for (size_t offset = kHeaderSize; offset + entry_size <= bytes.size(); offset += entry_size) {
    const auto decode_field = [&](size_t index) {
      return decode_big_endian<uint64_t>(&bytes[offset + index * kFieldSize]);
    };
    extents[SegmentId{decode_field(0)}] = {decode_field(1), has_record_bytes ? decode_field(2) : 0};
  }
  if (encode_list(extents, version) != bytes) return std::nullopt;
  return extents;
}

// Needs no free block. The checksum shows a torn write.
Result<> overwrite_in_place(const PinnedDirectory& directory, std::string_view bytes) {
  ASSIGN_OR_RETURN(const File file, directory.open_file(kFileName, FileAccess::kUpdate));
  ASSIGN_OR_RETURN(const auto status, file.get_status());
  if (bytes.size() > status.size)
    return make_error(ErrorCode::kDiskFull, "the disk has no space for '{}'", kFileName);
  RETURN_IF_ERROR(file.write_at(0, bytes));
  RETURN_IF_ERROR(file.set_size(bytes.size()));
  return file.sync();
}

}  // namespace

SegmentList::SegmentList(PinnedDirectory directory) : directory_(std::move(directory)) {
  const std::filesystem::path path = directory_.get_path() / kFileName;
  if (is_absent(path)) return;
  const std::string bytes = read_file(path, kMaxFileSize).value_or("");
  for (const uint16_t version : {kFormatVersion, kVersionWithoutRecordBytes}) {
    if (auto extents = decode_list(bytes, version)) {
      extents_ = *std::move(extents);
      return;
    }
  }
  spdlog::warn("'{}' is unreadable or has a wrong checksum", path.string());
}

uint64_t SegmentList::compute_checksum() const {
  return decode_big_endian<uint64_t>(encode_list(extents_, kFormatVersion).data());
}

Result<> SegmentList::set_extents(SegmentExtents extents) {
  const std::filesystem::path path = directory_.get_path() / kFileName;
  if (extents == extents_ && (extents.empty() || !is_absent(path))) return {};
  RETURN_IF_ERROR(directory_.check_attached());
  const std::string bytes = encode_list(extents, kFormatVersion);
  Result<> written = write_file(path, bytes, Overwrite::kYes);
  // An outdated list would take the copies that were deleted for space for lost.
  if (!written && written.error().code == ErrorCode::kDiskFull)
    written = overwrite_in_place(directory_, bytes);
  RETURN_IF_ERROR(written);
  extents_ = std::move(extents);
  return {};
}

}  // namespace larkspur::storage
