#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/protocol/chunk_store.hpp"

// The bytes of one record of a segment file, as docs/reference/storage.md specifies them.
namespace larkspur::storage {

// Records start at multiples of this size, so that O_DIRECT can write them, a torn write cannot
// damage an earlier record, and a hole frees all of a record's space.
inline constexpr size_t kBlockSize = 4096;
inline constexpr size_t kRecordHeaderSize = 60;
inline constexpr size_t kMaxProofSize = kBlockSize - kRecordHeaderSize;
inline constexpr size_t kMaxRecordSize = kBlockSize + kMaxChunkSize;

constexpr size_t round_up_to_block(size_t size) {
  return (size + kBlockSize - 1) / kBlockSize * kBlockSize;
}

// Random, and part of each record's checksum. A client therefore cannot embed bytes in a payload
// that a scan would accept as a record.
enum class SegmentId : uint64_t {};

struct RecordLocation {
  ChunkAddress address;
  SegmentId segment_id{};
  uint64_t offset = 0;
  uint32_t proof_size = 0;
  uint32_t payload_size = 0;
  // From the proof. It is 0 in garbage, and is not compared.
  int64_t payment_unix_time_s = 0;

  size_t get_proof_end() const { return kRecordHeaderSize + proof_size; }
  // Includes the padding.
  size_t get_record_size() const { return round_up_to_block(get_proof_end() + payload_size); }
  uint64_t get_end_offset() const { return offset + get_record_size(); }
  ChunkEntry get_entry() const { return {address, payload_size}; }
  bool operator==(const RecordLocation& other) const {
    return address == other.address && segment_id == other.segment_id && offset == other.offset &&
           proof_size == other.proof_size && payload_size == other.payload_size;
  }
};

// Fills `output`, which has location.get_record_size() bytes.
void encode_record(const RecordLocation& location, const StoredChunk& chunk,
                   std::span<char> output);

// Fills the block that precedes the payload in the record of a chunk of kMaxChunkSize bytes.
void encode_first_block(const RecordLocation& location, const StoredChunk& chunk,
                        std::span<char, kBlockSize> output);

// Returns where the payload starts in `record`, whose header was decoded as `location`.
size_t get_payload_offset(const RecordLocation& location, std::string_view record);

// Verifies the header and the proof at the start of `bytes`, which were read at `offset`. Returns
// kCorruptData, or kUnsupportedVersion for an intact record of a newer format.
Result<RecordLocation> decode_record_header(SegmentId segment_id, uint64_t offset,
                                            std::string_view bytes);

bool has_record_magic(std::string_view block);
inline bool is_zero_filled(std::string_view bytes) {
  return bytes.find_first_not_of('\0') == std::string_view::npos;
}

// Returns the probable address and size of a record whose header decode_record_header has rejected.
// `bytes` are kMaxRecordSize bytes from `offset`, or fewer if no more are readable.
std::optional<RecordLocation> guess_location(SegmentId segment_id, uint64_t offset,
                                             std::string_view bytes);

}  // namespace larkspur::storage
