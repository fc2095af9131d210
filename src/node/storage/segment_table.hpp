#pragma once

#include <set>
#include <vector>

#include "node/storage/record_format.hpp"

// The bytes of the table of a sealed segment, as docs/reference/storage.md specifies them.
namespace larkspur::storage {

// Enough for a segment of 1 GiB whose records have one block each, and are all removed.
inline constexpr size_t kMaxTableSize = 32 * kMiB;

struct SegmentTable {
  uint64_t segment_size = 0;
  std::vector<RecordLocation> records;  // In the order of their offsets, which do not overlap.
  std::set<uint64_t> removed_offsets;
};

// `records` may be in any order.
std::string encode_table(SegmentId id, uint64_t segment_size, std::vector<RecordLocation> records);
// Returns the bytes to append to a table when its record at `offset` is removed.
std::string encode_tombstone(uint64_t offset);
// Returns kCorruptData, or kUnsupportedVersion for a table of a newer format.
Result<SegmentTable> decode_table(SegmentId id, std::string_view bytes);

}  // namespace larkspur::storage
