#include "node/storage/recovery.hpp"

#include <spdlog/spdlog.h>

#include "node/storage/record_sorter.hpp"
#include "node/storage/segment_indexer.hpp"
#include "node/storage/segment_list.hpp"

namespace larkspur::storage {
namespace {

// Omits the records that were removed, or are known to be damaged.
Result<SegmentTable> read_current_table(StoreParts store, SegmentId id) {
  ASSIGN_OR_RETURN(SegmentTable table, store.segments.get_tables().read_table(id));
  std::erase_if(table.records, [&](const RecordLocation& record) {
    return table.removed_offsets.contains(record.offset) ||
           store.log.find_record(id, record.offset);
  });
  return table;
}

SegmentExtent get_extent(const SegmentTable& table) {
  SegmentExtent extent{table.segment_size};
  for (const RecordLocation& record : table.records)
    extent.record_bytes += record.get_record_size();
  return extent;
}

// A table is deleted before its segment, so one without a segment shows a loss.
Result<> log_missing_segments(StoreParts store, const std::map<SegmentId, uint64_t>& file_sizes) {
  ASSIGN_OR_RETURN(const auto table_sizes, store.segments.list_files(kTableExtension));
  for (const auto& [id, table_size] : table_sizes) {
    if (file_sizes.contains(id)) continue;
    if (const auto table = read_current_table(store, id))
      log_lost_records(store, id, table->records, get_extent(*table));
  }
  return {};
}

// A scan takes each hole for an erasure. A table would name the records in it.
bool has_unexplained_holes(StoreParts store, SegmentId id, SegmentExtent extent,
                           uint64_t file_size) {
  const auto data_bytes = store.segments.count_data_bytes(id);
  if (!data_bytes || data_bytes->second >= extent.record_bytes) return false;
  const auto table = store.segments.get_tables().read_table(id);
  return !table || table->segment_size != file_size;
}

// Logs the losses that the index cannot know, because it is new or an older copy.
void log_unindexed_losses(StoreParts store, const std::map<SegmentId, uint64_t>& file_sizes) {
  SegmentSummaryMap summaries = store.index.list_segments();
  const SegmentList list(store.segments.get_directory());
  for (const auto& [id, extent] : list.get_extents()) {
    const auto file = file_sizes.find(id);
    const uint64_t file_size = file == file_sizes.end() ? 0 : file->second;
    if (summaries[id].indexed_size >= extent.size) continue;
    if (file_size >= extent.size && !has_unexplained_holes(store, id, extent, file_size)) continue;
    // A full disk keeps the list from dropping a segment whose loss the index has logged.
    if (store.index.is_built() &&
        std::ranges::count(store.log.get_records(), id, &RecordLocation::segment_id) > 0)
      continue;
    if (const auto table = read_current_table(store, id); table && file == file_sizes.end()) {
      log_lost_records(store, id, table->records, get_extent(*table));
    } else {
      log_damage(store, std::array{DamageLog::make_segment_entry(id, extent)});
    }
  }
}

// Returns the records of the segment's table that the file still has. A scan finds any others,
// because the index then accounts for less than the file's data.
Result<std::vector<RecordLocation>> read_live_records(StoreParts store, SegmentId id,
                                                      uint64_t file_size) {
  ASSIGN_OR_RETURN(SegmentTable table, read_current_table(store, id));
  const SegmentExtent extent = get_extent(table);
  if (table.segment_size != file_size) {
    if (!table.records.empty() && table.records.back().get_end_offset() > file_size)
      log_damage(store, std::array{DamageLog::make_segment_entry(id, extent)});
    return make_error(ErrorCode::kCorruptData,
                      "segment {:016x} has {} bytes, but its table expects {}",
                      std::to_underlying(id), file_size, table.segment_size);
  }
  ASSIGN_OR_RETURN(const Extents extents, store.segments.list_extents(id));
  const auto lost_records = std::ranges::partition(
      table.records, [&](const RecordLocation& record) { return !overlaps_hole(record, extents); });
  // If a power loss has undone a tombstone, `leave` only asks for that chunk's other copies.
  log_lost_records(store, id, lost_records, extent);
  table.records.erase(lost_records.begin(), lost_records.end());
  return std::move(table.records);
}

// Fills an empty index from the tables. A segment without one gets the indexed size 0, which tells
// it from a new segment, whose end may be torn.
Result<> build_index(StoreParts store, const std::map<SegmentId, uint64_t>& file_sizes) {
  RETURN_IF_ERROR(log_missing_segments(store, file_sizes));
  // In any other order, each insertion would write another page.
  RecordSorter sorter(store.segments.get_directory(),
                      std::bind_front(&ChunkIndex::load_records, &store.index));
  std::map<SegmentId, uint64_t> indexed_sizes;
  for (const auto& [id, file_size] : file_sizes) {
    const auto records = read_live_records(store, id, file_size);
    indexed_sizes[id] = records ? file_size : 0;
    if (!records) {
      if (records.error().code != ErrorCode::kNotFound) spdlog::warn("{}", records.error().message);
      continue;
    }
    for (const RecordLocation& record : *records) RETURN_IF_ERROR(sorter.add_record(record));
  }
  RETURN_IF_ERROR(sorter.merge_runs());
  return store.index.finish_build(indexed_sizes);
}

Result<> update_index(StoreParts store) {
  store.log.add_encoded_entries(store.index.get_unlogged_damage());
  log_damage(store, {});
  ASSIGN_OR_RETURN(const auto file_sizes, store.segments.list_segments());
  log_unindexed_losses(store, file_sizes);
  RETURN_IF_ERROR(forget_lost_segments(store, file_sizes));
  // A crash in the first write leaves one unknown segment. More have been copied into the store.
  if (!store.index.is_built() || (file_sizes.size() > 1 && store.index.list_segments().empty()))
    RETURN_IF_ERROR(build_index(store, file_sizes));
  SegmentSummaryMap summaries = store.index.list_segments();
  for (const auto& [id, file_size] : file_sizes) {
    const bool is_new_segment = !summaries.contains(id);
    const uint64_t size = summaries[id].indexed_size;
    if (size == file_size) continue;
    spdlog::info("indexing {} bytes of segment {:016x}", file_size - size, std::to_underlying(id));
    const Result<> indexed =
        SegmentIndexer(store, id, {size, size, file_size, is_new_segment}).index_records();
    // The SegmentFollower retries an unreadable segment, and counts it.
    if (!indexed && (!may_be_index_damage(indexed.error()) || store.index.is_corrupt()))
      return indexed;
  }
  return {};
}

Result<std::unique_ptr<ChunkIndex>> open_empty_index(const std::filesystem::path& index_path) {
  RETURN_IF_ERROR(remove_index_files(index_path));
  return ChunkIndex::open(index_path);
}

Result<std::unique_ptr<ChunkIndex>> build_memory_index(const Error& cause,
                                                       const SegmentDirectory& segments,
                                                       DamageLog& log) {
  spdlog::warn("keeping the chunk index in memory until the next start: {}", cause.message);
  ASSIGN_OR_RETURN(auto index, ChunkIndex::open(ChunkIndex::kMemoryPath));
  RETURN_IF_ERROR(update_index({*index, segments, log}));
  return index;
}

}  // namespace

Result<> remove_index_files(const std::filesystem::path& index_path) {
  for (const std::string& path : {index_path.string() + "-wal", index_path.string()}) {
    std::error_code error;
    std::filesystem::remove(path, error);
    if (error) return make_system_error(error.value(), fmt::format("cannot delete '{}'", path));
  }
  return {};
}

bool may_be_index_damage(const Error& error) {
  using enum ErrorCode;
  return error.code != kDiskFull && error.code != kUnsupportedVersion && error.code != kBusy;
}

Result<std::unique_ptr<ChunkIndex>> recover_index(const std::filesystem::path& index_path,
                                                  const SegmentDirectory& segments,
                                                  DamageLog& log) {
  // A directory that cannot be listed is no reason to discard the index.
  RETURN_IF_ERROR(segments.list_segments());
  auto index = ChunkIndex::open(index_path);
  if (index && !(*index)->is_built() && !(*index)->list_segments().empty())
    index = make_error(ErrorCode::kCorruptData, "its last rebuild was interrupted");
  const Result<> updated =
      index ? update_index({**index, segments, log}) : std::unexpected(index.error());
  if (updated) return index;
  index = nullptr;
  if (updated.error().code == ErrorCode::kDiskFull)
    return build_memory_index(updated.error(), segments, log);
  if (!may_be_index_damage(updated.error())) return std::unexpected(updated.error());
  spdlog::warn("rebuilding the chunk index: {}", updated.error().message);
  return replace_index(index_path, segments, log);
}

Result<std::unique_ptr<ChunkIndex>> replace_index(const std::filesystem::path& index_path,
                                                  const SegmentDirectory& segments,
                                                  DamageLog& log) {
  auto index = open_empty_index(index_path);
  const Result<> updated =
      index ? update_index({**index, segments, log}) : std::unexpected(index.error());
  if (updated) return index;
  if (index && updated.error().code != ErrorCode::kDiskFull)
    return std::unexpected(updated.error());
  return build_memory_index(updated.error(), segments, log);
}

}  // namespace larkspur::storage
