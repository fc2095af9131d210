#include "node/storage/segment_summaries.hpp"

namespace larkspur::storage {
namespace {

// Stored in place of record_bytes, because a put does not change it.
uint64_t get_unlisted_bytes(const SegmentSummary& segment) {
  return segment.indexed_size - segment.record_bytes;
}

uint64_t compute_summary_checksum(SegmentId id, const SegmentSummary& segment) {
  return compute_field_checksum({std::to_underlying(id), get_unlisted_bytes(segment),
                                 segment.check.change_time_ns,
                                 segment.check.is_complete ? 1U : 0U});
}

}  // namespace

Result<bool> SegmentSummaries::load_segments() {
  bool is_valid = true;
  RETURN_IF_ERROR(database_.for_each_row(
      "SELECT * FROM segments LEFT JOIN segment_summaries USING (id)", {},
      [&](const sqlite::Row& row) {
        const auto get_field = [&](int index) {
          return static_cast<uint64_t>(row.get_integer(index));
        };
        const SegmentId id{get_field(0)};
        const uint64_t size = get_field(1);
        const SegmentSummary segment{
            size, size - get_field(3), get_field(2) - size, {get_field(4), get_field(5) != 0}};
        is_valid &= segments_.emplace(id, segment).second &&
                    get_field(6) == compute_summary_checksum(id, segment);
      }));
  return is_valid;
}

Result<> SegmentSummaries::rewrite_summaries(SegmentSummaryMap sums) {
  bool is_valid = true;
  for (auto& [id, segment] : segments_) {
    is_valid &= sums[id].row_checksum == segment.row_checksum;
    segment.record_bytes = sums[id].record_bytes;
    segment.check = {};
  }
  if (!is_valid || sums.size() != segments_.size())
    return make_error(ErrorCode::kCorruptData, "the rows of a segment have a wrong checksum");
  return database_.run_transaction([&]() -> Result<> {
    RETURN_IF_ERROR(database_.execute("DELETE FROM segment_summaries"));
    for (const auto& [id, segment] : segments_) RETURN_IF_ERROR(write_summary(id, segment));
    return {};
  });
}

SegmentSummary& SegmentSummaries::change_segment(SegmentId id) {
  std::optional<SegmentSummary>& segment = changes_[id];
  if (!segment) segment = segments_.contains(id) ? segments_.at(id) : SegmentSummary{};
  return *segment;
}

void SegmentSummaries::add_change(const RecordLocation& location, RowChange change) {
  SegmentSummary& segment = change_segment(location.segment_id);
  if (change == RowChange::kInsertion) {
    segment.record_bytes += location.get_record_size();
    segment.row_checksum += compute_row_checksum(location);
  } else {
    segment.record_bytes -= location.get_record_size();
    segment.row_checksum -= compute_row_checksum(location);
    segment.check.is_complete = false;
  }
}

Result<> SegmentSummaries::write_changes() {
  for (const auto& [id, segment] : changes_) {
    const uint64_t key = std::to_underlying(id);
    if (!segment) {
      RETURN_IF_ERROR(database_.execute("DELETE FROM segments WHERE id = ?", {key}));
      RETURN_IF_ERROR(database_.execute("DELETE FROM segment_summaries WHERE id = ?", {key}));
      continue;
    }
    RETURN_IF_ERROR(database_.execute(
        "REPLACE INTO segments VALUES (?, ?, ?)",
        {key, segment->indexed_size, segment->indexed_size + segment->row_checksum}));
    const auto previous = segments_.find(id);
    if (previous == segments_.end() || previous->second.check != segment->check ||
        get_unlisted_bytes(previous->second) != get_unlisted_bytes(*segment))
      RETURN_IF_ERROR(write_summary(id, *segment));
  }
  return {};
}

void SegmentSummaries::finish_changes(bool is_committed) {
  if (!is_committed) changes_.clear();
  for (const auto& [id, segment] : std::exchange(changes_, {})) {
    if (segment) {
      segments_[id] = *segment;
    } else {
      segments_.erase(id);
    }
  }
}

Result<> SegmentSummaries::write_summary(SegmentId id, const SegmentSummary& segment) {
  return database_.execute(
      "REPLACE INTO segment_summaries VALUES (?, ?, ?, ?, ?)",
      {std::to_underlying(id), get_unlisted_bytes(segment), segment.check.change_time_ns,
       segment.check.is_complete, compute_summary_checksum(id, segment)});
}

}  // namespace larkspur::storage
