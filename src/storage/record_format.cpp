#include "storage/record_format.hpp"

#include <algorithm>
#include <utility>

#include "core/hash.hpp"

namespace larkspur::storage {
namespace {

constexpr std::string_view kMagic = "LKCH";
constexpr uint16_t kFormatVersion = 1;

constexpr size_t kChecksumOffset = 4;
constexpr size_t kVersionOffset = 20;
constexpr size_t kProofSizeOffset = 22;
constexpr size_t kPayloadSizeOffset = 24;
constexpr size_t kAddressOffset = 28;
static_assert(kAddressOffset + ChunkAddress::kSize == kRecordHeaderSize);

// `fields` runs from the version to the end of the proof. The address is the payload's checksum.
std::string compute_checksum(SegmentId segment_id, uint64_t offset, std::string_view fields) {
  const Digest digest = compute_sha256(
      {encode_big_endian(std::to_underlying(segment_id)), encode_big_endian(offset), fields});
  return std::string(digest.get_view().substr(0, kVersionOffset - kChecksumOffset));
}

}  // namespace

void encode_record(const RecordLocation& location, const StoredChunk& chunk,
                   std::span<char> output) {
  const std::string fields = encode_big_endian(kFormatVersion) +
                             encode_big_endian(static_cast<uint16_t>(location.proof_size)) +
                             encode_big_endian(location.payload_size) +
                             location.address.to_bytes() + chunk.proof;
  const std::string checksum = compute_checksum(location.segment_id, location.offset, fields);
  auto end = output.begin();
  for (const std::string_view part : std::initializer_list<std::string_view>{
           kMagic, checksum, fields, chunk.payload.get_bytes()}) {
    end = std::copy(part.begin(), part.end(), end);
  }
  std::fill(end, output.end(), 0);
}

Result<RecordLocation> decode_record_header(SegmentId segment_id, uint64_t offset,
                                            std::string_view bytes) {
  if (bytes.size() < kRecordHeaderSize || !bytes.starts_with(kMagic)) {
    return make_error(ErrorCode::kCorruptData, "no record starts at offset {}", offset);
  }
  const RecordLocation location{
      .address = *ChunkAddress::from_bytes(bytes.substr(kAddressOffset, ChunkAddress::kSize)),
      .segment_id = segment_id,
      .offset = offset,
      .proof_size = decode_big_endian<uint16_t>(&bytes[kProofSizeOffset]),
      .payload_size = decode_big_endian<uint32_t>(&bytes[kPayloadSizeOffset])};
  const auto fields = bytes.substr(kVersionOffset, location.get_payload_offset() - kVersionOffset);
  if (bytes.size() < location.get_payload_offset() ||
      !bytes.substr(kChecksumOffset).starts_with(compute_checksum(segment_id, offset, fields))) {
    return make_error(ErrorCode::kCorruptData, "the record at offset {} has a wrong checksum",
                      offset);
  }
  const auto version = decode_big_endian<uint16_t>(&bytes[kVersionOffset]);
  if (version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "a chunk record has format version {}, but this program supports version {}; "
                      "upgrade the program",
                      version, kFormatVersion);
  }
  if (location.proof_size > kMaxProofSize || location.payload_size > kMaxChunkSize) {
    return make_error(ErrorCode::kCorruptData, "the record at offset {} exceeds {} bytes", offset,
                      kMaxRecordSize);
  }
  return location;
}

}  // namespace larkspur::storage
