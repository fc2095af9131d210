#include "storage/segment_list.hpp"

#include <spdlog/spdlog.h>

#include "core/hash.hpp"

namespace larkspur::storage {
namespace {

constexpr const char* kFileName = "segment-list";
constexpr uint16_t kFormatVersion = 1;
constexpr size_t kHeaderSize = Digest::kSize + sizeof(kFormatVersion);
constexpr size_t kEntrySize = sizeof(SegmentId) + sizeof(uint64_t);
constexpr size_t kMaxFileSize = 64 * kMiB;

std::string encode_list(const SegmentList::SizeMap& sizes) {
  std::string body = encode_big_endian(kFormatVersion);
  for (const auto& [id, size] : sizes)
    body += encode_big_endian(std::to_underlying(id)) + encode_big_endian(size);
  return compute_sha256({body}).to_bytes() + body;
}

}  // namespace

SegmentList::SegmentList(PinnedDirectory directory) : directory_(std::move(directory)) {
  const std::filesystem::path path = directory_.get_path() / kFileName;
  if (is_absent(path)) return;
  const std::string bytes = read_file(path, kMaxFileSize).value_or("");
  for (size_t offset = kHeaderSize; offset + kEntrySize <= bytes.size(); offset += kEntrySize) {
    sizes_[SegmentId{decode_big_endian<uint64_t>(&bytes[offset])}] =
        decode_big_endian<uint64_t>(&bytes[offset + sizeof(SegmentId)]);
  }
  if (encode_list(sizes_) == bytes) return;
  spdlog::warn("'{}' is unreadable or has a wrong checksum", path.string());
  sizes_.clear();
}

Result<> SegmentList::set_sizes(SizeMap sizes) {
  const std::filesystem::path path = directory_.get_path() / kFileName;
  if (sizes == sizes_ && (sizes.empty() || !is_absent(path))) return {};
  RETURN_IF_ERROR(directory_.check_attached());
  RETURN_IF_ERROR(write_file(path, encode_list(sizes), Overwrite::kYes));
  sizes_ = std::move(sizes);
  return {};
}

}  // namespace larkspur::storage
