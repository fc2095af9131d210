#include "node/membership/evicted_peers.hpp"

#include <algorithm>
#include <ranges>

#include "node/membership/timers.hpp"

namespace larkspur::membership {

void EvictedPeers::record_eviction(const NodeRecord& record, TimePoint now) {
  evictions_[record.id] = {record.endpoint.address, now, record.sequence};
  if (evictions_.size() <= dht::kMaxPeerCount) return;
  evictions_.erase(std::ranges::min_element(evictions_, {},
                                            [](const auto& entry) { return entry.second.time; }));
}

bool EvictedPeers::record_admission(const NodeId& id) {
  returns_.erase(id);
  withdrawals_.erase(id);
  return evictions_.erase(id) > 0;
}

bool EvictedPeers::record_return(const RecordPtr& record, TimePoint now) {
  const auto eviction = evictions_.find(record->id);
  if (eviction == evictions_.end() || eviction->second.address != record->endpoint.address ||
      now - eviction->second.time > kHistoryLifetime || !record->has_active_positions() ||
      is_withdrawn(*record)) {
    return false;
  }
  std::erase_if(returns_, [&](const auto& entry) {
    const Duration age = now - entry.second.expiry_time + kMaxGracePeriod;
    return age >= (entry.second.record ? kMaxGracePeriod : kMaxFailureDetectionTime);
  });
  return returns_.try_emplace(record->id, record, now + kMaxGracePeriod).second;
}

void EvictedPeers::cancel_return(const NodeId& id) {
  if (const auto entry = returns_.find(id); entry != returns_.end()) entry->second.record = nullptr;
}

void EvictedPeers::record_withdrawal(const RecordPtr& record, TimePoint now) {
  std::erase_if(withdrawals_,
                [&](const auto& entry) { return now - entry.second.time > kMaxGracePeriod; });
  withdrawals_[record->id] = {record, now};
  cancel_return(record->id);
  if (const auto eviction = evictions_.find(record->id); eviction != evictions_.end())
    eviction->second.sequence = record->sequence;
}

bool EvictedPeers::is_superseded_by(const NodeRecord& record) const {
  const auto eviction = evictions_.find(record.id);
  return eviction != evictions_.end() && eviction->second.sequence < record.sequence;
}

bool EvictedPeers::was_evicted_since(const NodeRecord& record, TimePoint time) const {
  const auto eviction = evictions_.find(record.id);
  return eviction != evictions_.end() && eviction->second.time > time && !is_superseded_by(record);
}

bool EvictedPeers::is_withdrawn(const NodeRecord& record) const {
  const auto withdrawal = withdrawals_.find(record.id);
  return withdrawal != withdrawals_.end() && withdrawal->second.record->sequence > record.sequence;
}

std::vector<RecordPtr> EvictedPeers::list_withdrawals_since(TimePoint time) const {
  std::vector<RecordPtr> records;
  for (const Withdrawal& withdrawal : std::views::values(withdrawals_)) {
    if (withdrawal.time > time) records.push_back(withdrawal.record);
  }
  return records;
}

bool EvictedPeers::is_returning(const NodeId& id, TimePoint now) const {
  const auto entry = returns_.find(id);
  return entry != returns_.end() && entry->second.record && now < entry->second.expiry_time;
}

std::vector<RecordPtr> EvictedPeers::list_returning_peers(TimePoint now) const {
  std::vector<RecordPtr> records;
  for (const Return& entry : std::views::values(returns_)) {
    if (entry.record && now < entry.expiry_time) records.push_back(entry.record);
  }
  return records;
}

size_t EvictedPeers::count_evictions_since(TimePoint time) const {
  return std::ranges::count_if(std::views::values(evictions_),
                               [&](const Eviction& eviction) { return eviction.time > time; });
}

}  // namespace larkspur::membership
