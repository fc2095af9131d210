#include "storage/segment_list.hpp"

#include <spdlog/spdlog.h>

#include "core/hash.hpp"

namespace larkspur::storage {
namespace {

using Version = SegmentList::Version;

constexpr size_t kHeaderSize = Digest::kSize + sizeof(Version);
constexpr size_t kFieldSize = sizeof(uint64_t);
constexpr size_t kMaxFileSize = 64 * kMiB;

std::string encode_list(const SegmentExtents& extents, Version version) {
  std::string body = encode_big_endian(std::to_underlying(version));
  for (const auto& [id, extent] : extents) {
    body += encode_big_endian(std::to_underlying(id)) + encode_big_endian(extent.size);
    if (version == Version::kWithRecordBytes) body += encode_big_endian(extent.record_bytes);
  }
  return compute_sha256({body}).to_bytes() + body;
}

std::optional<SegmentExtents> decode_list(std::string_view bytes, Version version) {
  const bool has_record_bytes = version == Version::kWithRecordBytes;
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

}  // namespace

SegmentList::SegmentList(PinnedDirectory directory, Version version, std::string_view file_name)
    : directory_(std::move(directory)),
      version_(version),
      path_(directory_.get_path() / file_name) {
  if (is_absent(path_)) return;
  const std::string bytes = read_file(path_, kMaxFileSize).value_or("");
  for (const Version candidate : {Version::kWithRecordBytes, Version::kWithoutRecordBytes}) {
    if (auto extents = decode_list(bytes, candidate)) {
      extents_ = *std::move(extents);
      is_intact_ = true;
      return;
    }
  }
  spdlog::warn("'{}' is unreadable or has a wrong checksum", path_.string());
}

Result<> SegmentList::set_extents(SegmentExtents extents) {
  if (version_ == Version::kWithoutRecordBytes) {
    for (auto& [id, extent] : extents) extent.record_bytes = 0;
  }
  if (extents == extents_ && (extents.empty() || !is_absent(path_))) return {};
  RETURN_IF_ERROR(directory_.check_attached());
  RETURN_IF_ERROR(write_file(path_, encode_list(extents, version_), Overwrite::kYes));
  extents_ = std::move(extents);
  is_intact_ = true;
  return {};
}

StoreSegmentList::StoreSegmentList(const PinnedDirectory& directory)
    : shared_list_(directory, Version::kWithoutRecordBytes),
      full_list_(directory, Version::kWithRecordBytes, "segment-extents"),
      extents_((shared_list_.is_intact() ? shared_list_ : full_list_).get_extents()) {
  for (const auto& [id, extent] : full_list_.get_extents()) {
    const auto entry = extents_.find(id);
    if (entry != extents_.end() && entry->second == SegmentExtent{extent.size})
      entry->second = extent;
  }
}

bool StoreSegmentList::has_listed(SegmentId id, uint64_t size) const {
  const SegmentExtents& extents = extents_.contains(id) ? extents_ : full_list_.get_extents();
  return extents.contains(id) && extents.at(id).size >= size;
}

// In the other order, a failure would make a new segment look like a removed one.
Result<> StoreSegmentList::set_extents(SegmentExtents extents) {
  RETURN_IF_ERROR(shared_list_.set_extents(extents));
  extents_ = extents;
  return full_list_.set_extents(std::move(extents));
}

}  // namespace larkspur::storage
