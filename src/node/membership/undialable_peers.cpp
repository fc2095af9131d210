#include "node/membership/undialable_peers.hpp"

#include <algorithm>
#include <ranges>

#include "node/membership/timers.hpp"

namespace larkspur::membership {
namespace {

bool needs_v4(const NodeRecord& record) {
  return (record.is_relayed() ? record.route.relays.front().endpoint : record.endpoint)
      .address.is_v4();
}

}  // namespace

void UndialablePeers::record_failure(RecordPtr record) {
  Entry& entry = entries_.try_emplace(record->key, record, loop_.get_time()).first->second;
  if (!dht::has_same_route(*entry.record, *record)) entry = {record, loop_.get_time()};
  entry.failure_time = loop_.get_time();
  entry.failed_sequence = record->sequence;
  if (record->sequence > entry.record->sequence) entry.record = std::move(record);
  if (entries_.size() <= dht::kMaxPeerCount) return;
  entries_.erase(std::ranges::min_element(
      entries_, {}, [](const auto& item) { return item.second.failure_time; }));
}

void UndialablePeers::record_success(const NodeRecord& record) {
  entries_.erase(record.key);
  if (record.is_relayed()) return;
  success_time_ = loop_.get_time();
  if (needs_v4(record)) v4_success_time_ = success_time_;
}

void UndialablePeers::apply_record(const RecordPtr& record) {
  const auto entry = entries_.find(record->key);
  if (entry == entries_.end() || entry->second.record->sequence >= record->sequence) return;
  if (record->has_positions() && dht::has_same_route(*entry->second.record, *record)) {
    entry->second.record = record;
  } else {
    entries_.erase(entry);
  }
}

RecordPtr UndialablePeers::record_message(const PublicKey& key, bool is_bootstrap) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return nullptr;
  if (!is_live(entry->second)) entry->second.first_message_time = loop_.get_time();
  entry->second.message_time = loop_.get_time();
  entry->second.is_bootstrap |= is_bootstrap;
  return entry->second.record;
}

void UndialablePeers::record_ping(const NodeRecord& sender,
                                  std::optional<bool> has_stale_self_check) {
  if (record_message(sender.key))
    entries_.at(sender.key).has_stale_self_check = has_stale_self_check;
}

// Every node must be able to dial IPv4, so a node that cannot has no result for those that use it.
bool UndialablePeers::has_failed(const NodeRecord& record) const {
  const auto entry = entries_.find(record.key);
  if (entry == entries_.end() || entry->second.failed_sequence != record.sequence) return false;
  const TimePoint failure_time = entry->second.failure_time;
  return loop_.get_time() - failure_time < kMaxFailureDetectionTime &&
         (needs_v4(record) ? v4_success_time_ : success_time_) > failure_time - kProbeTimeout;
}

bool UndialablePeers::has_lasting_failure(const NodeRecord& record) const {
  const auto entry = entries_.find(record.key);
  return entry != entries_.end() && dht::has_same_route(*entry->second.record, record) &&
         loop_.get_time() - entry->second.first_failure_time > kMaxFailureDetectionTime &&
         loop_.get_time() - entry->second.failure_time < kMaxGracePeriod;
}

bool UndialablePeers::is_live(const Entry& entry) const {
  return entry.message_time > loop_.get_time() - kMaxGracePeriod &&
         !table_.get_index().find_record(entry.record->id);
}

std::vector<RecordPtr> UndialablePeers::list_live_peers() const {
  std::vector<RecordPtr> records;
  for (const Entry& entry : std::views::values(entries_)) {
    if (is_live(entry)) records.push_back(entry.record);
  }
  return records;
}

bool UndialablePeers::is_outbound_blocked(bool is_v4, bool was_blocked) const {
  if (entries_.empty()) return false;
  const auto is_in_family = [&](const RecordPtr& record) {
    return !record->is_relayed() && needs_v4(*record) == is_v4;
  };
  const ptrdiff_t dialable_count =
      std::ranges::count_if(table_.get_index().get_records(), is_in_family);
  ptrdiff_t live_count = 0;
  bool has_bootstrap_node = false;
  for (const Entry& entry : std::views::values(entries_)) {
    // By then a node whose own port has closed has withdrawn, or its self-check is stale.
    const TimePoint min_time = entry.first_message_time + kMaxFailureDetectionTime;
    const bool may_be_at_fault = entry.message_time < min_time || entry.failure_time < min_time ||
                                 entry.has_stale_self_check.value_or(dialable_count > 0);
    if ((may_be_at_fault && !was_blocked) || !is_in_family(entry.record) || !is_live(entry))
      continue;
    ++live_count;
    has_bootstrap_node |= entry.is_bootstrap;
  }
  return (live_count > 1 || has_bootstrap_node) && live_count > dialable_count;
}

}  // namespace larkspur::membership
