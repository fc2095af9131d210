#include "client/gateway/zip_encoder.hpp"

#include <fmt/chrono.h>
#include <zlib.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <limits>

#include "common/core/utf8.hpp"

namespace larkspur::gateway {
namespace {

constexpr uint16_t kZip64Version = 45;
constexpr uint16_t kMadeByUnix = 3 << 8 | kZip64Version;
constexpr uint16_t kDescriptorFlag = 1 << 3;
constexpr uint16_t kUtf8Flag = 1 << 11;
constexpr uint16_t kStoredMethod = 0;
constexpr uint16_t kDeflateMethod = 8;
// Of a stored block (RFC 1951, section 3.2.4).
constexpr uint64_t kMaxBlockSize = 0xffff;
constexpr uint64_t kBlockHeaderSize = 5;
constexpr uint16_t kZip64Tag = 0x0001;
constexpr uint16_t kUnixTimeTag = 0x5455;
// A field with this value has its value in a ZIP64 field.
constexpr uint32_t kSeeZip64 = 0xffffffff;

template <std::unsigned_integral... T>
std::string encode_little_endian(T... values) {
  return (encode_big_endian(std::byteswap(values)) + ...);
}

// The format has local times from 1980 to 2107.
uint32_t encode_dos_time(int64_t unix_time_s) {
  constexpr int64_t kMinTime = 315'619'200;
  constexpr int64_t kMaxTime = 4'354'646'400;
  const std::tm time = fmt::localtime(std::clamp(unix_time_s, kMinTime, kMaxTime));
  return static_cast<uint32_t>(time.tm_year - 80) << 25 | (time.tm_mon + 1) << 21 |
         time.tm_mday << 16 | time.tm_hour << 11 | time.tm_min << 5 | time.tm_sec / 2;
}

// Returns the Unix mode in the high half and the DOS attributes in the low one.
uint32_t encode_attributes(const Metadata& metadata) {
  if (metadata.type == EntryType::kDirectory) return (0040700 | metadata.mode) << 16 | 0x10;
  return (metadata.type == EntryType::kFile ? 0100000 | metadata.mode : 0120777U) << 16;
}

int64_t get_seconds(const Metadata& metadata) {
  return metadata.modification_time.value_or(FileTime{}).seconds;
}

uint32_t update_crc32(uint32_t crc, std::string_view bytes) {
  return static_cast<uint32_t>(crc32_z(crc, get_unsigned_data(bytes), bytes.size()));
}

}  // namespace

std::string ZipEncoder::get_member_name(std::string path) {
  // Windows would take a backslash for a separator, so it becomes U+FF3C, as in rclone.
  boost::replace_all(path, "\\", "\uFF3C");
  return path;
}

std::string ZipEncoder::start_member(std::string name, const Entry& entry) {
  const Metadata& metadata = entry.metadata;
  // A symbolic link's content is its target, which is empty for any other entry.
  const std::string& target = metadata.link_target;
  const bool is_file = metadata.type == EntryType::kFile;
  const uint64_t size = is_file ? entry.get_totals().size : target.size();
  const uint64_t block_count = is_file ? (size + kMaxBlockSize - 1) / kMaxBlockSize : 0;
  if (metadata.type == EntryType::kDirectory) name += '/';
  member_ = {.path = std::move(name),
             .metadata = metadata,
             .size = size,
             .offset = size_,
             .is_deflated = block_count > 0,
             .encoded_size = size + kBlockHeaderSize * block_count,
             .crc32 = update_crc32(0, target)};
  // The sizes of a file follow in its descriptor.
  const std::string extra_fields =
      encode_extra_fields(std::string(member_.is_large() ? 16 : 0, '\0'));
  const uint32_t size_field = member_.is_large() ? kSeeZip64 : static_cast<uint32_t>(target.size());
  const std::string header =
      "PK\3\4" + encode_common_fields(size_field, extra_fields) + member_.path + extra_fields;
  size_ += header.size() + member_.encoded_size;
  return header + target;
}

std::string ZipEncoder::encode_content(std::string_view bytes) {
  member_.crc32 = update_crc32(member_.crc32, bytes);
  std::string encoded;
  encoded.reserve(bytes.size() + kBlockHeaderSize * (bytes.size() / kMaxBlockSize + 1));
  while (!bytes.empty()) {
    const uint64_t block_offset = member_.consumed_size % kMaxBlockSize;
    if (block_offset == 0) {
      const uint64_t remaining_size = member_.size - member_.consumed_size;
      const auto size = static_cast<uint16_t>(std::min(remaining_size, kMaxBlockSize));
      const auto final_flag = static_cast<uint8_t>(size == remaining_size);
      encoded += encode_little_endian(final_flag, size, static_cast<uint16_t>(~size));
    }
    const std::string_view part = bytes.substr(0, kMaxBlockSize - block_offset);
    encoded += part;
    member_.consumed_size += part.size();
    bytes.remove_prefix(part.size());
  }
  return encoded;
}

std::string ZipEncoder::finish_member() {
  const std::string extra_fields =
      encode_extra_fields(encode_little_endian(member_.size, member_.encoded_size, member_.offset));
  // The zeros are the comment's size, the disk number and the internal attributes.
  central_directory_ += "PK\1\2" + encode_little_endian(kMadeByUnix) +
                        encode_common_fields(kSeeZip64, extra_fields) + std::string(6, '\0') +
                        encode_little_endian(encode_attributes(member_.metadata), kSeeZip64) +
                        member_.path + extra_fields;
  ++member_count_;
  if (!member_.is_deflated) return "";
  // Java expects sizes of 64 bits only where 32 do not suffice.
  std::string descriptor = "PK\7\10" + encode_little_endian(member_.crc32);
  for (const uint64_t size : {member_.encoded_size, member_.size}) {
    descriptor += encode_little_endian(size).substr(0, member_.is_large() ? 8 : 4);
  }
  size_ += descriptor.size();
  return descriptor;
}

std::string ZipEncoder::finish_archive() {
  constexpr uint32_t kDiskIndex = 0;
  constexpr uint32_t kDiskCount = 1;
  constexpr uint16_t kCommentSize = 0;
  std::string bytes = std::move(central_directory_);
  const uint64_t directory_size = bytes.size();
  const std::string record =
      encode_little_endian(kMadeByUnix, kZip64Version, kDiskIndex, kDiskIndex, member_count_,
                           member_count_, directory_size, size_);
  bytes += "PK\6\6" + encode_little_endian(uint64_t{record.size()}) + record;
  bytes += "PK\6\7" + encode_little_endian(kDiskIndex, size_ + directory_size, kDiskCount);
  bytes +=
      "PK\5\6" + encode_little_endian(kDiskIndex, kSeeZip64, kSeeZip64, kSeeZip64, kCommentSize);
  size_ += bytes.size();
  return bytes;
}

std::string ZipEncoder::encode_common_fields(uint32_t size_field,
                                             const std::string& extra_fields) const {
  const uint16_t flags =
      (member_.is_deflated ? kDescriptorFlag : 0) | (is_utf8(member_.path) ? kUtf8Flag : 0);
  return encode_little_endian(
      kZip64Version, flags, member_.is_deflated ? kDeflateMethod : kStoredMethod,
      encode_dos_time(get_seconds(member_.metadata)), member_.crc32, size_field, size_field,
      static_cast<uint16_t>(member_.path.size()), static_cast<uint16_t>(extra_fields.size()));
}

std::string ZipEncoder::encode_extra_fields(const std::string& zip64_fields) const {
  constexpr uint8_t kHasModificationTime = 1;
  const auto time_s = static_cast<uint32_t>(
      std::clamp<int64_t>(get_seconds(member_.metadata), 0, std::numeric_limits<uint32_t>::max()));
  const auto encode_field = [](uint16_t tag, const std::string& content) {
    return encode_little_endian(tag, static_cast<uint16_t>(content.size())) + content;
  };
  return (zip64_fields.empty() ? "" : encode_field(kZip64Tag, zip64_fields)) +
         encode_field(kUnixTimeTag, encode_little_endian(kHasModificationTime, time_s));
}

}  // namespace larkspur::gateway
