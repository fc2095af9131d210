#include "node/storage/segment_inventory.hpp"

namespace larkspur::storage {
namespace {

SegmentExtents list_damaged_extents(const DamageLog& log) {
  SegmentExtents extents;
  for (const RecordLocation& record : log.get_records()) {
    SegmentExtent& extent = extents[record.segment_id];
    extent.size = std::max(extent.size, record.get_end_offset());
    extent.record_bytes += record.get_record_size();
  }
  extents.insert(log.get_missing_segments().begin(), log.get_missing_segments().end());
  return extents;
}

}  // namespace

SegmentInventory::SegmentInventory(PinnedDirectory directory,
                                   std::optional<PinnedDirectory> copy_directory)
    : list_(std::move(directory)) {
  if (!copy_directory) return;
  orphans_ = copy_.emplace(*std::move(copy_directory)).get_extents();
  // An older copy of the directory lists a shorter segment.
  std::erase_if(orphans_, [&](const auto& entry) {
    return has_segment(entry.first) &&
           list_.get_extents().at(entry.first).size >= entry.second.size;
  });
}

Result<> SegmentInventory::adopt_orphans(StoreParts store) {
  // Such an index has logged each loss itself. So release 0.4.0, which does not update the copy,
  // has removed the other segments after a rollback.
  if (!orphans_.empty() && store.index.find_list_checksum() == copy_->compute_checksum())
    orphans_.clear();
  if (orphans_.empty()) return {};
  ASSIGN_OR_RETURN(const auto file_sizes, store.segments.list_segments());
  SegmentSummaryMap summaries = store.index.list_segments();
  for (const RecordLocation& record : store.log.get_records())
    summaries[record.segment_id].record_bytes += record.get_record_size();
  // A rebuild of the index leaves only one copy of a duplicate listed.
  ASSIGN_OR_RETURN(const auto garbage, store.index.list_garbage());
  for (const RecordLocation& record : garbage) {
    if (!store.log.find_record(record.segment_id, record.offset))
      summaries[record.segment_id].record_bytes += record.get_record_size();
  }
  std::vector<RecordLocation> entries;
  std::erase_if(orphans_, [&](const auto& orphan) {
    const auto& [id, extent] = orphan;
    if (store.log.get_missing_segments().contains(id) ||
        summaries[id].record_bytes >= extent.record_bytes)
      return true;
    // A crash has come between the writes of the two lists.
    if (has_segment(id) && file_sizes.contains(id) && file_sizes.at(id) >= extent.size) return true;
    if (file_sizes.contains(id)) entries.push_back(DamageLog::make_segment_entry(id, extent));
    return file_sizes.contains(id);
  });
  log_damage(store, entries);
  return {};
}

void SegmentInventory::update_lists(StoreParts store) {
  SegmentExtents extents;
  for (const auto& [id, summary] : store.index.list_segments()) {
    if (summary.record_bytes > 0) extents[id] = {summary.indexed_size, summary.record_bytes};
  }
  // Only the lists would still show a loss that the log cannot write, if the index were lost too.
  if (store.log.get_pending_entries().empty()) {
    damaged_extents_ = list_damaged_extents(store.log);
  } else {
    for (const auto& [id, listed] : (copy_ ? *copy_ : list_).get_extents()) {
      if (is_only_in_log(id)) continue;
      SegmentExtent& extent = extents[id];
      extent = {std::max(extent.size, listed.size),
                std::max(extent.record_bytes, listed.record_bytes)};
    }
    for (const auto& [id, extent] : orphans_) extents.erase(id);
  }
  const Result<> written = write_lists(std::move(extents));
  if (!copy_) return;
  // A logged loss changes the index, but not the copy.
  const bool is_copy_indexed = written && copy_->get_extents() == list_.get_extents();
  std::ignore = store.index.save_list_checksum(is_copy_indexed ? copy_->compute_checksum() : 0);
}

Result<> SegmentInventory::remove_segment(SegmentId id) {
  SegmentExtents extents = list_.get_extents();
  if (copy_) extents.insert(copy_->get_extents().begin(), copy_->get_extents().end());
  std::erase_if(extents, [&](const auto& entry) {
    return entry.first == id || orphans_.contains(entry.first) || is_only_in_log(entry.first);
  });
  return write_lists(std::move(extents));
}

Result<> SegmentInventory::write_lists(SegmentExtents extents) {
  // In the other order, a crash would make an orphan of a segment that has just become empty.
  SegmentExtents copied_extents = extents;
  copied_extents.insert(orphans_.begin(), orphans_.end());
  copied_extents.insert(damaged_extents_.begin(), damaged_extents_.end());
  const Result<> copied = copy_ ? copy_->set_extents(std::move(copied_extents)) : Result<>();
  RETURN_IF_ERROR(list_.set_extents(std::move(extents)));
  return copied;
}

}  // namespace larkspur::storage
