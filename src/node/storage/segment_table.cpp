#include "node/storage/segment_table.hpp"

#include <algorithm>
#include <utility>

#include "common/core/hash.hpp"

namespace larkspur::storage {
namespace {

constexpr uint16_t kFormatVersion = 1;
constexpr size_t kHeaderSize = Digest::kSize + sizeof(uint32_t);
constexpr size_t kBodyHeaderSize = sizeof(kFormatVersion) + sizeof(uint64_t);
constexpr size_t kEntrySize = 54;
constexpr size_t kTombstoneSize = 16;

Digest compute_checksum(SegmentId id, std::string_view body) {
  return compute_sha256({encode_big_endian(std::to_underlying(id)), body});
}

template <std::unsigned_integral T>
T take_integer(std::string_view& bytes) {
  return decode_big_endian<T>(std::exchange(bytes, bytes.substr(sizeof(T))).data());
}

RecordLocation decode_entry(SegmentId id, std::string_view entry) {
  RecordLocation location{.segment_id = id};
  location.offset = take_integer<uint64_t>(entry);
  location.proof_size = take_integer<uint16_t>(entry);
  location.payload_size = take_integer<uint32_t>(entry);
  location.payment_unix_time_s = static_cast<int64_t>(take_integer<uint64_t>(entry));
  std::ranges::copy(entry, location.address.bytes.begin());
  return location;
}

std::unexpected<Error> make_table_error(SegmentId id, std::string_view defect) {
  return make_error(ErrorCode::kCorruptData, "the table of segment {:016x} has {}",
                    std::to_underlying(id), defect);
}

}  // namespace

std::string encode_table(SegmentId id, uint64_t segment_size, std::vector<RecordLocation> records) {
  std::ranges::sort(records, {}, &RecordLocation::offset);
  std::string body = encode_big_endian(kFormatVersion) + encode_big_endian(segment_size);
  for (const RecordLocation& record : records) {
    body += encode_big_endian(record.offset);
    body += encode_big_endian(static_cast<uint16_t>(record.proof_size));
    body += encode_big_endian(record.payload_size);
    body += encode_big_endian(static_cast<uint64_t>(record.payment_unix_time_s));
    body += record.address.get_view();
  }
  return compute_checksum(id, body).to_bytes() +
         encode_big_endian(static_cast<uint32_t>(body.size())) + body;
}

std::string encode_tombstone(uint64_t offset) {
  return encode_big_endian(offset) + encode_big_endian(~offset);
}

Result<SegmentTable> decode_table(SegmentId id, std::string_view bytes) {
  if (bytes.size() < kHeaderSize || bytes.size() > kMaxTableSize)
    return make_table_error(id, "an invalid size");
  const size_t body_size = decode_big_endian<uint32_t>(&bytes[Digest::kSize]);
  std::string_view body = bytes.substr(kHeaderSize, body_size);
  if (body.size() != body_size || body_size < kBodyHeaderSize ||
      !bytes.starts_with(compute_checksum(id, body).get_view()))
    return make_table_error(id, "a wrong checksum");
  if (const auto version = take_integer<uint16_t>(body); version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the table of segment {:016x} has format version {}, expected {}",
                      std::to_underlying(id), version, kFormatVersion);
  }
  SegmentTable table{.segment_size = take_integer<uint64_t>(body)};
  std::string_view tombstones = bytes.substr(kHeaderSize + body_size);
  if (body.size() % kEntrySize != 0 || tombstones.size() % kTombstoneSize != 0)
    return make_table_error(id, "a truncated entry");
  for (uint64_t end = 0; !body.empty(); body.remove_prefix(kEntrySize)) {
    const RecordLocation record = decode_entry(id, body.substr(0, kEntrySize));
    if (record.offset < end || record.offset % kBlockSize != 0 ||
        record.proof_size > kMaxProofSize || record.payload_size > kMaxChunkSize ||
        record.offset > table.segment_size ||
        record.get_record_size() > table.segment_size - record.offset)
      return make_table_error(id, "an invalid entry");
    end = record.get_end_offset();
    table.records.push_back(record);
  }
  while (!tombstones.empty()) {
    const auto offset = take_integer<uint64_t>(tombstones);
    if (take_integer<uint64_t>(tombstones) != ~offset)
      return make_table_error(id, "an invalid tombstone");
    table.removed_offsets.insert(offset);
  }
  return table;
}

}  // namespace larkspur::storage
