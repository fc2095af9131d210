#include "node/storage/segment_follower.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/storage/segment_indexer.hpp"

namespace larkspur::storage {
namespace {

// A bad sector delays writes, so the updates between two scans of it double up to this number.
constexpr uint64_t kMaxRetryUpdateCount = 256;
// Of the segments that a start scans for records that may have become intact.
constexpr uint64_t kMaxInitiallyScannedBytes = 128 * kMiB;

uint64_t get_change_time_ns(const SegmentDirectory& segments, SegmentId id) {
  const auto time = segments.get_status(id).value_or(platform::FileStatus{}).change_time;
  return static_cast<uint64_t>(time.seconds) * std::nano::den + time.nanoseconds;
}

bool is_checked(const SegmentSummary& summary, uint64_t change_time_ns) {
  return change_time_ns != 0 && summary.check.change_time_ns == change_time_ns;
}

}  // namespace

Result<uint64_t> SegmentFollower::update_index(StoreParts store, size_t max_deferred_count) {
  ASSIGN_OR_RETURN(VersionMap versions, list_versions(store));
  std::map<SegmentId, uint64_t> file_sizes;
  for (const auto& [id, version] : versions) file_sizes[id] = version.file_size;
  RETURN_IF_ERROR(forget_lost_segments(store, file_sizes));
  ASSIGN_OR_RETURN(const auto garbage, store.index.list_garbage());
  for (const RecordLocation& location : garbage) {
    if (versions.contains(location.segment_id))
      versions[location.segment_id].record_bytes += location.get_record_size();
  }
  if (is_first_update_) {
    SegmentSummaryMap summaries = store.index.list_segments();
    VersionMap unchecked_versions = versions;
    std::erase_if(unchecked_versions, [&](const auto& entry) {
      return is_checked(summaries[entry.first], entry.second.change_time_ns);
    });
    RETURN_IF_ERROR(hide_records_in_holes(store, unchecked_versions));
  }
  const bool is_first_update = std::exchange(is_first_update_, false);
  const uint64_t retained_count = store.index.get_chunk_count();
  SegmentSummaryMap summaries = store.index.list_segments();
  std::erase_if(states_, [&](const auto& entry) { return !file_sizes.contains(entry.first); });
  ScanBudget budget{max_deferred_count, is_first_update ? kMaxInitiallyScannedBytes : UINT64_MAX};
  VersionMap suspect_versions;
  for (auto [id, version] : versions) {
    const SegmentSummary& summary = summaries[id];
    version.record_bytes += summary.record_bytes;
    SegmentState& state = states_[id];
    if (is_first_update && is_checked(summary, version.change_time_ns) &&
        summary.check.is_complete && summary.indexed_size == version.file_size &&
        version.file_size > 0) {
      state = {.version = version, .has_listed_records = true, .update_count = 1};
      continue;
    }
    if (state.version != version) {
      state = {.version = version, .has_listed_records = is_first_update};
    } else {
      ++state.update_count;
      if (state.coverage == Coverage::kDeferred ? budget.deferred_count == 0
                                                : !state.is_retry_due())
        continue;
    }
    const auto coverage = index_segment(store, id, summary, state, budget);
    if (!coverage)
      spdlog::warn("cannot index segment {:016x}: {}", std::to_underlying(id),
                   coverage.error().message);
    state.coverage = coverage.value_or(Coverage::kUnreadable);
    if (!state.has_listed_records && coverage && state.coverage != Coverage::kDeferred)
      suspect_versions[id] = versions.at(id);
  }
  const uint64_t found_count = store.index.get_chunk_count() - retained_count;
  RETURN_IF_ERROR(hide_records_in_holes(store, suspect_versions));
  for (const auto& [id, version] : suspect_versions) states_[id].has_listed_records = true;
  resolve_restored_segments(store, file_sizes);
  missing_segment_count_ = store.log.count_missing_segments();
  save_checks(store.index);
  return found_count;
}

size_t SegmentFollower::count_unreadable_segments() const {
  return missing_segment_count_ +
         std::ranges::count(states_, Coverage::kUnreadable,
                            [](const auto& entry) { return entry.second.coverage; });
}

std::vector<ChunkAddress> SegmentFollower::list_guessed_addresses() const {
  std::vector<ChunkAddress> addresses;
  for (const auto& [id, state] : states_)
    std::ranges::copy(state.guessed_addresses, std::back_inserter(addresses));
  return addresses;
}

bool SegmentFollower::SegmentState::is_retry_due() const {
  // A write within one clock tick of the previous one leaves the change time as it is.
  if (coverage == Coverage::kComplete) return update_count == 1;
  return std::has_single_bit(update_count) ||
         (coverage == Coverage::kUnreadable && update_count % kMaxRetryUpdateCount == 0);
}

Result<SegmentFollower::VersionMap> SegmentFollower::list_versions(StoreParts store) const {
  ASSIGN_OR_RETURN(const auto file_sizes, store.segments.list_segments());
  SegmentSummaryMap summaries = store.index.list_segments();
  VersionMap versions;
  bool has_new_failure = false;
  for (const auto& [id, size] : file_sizes) {
    SegmentVersion& version = versions[id] = {size, get_change_time_ns(store.segments, id)};
    // The stored check may be that of a run as another user.
    const bool is_known_readable = !is_first_update_ && summaries[id].indexed_size > 0 &&
                                   is_checked(summaries[id], version.change_time_ns);
    if (!is_known_readable && store.segments.is_forbidden(id)) version.file_size = 0;
    has_new_failure |= version.change_time_ns == 0 && summaries[id].record_bytes > 0;
  }
  // An outage of the whole disk must unlist nothing.
  if (has_new_failure && !is_first_update_) RETURN_IF_ERROR(store.segments.check_disk_online());
  return versions;
}

Result<> SegmentFollower::hide_records_in_holes(StoreParts store, const VersionMap& versions) {
  if (versions.empty()) return {};
  SegmentSummaryMap summaries = store.index.list_segments();
  std::set<SegmentId> ids;
  std::map<SegmentId, Extents> extents_by_segment;
  for (const auto& [id, version] : versions) {
    Extents extents = store.segments.list_extents(id).value_or(Extents{});
    uint64_t data_bytes = 0;
    for (const auto& [end, start] : extents) data_bytes += end - start;
    if (data_bytes >= version.file_size ||
        data_bytes == summaries[id].record_bytes + version.record_bytes)
      continue;
    ids.insert(id);
    extents_by_segment[id] = std::move(extents);
  }
  const auto is_suspect = [&](const RecordLocation& location) {
    return overlaps_hole(location, extents_by_segment[location.segment_id]);
  };
  RETURN_IF_ERROR(hide_erased_records(store, ids, is_suspect, RecordPart::kWhole));
  return {};
}

Result<SegmentFollower::Coverage> SegmentFollower::index_segment(StoreParts store, SegmentId id,
                                                                 const SegmentSummary& summary,
                                                                 SegmentState& state,
                                                                 ScanBudget& budget) {
  const SegmentVersion& version = state.version;
  state.guessed_addresses.clear();
  bool is_ambiguous = false;
  if (summary.indexed_size == version.file_size) {
    ASSIGN_OR_RETURN(const auto data_bytes, store.segments.count_data_bytes(id));
    state.has_listed_records |= data_bytes.second == version.record_bytes;
    // A write in the clock tick of the previous check has not changed the version.
    if (data_bytes.second < version.record_bytes) state.has_listed_records = false;
    if (data_bytes.second <= version.record_bytes) return Coverage::kComplete;
    is_ambiguous = data_bytes.first <= version.record_bytes;
  }
  if (is_ambiguous || state.coverage == Coverage::kDeferred ||
      version.file_size > budget.byte_count) {
    if (budget.deferred_count == 0) return Coverage::kDeferred;
    --budget.deferred_count;
  } else {
    budget.byte_count -= version.file_size;
  }
  SegmentIndexer indexer(store, id, {0, summary.indexed_size, version.file_size});
  RETURN_IF_ERROR(indexer.index_records());
  // A record with an intact header may still end in a hole, unless the holes are those of erasures.
  state.has_listed_records |= is_ambiguous && indexer.get_listed_bytes() == summary.record_bytes;
  state.guessed_addresses = indexer.get_guessed_addresses();
  if (indexer.has_unidentified_block()) return Coverage::kUnreadable;
  return is_ambiguous && !indexer.has_corrupt_record() && !indexer.has_read_error()
             ? Coverage::kComplete
             : Coverage::kIncomplete;
}

void SegmentFollower::save_checks(ChunkIndex& index) const {
  std::map<SegmentId, SegmentCheck> checks;
  for (const auto& [id, summary] : index.list_segments()) {
    const auto entry = states_.find(id);
    if (entry == states_.end()) continue;
    const SegmentState& state = entry->second;
    const SegmentCheck check{state.version.change_time_ns, state.coverage == Coverage::kComplete};
    // Only the second check of a version covers the writes in its clock tick.
    if (state.has_listed_records && state.update_count > 0 && check != summary.check &&
        state.version.file_size > 0)
      checks[id] = check;
  }
  // A failure only makes the next start check these segments again.
  if (!checks.empty()) std::ignore = index.save_checks(checks);
}

}  // namespace larkspur::storage
