#pragma once

#include <map>
#include <optional>
#include <ranges>

#include "node/storage/segment_list.hpp"

namespace larkspur::storage {

// The records that left the index, or never entered it, because they were damaged or missing. They
// may become intact, so the log keeps their addresses across restarts and rebuilds of the index.
// Blocking and not thread-safe.
class DamageLog {
 public:
  explicit DamageLog(PinnedDirectory directory);

  // An entry that cannot be written stays in memory, and each later call writes it again.
  // Until then the file ends with an invalid entry, so that the next process knows of the gap.
  void add_records(std::span<const RecordLocation> locations);
  // Returns those entries, for add_encoded_entries of the next process.
  const std::string& get_pending_entries() const { return pending_bytes_; }
  void add_encoded_entries(std::string_view bytes) { add_records(decode_entries(bytes)); }
  // Returns an entry that stands for all records of a segment.
  static RecordLocation make_segment_entry(SegmentId id, SegmentExtent extent);
  // Returns an entry that ends the earlier ones of that kind, because the records have returned.
  static RecordLocation make_resolution_entry(SegmentId id, SegmentExtent extent);

  std::optional<RecordLocation> find_record(SegmentId id, uint64_t offset) const;
  // Includes the chunks that are listed again.
  auto get_records() const { return std::views::values(records_); }
  // Returns the segment entries that are not resolved.
  const SegmentExtents& get_missing_segments() const { return missing_segments_; }
  // An incomplete log counts as one, because no scan finds the records of a missing segment again.
  size_t count_missing_segments() const {
    return missing_segments_.size() + (is_complete_ ? 0 : 1);
  }
  // Returns false if the file was unreadable or had an entry with a wrong checksum.
  bool is_complete() const { return is_complete_; }

 private:
  // Omits each entry with a wrong checksum, which makes the log incomplete.
  std::vector<RecordLocation> decode_entries(std::string_view bytes);
  // Returns whether the entry is new.
  bool insert_entry(const RecordLocation& location);
  Result<> write_pending_bytes();

  PinnedDirectory directory_;
  std::map<std::pair<SegmentId, uint64_t>, RecordLocation> records_;
  SegmentExtents missing_segments_;
  std::string pending_bytes_;
  std::optional<uint64_t> pending_offset_;  // Of a write that has failed.
  bool is_complete_ = true;
};

}  // namespace larkspur::storage
