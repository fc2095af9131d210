#include "replication/need_queue.hpp"

#include <algorithm>
#include <numeric>

namespace larkspur::replication {
namespace {

// Lists are read until this many needs of at least their urgency wait.
constexpr size_t kWindowSize = 4096;
constexpr size_t kMaxNeedCount = 8 * kWindowSize;
// More copies make no difference to the order.
constexpr size_t kSafeCopyCount = 5;

auto get_order_key(const Need& need) {
  return std::tuple(!need.is_member && !need.is_endangered(),
                    std::min(need.sources.size(), kSafeCopyCount), !need.is_member,
                    need.catch_up_mask);
}

}  // namespace

Urgency Need::get_urgency() const {
  if (catch_up_mask != 0) return Urgency::kCatchUp;
  return is_member ? Urgency::kRepair : Urgency::kRefill;
}

bool NeedQueue::Order::operator()(const Need* left, const Need* right) const {
  const auto order = get_order_key(*left) <=> get_order_key(*right);
  return std::is_eq(order) ? left->entry.address < right->entry.address : std::is_lt(order);
}

bool NeedQueue::add_need(Need need) {
  if (const auto entry = needs_.find(need.entry.address); entry != needs_.end()) {
    update_entry(entry, [&](Need& known) {
      decltype(need.sources) sources;
      std::ranges::set_union(known.sources, need.sources, std::back_inserter(sources));
      need.sources = std::move(sources);
      need.catch_up_mask |= known.catch_up_mask;
      need.replaces_stored_copy |= known.replaces_stored_copy;
      need.deferral_count = known.deferral_count;
      known = std::move(need);
      return true;
    });
    return true;
  }
  if (needs_.size() == kMaxNeedCount) return false;
  const Need& added = needs_.emplace(need.entry.address, std::move(need)).first->second;
  order_.insert(&added);
  add_to_totals(added, 1);
  return true;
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
  const bool is_kept = update(updated);
  const bool is_moved = !is_kept || get_order_key(updated) != get_order_key(need);
  add_to_totals(need, -1);
  if (is_moved) order_.erase(&need);
  if (!is_kept) {
    needs_.erase(entry);
    return;
  }
  need = std::move(updated);
  if (is_moved) order_.insert(&need);
  add_to_totals(need, 1);
}

bool NeedQueue::has_room(Urgency urgency) const {
  const auto counts = std::span(counts_by_urgency_).first(std::to_underlying(urgency) + 1);
  return needs_.size() < kMaxNeedCount && std::reduce(counts.begin(), counts.end()) < kWindowSize;
}

bool NeedQueue::has_room(uint64_t peer) const {
  const auto count = counts_by_only_source_.find(peer);
  return count == counts_by_only_source_.end() || count->second < kWindowSize;
}

void NeedQueue::add_to_remainder(CatchUp::Remainder& remainder) const {
  for (const auto& [address, need] : needs_) {
    if (need.catch_up_mask == 0) continue;
    (need.sources.size() == 1 ? remainder.masks_by_peer[need.sources.front()]
                              : remainder.corroborated_mask) |= need.catch_up_mask;
  }
}

void NeedQueue::add_to_totals(const Need& need, int64_t factor) {
  byte_count_ += factor * need.entry.size;
  if (need.sources.size() != 1) {
    counts_by_urgency_.at(std::to_underlying(need.get_urgency())) += factor;
    return;
  }
  size_t& count = counts_by_only_source_[need.sources.front()];
  count += factor;
  if (count == 0) counts_by_only_source_.erase(need.sources.front());
}

}  // namespace larkspur::replication
