#include "replication/co_holder_history.hpp"

#include <algorithm>

namespace larkspur::replication {
namespace {

constexpr size_t kMaxAbsentPercent = 40;
constexpr size_t kMassRestartPercent = 25;
// After a restart, the wait for the next absent co-holder to appear.
constexpr Duration kArrivalTimeout = 5s;
// Most isolation is a mass restart that ends within this time, and copies nothing if it does.
constexpr Duration kIsolationGrace = 30s;

}  // namespace

void CoHolderHistory::restore_ids(std::span<const NodeId> ids) {
  for (const NodeId& id : ids) entries_.push_back({.id = id});
  std::ranges::sort(entries_, {}, &Entry::id);
  is_restarting_ = true;
}

bool CoHolderHistory::update_presence(TimePoint now, const PeerFinder& find_peer) {
  if (!last_arrival_time_) last_arrival_time_ = now;
  std::vector<Entry> kept_entries;
  kept_entries.reserve(entries_.size());
  bool has_changed = false;
  for (Entry entry : entries_) {
    const Presence previous = entry.presence;
    update_entry(entry, now, find_peer(entry.id).get());
    has_changed |= entry.presence != previous;
    if (entry.presence == Presence::kActive || now - entry.change_time < kMaxAbsence) {
      kept_entries.push_back(entry);
    }
  }
  entries_ = std::move(kept_entries);
  returning_count_ = std::ranges::count(entries_, Presence::kReturning, &Entry::presence);
  update_isolation(now);
  is_restarting_ &= is_isolated() || is_settling(now);
  return has_changed;
}

void CoHolderHistory::update_entry(Entry& entry, TimePoint now, const NodeRecord* record) {
  Presence presence = Presence::kAbsent;
  if (record != nullptr && record->active_mask != 0) {
    presence = Presence::kActive;
  } else if (record != nullptr) {
    const bool is_overdue =
        entry.presence == Presence::kSyncing ||
        (entry.presence == Presence::kReturning && now - entry.change_time >= kMaxReturnDuration);
    presence = is_overdue ? Presence::kSyncing : Presence::kReturning;
  }
  if (presence == entry.presence) return;
  if (entry.presence == Presence::kAbsent) last_arrival_time_ = now;
  entry.presence = presence;
  entry.change_time = now;
}

void CoHolderHistory::update_isolation(TimePoint now) {
  if (100 * get_absent_count() <= kMaxAbsentPercent * (entries_.size() + 1)) {
    isolation_start_.reset();
  } else if (!isolation_start_) {
    isolation_start_ = now;
  } else if (now - *isolation_start_ >= kMaxAbsence) {
    std::erase_if(entries_, [](const Entry& entry) { return entry.presence == Presence::kAbsent; });
    isolation_start_.reset();
  }
}

void CoHolderHistory::set_co_holders(std::span<const RecordPtr> co_holders) {
  std::erase_if(entries_, [](const Entry& entry) { return entry.presence == Presence::kActive; });
  const auto inactive_count = static_cast<ptrdiff_t>(entries_.size());
  for (const RecordPtr& peer : co_holders) {
    if (!std::ranges::binary_search(entries_.begin(), entries_.begin() + inactive_count, peer->id,
                                    {}, &Entry::id)) {
      entries_.push_back({.id = peer->id});
    }
  }
  if (inactive_count > 0) std::ranges::sort(entries_, {}, &Entry::id);
}

std::vector<NodeId> CoHolderHistory::list_ids() const {
  std::vector<NodeId> ids;
  ids.reserve(entries_.size());
  for (const Entry& entry : entries_) ids.push_back(entry.id);
  return ids;
}

bool CoHolderHistory::is_returning(const NodeRecord& peer) const {
  const auto entry = std::ranges::lower_bound(entries_, peer.id, {}, &Entry::id);
  if (entry != entries_.end() && entry->id == peer.id)
    return entry->presence == Presence::kReturning;
  // A node can bound the own cells without sharing one. In a mass restart it is returning too.
  return peer.active_mask == 0 &&
         100 * returning_count_ > kMassRestartPercent * (entries_.size() + 1);
}

bool CoHolderHistory::is_settling(TimePoint now) const {
  if (isolation_start_ && now - *isolation_start_ < kIsolationGrace) return true;
  return is_restarting_ && get_absent_count() > 0 &&
         now - last_arrival_time_.value_or(now) < kArrivalTimeout;
}

size_t CoHolderHistory::get_absent_count() const {
  return std::ranges::count(entries_, Presence::kAbsent, &Entry::presence);
}

}  // namespace larkspur::replication
