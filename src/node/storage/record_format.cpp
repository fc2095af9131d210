#include "node/storage/record_format.hpp"

#include <algorithm>
#include <utility>

#include "common/core/hash.hpp"

namespace larkspur::storage {
namespace {

constexpr std::string_view kMagic = "LKCH";
// The padding follows the payload in version 1, and precedes it in version 2. Full chunks use the
// latter, in which their payload is whole blocks that O_DIRECT can write without a copy.
constexpr uint16_t kTrailingPaddingVersion = 1;
constexpr uint16_t kLeadingPaddingVersion = 2;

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

// Writes the header and the proof, and zeros in the rest of `block`.
void encode_header(const RecordLocation& location, std::string_view proof, uint16_t version,
                   std::span<char, kBlockSize> block) {
  std::string fields = encode_big_endian(version) +
                       encode_big_endian(static_cast<uint16_t>(location.proof_size)) +
                       encode_big_endian(location.payload_size) + location.address.to_bytes();
  fields.append(proof);
  const std::string header =
      std::string(kMagic) + compute_checksum(location.segment_id, location.offset, fields) + fields;
  std::fill(std::ranges::copy(header, block.begin()).out, block.end(), 0);
}

RecordLocation decode_unverified_fields(SegmentId segment_id, uint64_t offset,
                                        std::string_view bytes) {
  return {.address = *ChunkAddress::from_bytes(bytes.substr(kAddressOffset, ChunkAddress::kSize)),
          .segment_id = segment_id,
          .offset = offset,
          .proof_size = decode_big_endian<uint16_t>(&bytes[kProofSizeOffset]),
          .payload_size = decode_big_endian<uint32_t>(&bytes[kPayloadSizeOffset])};
}

}  // namespace

void encode_record(const RecordLocation& location, const StoredChunk& chunk,
                   std::span<char> output) {
  encode_header(location, chunk.proof, kTrailingPaddingVersion, output.first<kBlockSize>());
  const std::span<char> rest = output.subspan(location.get_proof_end());
  std::ranges::fill(rest.subspan(chunk.payload.get_bytes().copy(rest.data(), rest.size())), 0);
}

void encode_first_block(const RecordLocation& location, const StoredChunk& chunk,
                        std::span<char, kBlockSize> output) {
  encode_header(location, chunk.proof, kLeadingPaddingVersion, output);
}

size_t get_payload_offset(const RecordLocation& location, std::string_view record) {
  return decode_big_endian<uint16_t>(&record[kVersionOffset]) == kLeadingPaddingVersion
             ? location.get_record_size() - location.payload_size
             : location.get_proof_end();
}

Result<RecordLocation> decode_record_header(SegmentId segment_id, uint64_t offset,
                                            std::string_view bytes) {
  if (bytes.size() < kRecordHeaderSize || !bytes.starts_with(kMagic)) {
    return make_error(ErrorCode::kCorruptData, "no record starts at offset {}", offset);
  }
  RecordLocation location = decode_unverified_fields(segment_id, offset, bytes);
  const auto fields = bytes.substr(kVersionOffset, location.get_proof_end() - kVersionOffset);
  if (bytes.size() < location.get_proof_end() ||
      !bytes.substr(kChecksumOffset).starts_with(compute_checksum(segment_id, offset, fields))) {
    return make_error(ErrorCode::kCorruptData, "the record at offset {} has a wrong checksum",
                      offset);
  }
  const auto version = decode_big_endian<uint16_t>(&bytes[kVersionOffset]);
  if (version != kTrailingPaddingVersion && version != kLeadingPaddingVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "a chunk record has format version {}, but this program supports versions "
                      "up to {}; upgrade the program",
                      version, kLeadingPaddingVersion);
  }
  if (location.proof_size > kMaxProofSize || location.payload_size > kMaxChunkSize) {
    return make_error(ErrorCode::kCorruptData, "the record at offset {} exceeds {} bytes", offset,
                      kMaxRecordSize);
  }
  location.payment_unix_time_s =
      get_payment_time(bytes.substr(kRecordHeaderSize, location.proof_size));
  return location;
}

bool has_record_magic(std::string_view block) { return block.starts_with(kMagic); }

std::optional<RecordLocation> guess_location(SegmentId segment_id, uint64_t offset,
                                             std::string_view bytes) {
  if (bytes.size() < kRecordHeaderSize) return std::nullopt;
  RecordLocation location = decode_unverified_fields(segment_id, offset, bytes);
  if (location.proof_size <= kMaxProofSize && location.payload_size > 0 &&
      location.get_record_size() <= bytes.size()) {
    // The checksum confirms the payload's hash if only the address field is damaged.
    const ChunkAddress hash = compute_chunk_address(
        bytes.substr(get_payload_offset(location, bytes), location.payload_size));
    std::string header(bytes.substr(0, kBlockSize));
    header.replace(kAddressOffset, ChunkAddress::kSize, hash.get_view());
    return decode_record_header(segment_id, offset, header).value_or(location);
  }
  location.proof_size = 0;
  location.payload_size = kMaxChunkSize;
  if (has_record_magic(bytes)) return location;
  // A record of kLeadingPaddingVersion has none of its payload in the first block.
  if (bytes.size() < kMaxRecordSize || is_zero_filled(bytes.substr(kBlockSize, kBlockSize)))
    return location.address == ChunkAddress{} ? std::nullopt : std::optional(location);
  location.address = compute_chunk_address(bytes.substr(kBlockSize));
  return location;
}

}  // namespace larkspur::storage
