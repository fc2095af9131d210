#include "node/storage/table_backfill.hpp"

#include "node/storage/segment_directory.hpp"

namespace larkspur::storage {
namespace {

// Bounds the memory to about 8 MiB, or 128 segments of full chunks per pass.
constexpr size_t kMaxRowCount = 131'072;
// Each takes two syncs, during which puts wait.
constexpr size_t kMaxWrittenTableCount = 8;

}  // namespace

void TableBackfill::add_rows(const ChunkIndex::VerifiedRows& verified, ChunkIndex& index,
                             const TableDirectory& tables, std::optional<SegmentId> open_id) {
  if (verified.is_first) {
    partial_tables_.clear();
    row_count_ = 0;
    for (const auto& [id, segment] : index.list_segments()) {
      // A smaller segment is as quickly scanned.
      if (id != open_id && segment.record_bytes > kMaxBatchSize && !complete_tables_.contains(id) &&
          !tables.has_table(id))
        partial_tables_.try_emplace(id);
    }
  }
  for (const RecordLocation& row : verified.rows) {
    const auto table = partial_tables_.find(row.segment_id);
    if (table == partial_tables_.end()) continue;
    table->second.push_back(row);
    ++row_count_;
  }
  while (row_count_ > kMaxRowCount && partial_tables_.size() > 1)
    row_count_ -= partial_tables_.extract(partial_tables_.begin()).mapped().size();
  if (verified.is_last) complete_tables_.merge(partial_tables_);
}

Result<> TableBackfill::write_tables(ChunkIndex& index, const TableDirectory& tables) {
  if (complete_tables_.empty()) return {};
  SegmentSummaryMap segments = index.list_segments();
  for (size_t count = 0; count < kMaxWrittenTableCount && !complete_tables_.empty(); ++count) {
    auto table = complete_tables_.extract(complete_tables_.begin());
    uint64_t record_bytes = 0;
    for (const RecordLocation& record : table.mapped()) record_bytes += record.get_record_size();
    // A segment whose rows have changed during the pass waits for the next one.
    const SegmentSummary& segment = segments[table.key()];
    if (record_bytes > 0 && record_bytes == segment.record_bytes)
      RETURN_IF_ERROR(
          tables.write_table(table.key(), segment.indexed_size, std::move(table.mapped())));
  }
  return {};
}

}  // namespace larkspur::storage
