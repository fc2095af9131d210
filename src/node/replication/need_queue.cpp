#include "node/replication/need_queue.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <numeric>

namespace larkspur::replication {
namespace {

// Lists are read until this many needs of at least their urgency wait.
constexpr size_t kWindowSize = 4096;
constexpr size_t kMaxNeedCount = 8 * kWindowSize;
// It takes 32 peers to fill the window with unconfirmed needs.
constexpr size_t kMaxUnconfirmedCountPerPeer = kWindowSize / 32;
// More copies make no difference to the order.
constexpr size_t kSafeCopyCount = 5;
// The attestations of a standby do not count, so a band waits only this long for such a copy.
constexpr Duration kStandbyCopyTimeout = 1min;

auto get_order_key(const Need& need) {
  return std::tuple(need.get_priority(), !need.is_member, need.catch_up_mask);
}

}  // namespace

Urgency Need::get_urgency() const {
  if (catch_up_mask != 0 && is_resumption && is_member) return Urgency::kResumption;
  // A band activates without its standby copies, which a failure can then promote.
  if (catch_up_mask != 0 && !is_active_member) return Urgency::kCatchUp;
  return is_member ? Urgency::kRepair : Urgency::kRefill;
}

uint8_t Need::get_priority() const {
  const std::array tiers = {is_endangered(),
                            get_urgency() == Urgency::kResumption,
                            is_active_member || replaces_stored_copy,
                            get_urgency() == Urgency::kRepair,
                            is_member,
                            is_next_member || is_night_member};
  const auto tier = static_cast<size_t>(std::ranges::find(tiers, true) - tiers.begin());
  return static_cast<uint8_t>(tier * kSafeCopyCount + std::min(sources.size(), kSafeCopyCount));
}

NeedQueue::Entry::Entry(const Need& queued)
    : need(&queued), source_hash(std::to_underlying(queued.get_urgency())) {
  boost::hash_range(source_hash, queued.sources.begin(), queued.sources.end());
}

bool NeedQueue::Order::operator()(const Entry& left, const Entry& right) const {
  const auto order = get_order_key(*left.need) <=> get_order_key(*right.need);
  const auto get_distance = [&](const Need* need) {
    return std::pair(need->entry.address.get_prefix() ^ own_id_prefix, need->entry.address);
  };
  return std::is_eq(order) ? get_distance(left.need) < get_distance(right.need) : std::is_lt(order);
}

bool NeedQueue::add_need(Need need) {
  if (const auto entry = needs_.find(need.entry.address); entry != needs_.end()) {
    update_entry(entry, [&](Need& known) {
      decltype(need.sources) sources;
      std::ranges::set_union(known.sources, need.sources, std::back_inserter(sources));
      need.sources = std::move(sources);
      need.catch_up_mask |= known.catch_up_mask;
      need.is_resumption |= known.is_resumption;
      need.is_night_member |= known.is_night_member;
      need.replaces_stored_copy |= known.replaces_stored_copy;
      need.deferral_count = known.deferral_count;
      need.forward_deadline = std::min(need.forward_deadline, known.forward_deadline);
      need.queue_time = known.queue_time;
      known = std::move(need);
      return true;
    });
    return true;
  }
  if (needs_.size() == kMaxNeedCount) return false;
  const Need& added = needs_.emplace(need.entry.address, std::move(need)).first->second;
  order_.emplace(added);
  add_to_totals(added, 1);
  return true;
}

void NeedQueue::complete_need(const ChunkAddress& address) {
  if (const auto entry = needs_.find(address); entry != needs_.end()) erase_entry(entry);
}

void NeedQueue::update_need(const ChunkAddress& address, const std::function<bool(Need&)>& update) {
  if (const auto entry = needs_.find(address); entry != needs_.end()) update_entry(entry, update);
}

void NeedQueue::update_needs(const std::function<bool(Need&)>& update) {
  for (auto entry = needs_.begin(); entry != needs_.end();) update_entry(entry++, update);
}

void NeedQueue::update_entry(NeedMap::iterator entry, const std::function<bool(Need&)>& update) {
  Need& need = entry->second;
  Need updated = need;
  if (!update(updated)) {
    on_drop_(need);
    return erase_entry(entry);
  }
  const bool is_moved = get_order_key(updated) != get_order_key(need) ||
                        Entry(updated).source_hash != Entry(need).source_hash;
  add_to_totals(need, -1);
  if (is_moved) order_.erase(Entry(need));
  need = std::move(updated);
  if (is_moved) order_.emplace(need);
  add_to_totals(need, 1);
}

void NeedQueue::erase_entry(NeedMap::iterator entry) {
  add_to_totals(entry->second, -1);
  order_.erase(Entry(entry->second));
  needs_.erase(entry);
}

bool NeedQueue::has_room(Urgency urgency) const {
  const auto counts = std::span(counts_by_urgency_).first(std::to_underlying(urgency) + 1);
  return needs_.size() < kMaxNeedCount && std::reduce(counts.begin(), counts.end()) < kWindowSize;
}

std::vector<ChunkAddress> NeedQueue::evict_unconfirmed(const RemoteLists::PeerFilter& is_stalled) {
  const bool is_full = needs_.size() >= kWindowSize;
  std::vector<ChunkAddress> evicted;
  if (!is_full && limited_peers_.empty()) return evicted;
  const std::set<uint64_t> previous_peers = std::exchange(limited_peers_, {});
  std::map<uint64_t, size_t> counts_by_peer;
  for (const auto& [need, source_hash] : order_) {
    if (need->sources.size() > 1 && !std::ranges::all_of(need->sources, std::cref(is_stalled)))
      continue;
    const bool is_evicted =
        is_full && ++counts_by_peer[need->sources.front()] > kMaxUnconfirmedCountPerPeer;
    if (is_evicted) evicted.push_back(need->entry.address);
    for (const uint64_t peer : need->sources) {
      if (is_evicted || previous_peers.contains(peer)) limited_peers_.insert(peer);
    }
  }
  for (const ChunkAddress& address : evicted) update_need(address, [](Need&) { return false; });
  return evicted;
}

bool NeedQueue::has_need(const std::function<bool(const Need&)>& predicate) const {
  return std::ranges::any_of(needs_, predicate, &NeedMap::value_type::second);
}

void NeedQueue::add_to_remainder(TimePoint now, CatchUp::Remainder& remainder,
                                 const std::function<bool(const Need&)>& is_corroborated) const {
  for (const auto& [address, need] : needs_) {
    if ((need.catch_up_mask & ~remainder.corroborated_mask) == 0) continue;
    if (!need.is_member && now - need.queue_time >= kStandbyCopyTimeout) continue;
    if (is_corroborated(need)) {
      remainder.corroborated_mask |= need.catch_up_mask;
    } else {
      for (const uint64_t peer : need.sources) remainder.masks_by_peer[peer] |= need.catch_up_mask;
    }
  }
}

void NeedQueue::add_to_totals(const Need& need, int64_t factor) {
  byte_count_ += factor * need.entry.size;
  counts_by_urgency_.at(std::to_underlying(need.get_urgency())) += factor;
}

}  // namespace larkspur::replication
