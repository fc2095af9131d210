#include "node/membership/pending_siblings.hpp"

#include <ranges>

namespace larkspur::membership {

bool PendingSiblings::add_report(const RecordPtr& record, std::optional<uint64_t> reporter,
                                 TimePoint now, Duration lifetime) {
  const auto found = entries_.find(record->id);
  if (found == entries_.end() || now >= found->second.expiry_time) {
    std::erase_if(entries_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
    if (entries_.size() < dht::kMaxPeerCount)
      entries_.try_emplace(record->id, record, reporter, now + lifetime, !reporter);
    return false;
  }
  Entry& entry = found->second;
  if (!reporter || std::exchange(entry.last_reporter, reporter) != reporter) {
    entry.is_pending = true;
    entry.expiry_time = std::max(entry.expiry_time, now + lifetime);
  }
  if (record->sequence <= entry.record->sequence) return false;
  entry.record = record;
  return entry.is_pending;
}

void PendingSiblings::remove_sibling(const NodeRecord& record) {
  const auto found = entries_.find(record.id);
  if (found != entries_.end() && found->second.record->sequence <= record.sequence)
    entries_.erase(found);
}

bool PendingSiblings::is_pending(const NodeId& id, TimePoint now) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.is_pending && now < found->second.expiry_time;
}

std::vector<RecordPtr> PendingSiblings::list_siblings(TimePoint now) const {
  std::vector<RecordPtr> records;
  for (const Entry& entry : std::views::values(entries_)) {
    if (is_pending(entry.record->id, now)) records.push_back(entry.record);
  }
  return records;
}

}  // namespace larkspur::membership
