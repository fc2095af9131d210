#include "node/storage/lost_records.hpp"

#include <algorithm>

namespace larkspur::storage {
namespace {

// Bounds the memory of the DamageLog, and the queries of `leave`, if a whole store is deleted.
constexpr size_t kMaxLoggedRecordCount = 8192;
// For more segments, the lookups of their records would read most pages of the index anyway.
constexpr size_t kMaxLookedUpSegmentCount = 8;

// Returns nothing unless the segment's table has all of its listed records.
Result<std::optional<std::vector<RecordLocation>>> look_up_records(StoreParts store, SegmentId id,
                                                                   uint64_t record_bytes) {
  const auto table = store.segments.get_tables().read_table(id);
  if (!table) return std::nullopt;
  std::vector<RecordLocation> locations;
  for (const RecordLocation& record : table->records) {
    ASSIGN_OR_RETURN(const auto location, store.index.find_record(record.address));
    if (location != record) continue;
    locations.push_back(record);
    record_bytes -= record.get_record_size();
  }
  if (record_bytes != 0) return std::nullopt;
  return locations;
}

// The index is in address order, so this reads all of it for a segment without a table.
Result<> visit_listed_records(StoreParts store, std::set<SegmentId> ids,
                              const RecordBatchVisitor& visit) {
  SegmentSummaryMap summaries = store.index.list_segments();
  std::erase_if(ids, [&](SegmentId id) { return summaries[id].record_bytes == 0; });
  while (!ids.empty() && ids.size() <= kMaxLookedUpSegmentCount) {
    const SegmentId id = *ids.begin();
    ASSIGN_OR_RETURN(const auto locations, look_up_records(store, id, summaries[id].record_bytes));
    if (!locations) break;
    RETURN_IF_ERROR(visit(*locations));
    ids.erase(id);
  }
  for (RowQuery query{.limit = kRowBatchSize}; !ids.empty();) {
    ASSIGN_OR_RETURN(auto rows, store.index.list_records(query));
    if (rows.empty()) break;
    query.after = rows.back().address;
    std::erase_if(rows, [&](const RecordLocation& row) { return !ids.contains(row.segment_id); });
    RETURN_IF_ERROR(visit(rows));
  }
  return {};
}

Result<> log_missing_records(StoreParts store, const std::set<SegmentId>& ids,
                             const std::map<SegmentId, uint64_t>& file_sizes) {
  std::vector<RecordLocation> entries;
  std::map<SegmentId, uint64_t> required_sizes;
  RETURN_IF_ERROR(visit_listed_records(store, ids, [&](std::span<const RecordLocation> locations) {
    for (const RecordLocation& location : locations) {
      const SegmentId id = location.segment_id;
      const uint64_t end = location.get_end_offset();
      if ((file_sizes.contains(id) && file_sizes.at(id) >= end) ||
          store.log.find_record(id, location.offset))
        continue;
      if (store.log.get_records().size() + entries.size() < kMaxLoggedRecordCount) {
        entries.push_back(location);
      } else {
        required_sizes[id] = std::max(required_sizes[id], end);
      }
    }
    return Result<>();
  }));
  SegmentSummaryMap summaries = store.index.list_segments();
  for (const auto& [id, size] : required_sizes)
    entries.push_back(DamageLog::make_segment_entry(id, {size, summaries[id].record_bytes}));
  log_damage(store, entries);
  return {};
}

Result<> check_record(const SegmentDirectory& segments, const RecordLocation& location,
                      RecordPart part) {
  if (part == RecordPart::kHeader) {
    RETURN_IF_ERROR(segments.read_proof(location));
  } else {
    RETURN_IF_ERROR(segments.read_chunk(location));
  }
  return {};
}

}  // namespace

void log_damage(StoreParts store, std::span<const RecordLocation> locations) {
  store.log.add_records(locations);
  store.index.set_unlogged_damage(store.log.get_pending_entries());
}

void log_lost_records(StoreParts store, SegmentId id, std::span<const RecordLocation> locations,
                      SegmentExtent extent) {
  if (locations.empty()) return;
  if (store.log.get_records().size() + locations.size() <= kMaxLoggedRecordCount) {
    log_damage(store, locations);
  } else {
    log_damage(store, std::array{DamageLog::make_segment_entry(id, extent)});
  }
}

void resolve_restored_segments(StoreParts store, const std::map<SegmentId, uint64_t>& file_sizes) {
  if (store.log.get_missing_segments().empty()) return;
  SegmentSummaryMap summaries = store.index.list_segments();
  std::vector<RecordLocation> entries;
  for (const auto& [id, extent] : store.log.get_missing_segments()) {
    const auto file = file_sizes.find(id);
    const uint64_t record_bytes = summaries[id].record_bytes;
    if (file != file_sizes.end() && file->second >= extent.size && record_bytes > 0 &&
        (record_bytes == extent.record_bytes || record_bytes == file->second))
      entries.push_back(DamageLog::make_resolution_entry(id, extent));
  }
  log_damage(store, entries);
}

Result<size_t> hide_erased_records(StoreParts store, const std::set<SegmentId>& ids,
                                   const RecordFilter& is_suspect, RecordPart checked_part) {
  std::vector<RecordLocation> locations;
  RETURN_IF_ERROR(visit_listed_records(store, ids, [&](std::span<const RecordLocation> batch) {
    std::ranges::copy_if(batch, std::back_inserter(locations), is_suspect);
    return Result<>();
  }));
  std::ranges::sort(locations, {}, [](const RecordLocation& location) {
    return std::pair(location.segment_id, location.offset);
  });
  std::vector<RecordLocation> hidden_locations;
  std::optional<SegmentId> unreadable_id;  // Each bad sector can take seconds.
  for (const RecordLocation& location : locations) {
    if (location.segment_id == unreadable_id) continue;
    const Result<> checked = check_record(store.segments, location, checked_part);
    if (checked) continue;
    if (checked.error().code == ErrorCode::kCorruptData) {
      store.index.hide_record(location);
      hidden_locations.push_back(location);
    } else {
      unreadable_id = location.segment_id;
    }
  }
  log_damage(store, hidden_locations);
  return hidden_locations.size();
}

Result<> forget_lost_segments(StoreParts store, const std::map<SegmentId, uint64_t>& file_sizes) {
  std::set<SegmentId> lost_ids;
  for (const auto& [id, segment] : store.index.list_segments()) {
    const auto file = file_sizes.find(id);
    if (file == file_sizes.end() || file->second < segment.indexed_size) lost_ids.insert(id);
  }
  if (lost_ids.empty()) return {};
  RETURN_IF_ERROR(log_missing_records(store, lost_ids, file_sizes));
  RETURN_IF_ERROR(visit_listed_records(store, lost_ids, [&](std::span<const RecordLocation> batch) {
    for (const RecordLocation& location : batch) store.index.hide_record(location);
    return store.index.remove_hidden_records();
  }));
  for (const SegmentId id : lost_ids) {
    // A shortened segment must not look like a new one, whose end may be torn.
    RETURN_IF_ERROR(file_sizes.contains(id) ? store.index.add_records(id, 0, {})
                                            : store.index.remove_segment(id));
  }
  return {};
}

}  // namespace larkspur::storage
