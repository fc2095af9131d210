#include "node/membership/announced_activations.hpp"

#include <ranges>

#include "node/membership/timers.hpp"

namespace larkspur::membership {

AnnouncedActivations::Entry AnnouncedActivations::make_entry(const RecordPtr& record, BandMask mask,
                                                             TimePoint message_time) {
  mask &= record->syncing_mask;
  if (mask == 0) return {record, mask, message_time};
  auto activated = std::make_shared<NodeRecord>(*record);
  activated->active_mask |= mask;
  activated->syncing_mask &= ~mask;
  return {std::move(activated), mask, message_time};
}

void AnnouncedActivations::record_message(const RecordPtr& record, BandMask mask, TimePoint now) {
  const auto found = entries_.find(record->id);
  if (found == entries_.end()) {
    if ((mask & record->syncing_mask) == 0) return;
    std::erase_if(entries_, [&](const auto& entry) {
      return now - entry.second.message_time >= kActivationLifetime;
    });
    if (entries_.size() < dht::kMaxPeerCount)
      entries_.try_emplace(record->id, make_entry(record, mask, now));
    return;
  }
  Entry& entry = found->second;
  if (record->sequence < entry.record->sequence) return;
  // A message from before the announcement can arrive after it.
  if (record->sequence == entry.record->sequence && now - entry.message_time < kEvictionDelay) {
    if (mask == 0) return;
    mask |= entry.mask;
  }
  entry = make_entry(record, mask, now);
}

void AnnouncedActivations::apply_record(const RecordPtr& record) {
  const auto found = entries_.find(record->id);
  if (found == entries_.end() || record->sequence <= found->second.record->sequence) return;
  found->second = make_entry(record, found->second.mask, found->second.message_time);
  if (!record->has_positions()) entries_.erase(found);
}

void AnnouncedActivations::confirm_record(const NodeRecord& record) {
  const auto found = entries_.find(record.id);
  if (found != entries_.end() && found->second.mask == 0) remove_sibling(record);
}

void AnnouncedActivations::remove_sibling(const NodeRecord& record) {
  const auto found = entries_.find(record.id);
  if (found != entries_.end() && found->second.record->sequence <= record.sequence)
    entries_.erase(found);
}

std::vector<RecordPtr> AnnouncedActivations::list_siblings(TimePoint now) const {
  std::vector<RecordPtr> records;
  for (const Entry& entry : std::views::values(entries_)) {
    if (now - entry.message_time < kActivationLifetime) records.push_back(entry.record);
  }
  return records;
}

}  // namespace larkspur::membership
