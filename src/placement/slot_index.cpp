#include "placement/slot_index.hpp"

#include <algorithm>

namespace larkspur::placement {
namespace {

// A changed range is split 16 ways until it is a slot or has at most this many chunks.
constexpr int kSplitBitCount = 4;
constexpr uint64_t kMaxUnsplitChunkCount = 256;

}  // namespace

Role get_own_role(const SectionView& view, const Assignment& assignment) {
  if (const Duty* duty = assignment.find_duty(view.own_id_prefix)) {
    if (duty->reason == Reason::kShare) return duty->is_member ? Role::kMember : Role::kStandby;
    return duty->is_member ? Role::kSubstituteMember : Role::kRefilledStandby;
  }
  const SectionNode* own = view.find_node(view.own_id_prefix);
  return own != nullptr && view.has_position_in(*own, assignment.reach) ? Role::kSurplus
                                                                        : Role::kDistant;
}

Task<Result<>> SlotIndex::update_slots(ViewPtr view, std::set<uint64_t>& gaining_peers) {
  const ViewChange change(view_, view);
  if (change.is_reset()) {
    slots_.clear();
    byte_counts_ = {};
    fingerprints_.clear();
    lists_by_peer_.clear();
  }
  view_ = std::move(view);
  if (!change.is_empty()) {
    current_content_.reset();
    effect_ = std::max(effect_, change.get_effect({}));
    for (auto& [number, slot] : slots_)
      slot.effect = std::max(slot.effect, change.get_effect(slot.reach));
    for (const uint64_t id_prefix : change.list_changed_nodes()) gaining_peers.insert(id_prefix);
  }
  if (!slots_.empty() || store_.get_usage().chunk_count > 0) {
    const std::vector<AddressRange> key_space(1);
    CO_ASSIGN_OR_RETURN(const auto contents, co_await store_.summarize_ranges(key_space));
    if (std::exchange(current_content_, contents.front()) != contents.front()) {
      const Result<> updated = co_await update_ranges(key_space, gaining_peers);
      if (!updated || !is_current({}, contents.front())) current_content_.reset();
      CO_RETURN_IF_ERROR(updated);
    }
  }
  effect_ = Effect::kNone;
  co_return {};
}

void SlotIndex::announce_address(const ChunkAddress& address) {
  slots_[view_->get_slot(address.get_prefix())].effect = Effect::kVacancy;
  current_content_.reset();
}

std::vector<AddressRange> SlotIndex::list_slots(Role role) const {
  std::vector<AddressRange> ranges;
  for (const auto& [number, slot] : slots_) {
    if (slot.byte_counts.at(std::to_underlying(role)) > 0)
      ranges.push_back(view_->get_slot_range(number));
  }
  return ranges;
}

std::span<const ListSummary> SlotIndex::summarize_lists(uint64_t id_prefix) const {
  const auto entry = lists_by_peer_.find(id_prefix);
  return entry == lists_by_peer_.end() ? std::span<const ListSummary>() : entry->second;
}

ListSummary SlotIndex::summarize_list(uint64_t id_prefix, ListKey key) const {
  const auto lists =
      std::ranges::equal_range(summarize_lists(id_prefix), key, {}, &ListSummary::key);
  return lists.empty() ? ListSummary{key} : lists.front();
}

uint64_t SlotIndex::get_fingerprint(uint64_t id_prefix) const {
  const auto entry = fingerprints_.find(id_prefix);
  return entry == fingerprints_.end() ? 0 : entry->second;
}

Task<Result<>> SlotIndex::update_ranges(std::vector<AddressRange> ranges,
                                        std::set<uint64_t>& gaining_peers) {
  CO_ASSIGN_OR_RETURN(const auto contents, co_await store_.summarize_ranges(ranges));
  for (size_t index = 0; index < ranges.size(); ++index) {
    const AddressRange range = ranges[index];
    if (is_current(range, contents[index])) continue;
    const int length =
        std::min(range.prefix_length + kSplitBitCount, view_->get_slot_prefix_length());
    if (length == range.prefix_length || contents[index].chunk_count <= kMaxUnsplitChunkCount) {
      CO_ASSIGN_OR_RETURN(const auto entries,
                          co_await store_.list_chunks(range, std::nullopt, SIZE_MAX));
      update_range(range, entries, gaining_peers);
      continue;
    }
    std::vector<AddressRange> parts;
    for (Position part = 0; part >> (length - range.prefix_length) == 0; ++part) {
      parts.push_back({range.first | part << (64 - length), length});
    }
    CO_RETURN_IF_ERROR(co_await update_ranges(std::move(parts), gaining_peers));
  }
  co_return {};
}

bool SlotIndex::is_current(AddressRange range, const RangeSummary& content) const {
  RangeSummary indexed;
  const auto end = slots_.upper_bound(view_->get_slot(range.get_last()));
  for (auto slot = slots_.lower_bound(view_->get_slot(range.first)); slot != end; ++slot) {
    if (slot->second.effect != Effect::kNone) return false;
    indexed += slot->second.content;
  }
  return indexed == content;
}

void SlotIndex::update_range(AddressRange range, std::span<const ChunkEntry> entries,
                             std::set<uint64_t>& gaining_peers) {
  std::set<uint32_t> emptied_slots;
  const auto end = slots_.upper_bound(view_->get_slot(range.get_last()));
  for (auto slot = slots_.lower_bound(view_->get_slot(range.first)); slot != end; ++slot)
    emptied_slots.insert(slot->first);
  SlotRanking ranking(*view_);
  while (!entries.empty()) {
    const uint32_t number = view_->get_slot(entries.front().address.get_prefix());
    RangeSummary content;
    for (const ChunkEntry& entry : entries) {
      if (view_->get_slot(entry.address.get_prefix()) != number) break;
      content += RangeSummary::from_entry(entry);
    }
    const auto slot_entries = entries.first(content.chunk_count);
    entries = entries.subspan(content.chunk_count);
    emptied_slots.erase(number);
    const Slot& previous = slots_[number];
    if (previous.content == content && previous.effect == Effect::kNone) continue;

    std::vector<PeerList> lists;
    Slot slot = rank_chunks(slot_entries, ranking, lists);
    slot.content = content;
    // A list that only uploads have changed needs no announcement: the peer receives them too.
    const Effect effect =
        previous.content == content ? previous.effect : std::max(previous.effect, effect_);
    for (const auto& [peer, summary] : lists) {
      if (effect == Effect::kVacancy && summary != summarize_list(peer, summary.key))
        gaining_peers.insert(peer);
    }
    remove_slot(number);
    add_slot(number, std::move(slot), lists);
  }
  for (const uint32_t number : emptied_slots) remove_slot(number);
}

SlotIndex::Slot SlotIndex::rank_chunks(std::span<const ChunkEntry> entries, SlotRanking& ranking,
                                       std::vector<PeerList>& lists) const {
  const Position first = entries.front().address.get_prefix();
  int reach_length = std::countl_zero(first ^ entries.back().address.get_prefix());
  Slot slot;
  for (const ChunkEntry& entry : entries) {
    const Assignment& assignment = ranking.assign_address(entry.address.get_prefix());
    reach_length = std::min(reach_length, assignment.reach.prefix_length);
    slot.byte_counts.at(std::to_underlying(get_own_role(*view_, assignment))) += entry.size;
    const Duty* own_duty = assignment.find_duty(view_->own_id_prefix);
    for (const Duty& duty : assignment.duties) {
      if (&duty == own_duty || !duty.node->record) continue;
      const PeerList added{
          duty.node->id_prefix,
          {ListKey::from_slot(view_->get_slot(first), get_list_kind(duty, own_duty))}};
      auto list = std::ranges::lower_bound(lists, added.get_key(), {}, &PeerList::get_key);
      if (list == lists.end() || list->get_key() != added.get_key())
        list = lists.insert(list, added);
      list->summary.add_chunk(entry);
    }
  }
  slot.reach = AddressRange::from_prefix(first, reach_length);
  return slot;
}

void SlotIndex::add_slot(uint32_t number, Slot slot, std::span<const PeerList> lists) {
  for (size_t role = 0; role < kRoleCount; ++role)
    byte_counts_.at(role) += slot.byte_counts.at(role);
  for (const auto& [peer, summary] : lists) {
    if (slot.peers.empty() || slot.peers.back() != peer) slot.peers.push_back(peer);
    std::vector<ListSummary>& summaries = lists_by_peer_[peer];
    summaries.insert(std::ranges::lower_bound(summaries, summary.key, {}, &ListSummary::key),
                     summary);
    fingerprints_[peer] += summary.fingerprint;
  }
  slots_.emplace(number, std::move(slot));
}

void SlotIndex::remove_slot(uint32_t number) {
  const auto entry = slots_.extract(number);
  for (size_t role = 0; role < kRoleCount; ++role)
    byte_counts_.at(role) -= entry.mapped().byte_counts.at(role);
  for (const uint64_t peer : entry.mapped().peers) {
    std::vector<ListSummary>& summaries = lists_by_peer_.at(peer);
    const auto removed = std::ranges::equal_range(
        summaries, number, {}, [](const ListSummary& summary) { return summary.key.get_slot(); });
    for (const ListSummary& summary : removed) fingerprints_.at(peer) -= summary.fingerprint;
    summaries.erase(removed.begin(), removed.end());
    if (!summaries.empty()) continue;
    lists_by_peer_.erase(peer);
    fingerprints_.erase(peer);
  }
}

}  // namespace larkspur::placement
