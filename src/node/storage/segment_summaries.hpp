#pragma once

#include "node/storage/chunk_rows.hpp"

namespace larkspur::storage {

// While a segment file has this change time, none of its listed records is in a hole.
struct SegmentCheck {
  uint64_t change_time_ns = 0;  // 0 if it is unchecked.
  bool is_complete = false;     // The file has no unlisted record either.
  bool operator==(const SegmentCheck&) const = default;
};

struct SegmentSummary {
  uint64_t indexed_size = 0;
  uint64_t record_bytes = 0;  // Both are sums over its rows in `chunks`.
  uint64_t row_checksum = 0;
  SegmentCheck check;
};

using SegmentSummaryMap = std::map<SegmentId, SegmentSummary>;

// The index's tables `segments` and `segment_summaries`, in memory. Blocking and not thread-safe.
class SegmentSummaries {
 public:
  explicit SegmentSummaries(sqlite::Database& database) : database_(database) {}

  // Returns false if a row of `segment_summaries` is damaged or missing.
  Result<bool> load_segments();
  // Replaces those rows, from the record_bytes of `sums`. Returns kCorruptData unless their
  // checksums are those of `segments`.
  Result<> rewrite_summaries(SegmentSummaryMap sums);
  const SegmentSummaryMap& get_segments() const { return segments_; }

  // Call these in this order around each transaction, write_changes inside it.
  SegmentSummary& change_segment(SegmentId id);
  void remove_segment(SegmentId id) { changes_[id].reset(); }
  void add_change(const RecordLocation& location, RowChange change);
  Result<> write_changes();
  void finish_changes(bool is_committed);

 private:
  Result<> write_summary(SegmentId id, const SegmentSummary& segment);

  sqlite::Database& database_;
  SegmentSummaryMap segments_;
  std::map<SegmentId, std::optional<SegmentSummary>> changes_;
};

}  // namespace larkspur::storage
