#include "node/placement/slot_index.hpp"

#include <algorithm>

namespace larkspur::placement {
namespace {

// A changed range is split 16 ways until it is a slot or has at most this many chunks.
constexpr int kSplitBitCount = 4;
constexpr uint64_t kMaxUnsplitChunkCount = 256;
// The listing of a smaller slot costs no more than that of a part.
constexpr uint64_t kMinPatchedChunkCount = 32;
constexpr size_t kMaxAddedEntryCount = 256;  // Of one slot.

uint32_t get_slot_number(const ListSummary& summary) { return summary.key.get_slot(); }

}  // namespace

Task<Result<>> SlotIndex::update_slots(ViewPtr view, std::set<uint64_t>& gaining_peers) {
  const ViewChange change(view_, view);
  if (change.is_reset()) remove_all_slots();
  view_ = std::move(view);
  if (!change.is_empty()) {
    current_content_.reset();
    effect_ = std::max(effect_, change.get_effect({}));
    for (const uint64_t id_prefix : change.list_changed_nodes()) gaining_peers.insert(id_prefix);
  }
  if (std::exchange(is_restored_, false)) {
    for (const auto& [peer, fingerprint] : fingerprints_) gaining_peers.insert(peer);
  }
  for (auto& [number, patch] : plan_patches(change)) {
    CO_RETURN_IF_ERROR(
        co_await apply_patch(number, std::move(patch), change.get_previous_view(), gaining_peers));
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

void SlotIndex::add_stored_chunk(const ChunkEntry& entry) {
  const auto slot = slots_.find(view_->get_slot(entry.address.get_prefix()));
  if (slot == slots_.end() || slot->second.parts.empty()) return;
  std::vector<ChunkEntry>& entries = added_entries_[slot->first];
  if (entries.size() < kMaxAddedEntryCount && std::ranges::count(entries, entry) == 0)
    entries.push_back(entry);
}

SlotSnapshot SlotIndex::take_snapshot() {
  SlotSnapshot snapshot{view_};
  for (const auto& [number, slot] : slots_) {
    if (!slot.is_stale && slot.content.chunk_count > 0)
      snapshot.slots[number] = get_summary(number);
  }
  mark_as_saved();
  return snapshot;
}

void SlotIndex::restore_snapshot(SlotSnapshot snapshot) {
  remove_all_slots();
  view_ = std::move(snapshot.view);
  for (auto& [number, summary] : snapshot.slots) add_slot(number, std::move(summary));
  mark_as_saved();
  effect_ = Effect::kVacancy;
  is_restored_ = true;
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

void SlotIndex::remove_all_slots() {
  slots_.clear();
  added_entries_.clear();
  byte_counts_ = {};
  unsaved_chunk_count_ = 0;
  fingerprints_.clear();
  lists_by_peer_.clear();
  current_content_.reset();
}

std::map<uint32_t, SlotIndex::Patch> SlotIndex::plan_patches(const ViewChange& change) {
  // A slot that is stale already was ranked under a view that is no longer known.
  std::map<uint32_t, Patch> patches;
  for (auto& [number, entries] : std::exchange(added_entries_, {})) {
    const auto slot = slots_.find(number);
    if (slot != slots_.end() && !slot->second.is_stale && !slot->second.parts.empty())
      patches[number].added_entries = std::move(entries);
  }
  if (change.is_empty()) return patches;
  for (auto& [number, slot] : slots_) {
    const Effect effect = change.get_assignment_effect(slot.reach);
    if (effect == Effect::kNone) continue;
    std::vector<uint32_t> stale_parts;
    uint64_t stale_chunk_count = 0;
    for (const SlotPart& part : slot.parts) {
      if (change.get_assignment_effect(part.reach) == Effect::kNone) continue;
      stale_parts.push_back(part.index);
      stale_chunk_count += part.chunk_count;
    }
    if (!slot.is_stale && !slot.parts.empty() && stale_parts.empty()) continue;
    slot.effect = std::max(slot.effect, effect);
    // A patch ranks its chunks under both views.
    if (std::exchange(slot.is_stale, true) || slot.parts.empty() ||
        2 * stale_chunk_count > slot.content.chunk_count) {
      patches.erase(number);
    } else {
      patches[number].stale_parts = std::move(stale_parts);
    }
  }
  return patches;
}

Task<Result<>> SlotIndex::apply_patch(uint32_t number, Patch patch,
                                      const SectionView& previous_view,
                                      std::set<uint64_t>& gaining_peers) {
  if (!patch.added_entries.empty()) {
    RangeSummary expected = slots_.at(number).content;
    for (const ChunkEntry& entry : patch.added_entries) expected += RangeSummary::from_entry(entry);
    const std::vector ranges = {view_->get_slot_range(number)};
    CO_ASSIGN_OR_RETURN(const auto contents, co_await store_.summarize_ranges(ranges));
    if (contents.front() != expected) co_return {};
  }
  std::vector<ChunkEntry> entries;
  for (const uint32_t index : patch.stale_parts) {
    CO_ASSIGN_OR_RETURN(
        const auto listed,
        co_await store_.list_chunks(get_part_range(*view_, number, index), std::nullopt, SIZE_MAX));
    std::ranges::copy_if(listed, std::back_inserter(entries), [&](const ChunkEntry& entry) {
      return std::ranges::count(patch.added_entries, entry) == 0;
    });
  }
  SlotSummary removed;
  SlotRanking previous_ranking(previous_view);
  removed.add_chunks(entries, previous_view, previous_ranking);
  SlotSummary summary = get_summary(number);
  if (removed.parts.size() != patch.stale_parts.size() || !summary.remove_parts(removed))
    co_return {};
  SlotRanking ranking(*view_);
  summary.add_chunks(entries, *view_, ranking);
  summary.add_chunks(patch.added_entries, *view_, ranking);
  replace_slot(number, std::move(summary), gaining_peers);
  current_content_.reset();
  co_return {};
}

Task<Result<>> SlotIndex::update_ranges(std::vector<AddressRange> ranges,
                                        std::set<uint64_t>& gaining_peers) {
  CO_ASSIGN_OR_RETURN(const auto contents, co_await store_.summarize_ranges(ranges));
  for (size_t index = 0; index < ranges.size(); ++index) {
    const AddressRange range = ranges[index];
    if (is_current(range, contents[index])) continue;
    const int length =
        std::min(range.prefix_length + kSplitBitCount, view_->get_slot_prefix_length());
    // Without positions, every copy is distant.
    if (length == range.prefix_length && view_->nodes.empty() && contents[index].chunk_count > 0) {
      SlotSummary summary{.content = contents[index], .parts = {SlotPart{}}};
      summary.byte_counts[std::to_underlying(Role::kDistant)] = contents[index].byte_count;
      replace_slot(view_->get_slot(range.first), std::move(summary), gaining_peers);
      continue;
    }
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

    SlotSummary summary;
    summary.add_chunks(slot_entries, *view_, ranking);
    replace_slot(number, std::move(summary), gaining_peers);
  }
  for (const uint32_t number : emptied_slots) remove_slot(number);
}

SlotSummary SlotIndex::get_summary(uint32_t number) const {
  const Slot& slot = slots_.at(number);
  SlotSummary summary{slot.content, slot.byte_counts, slot.parts, {}};
  // This part only carries the reach of a small slot.
  if (summary.parts.empty()) summary.parts.push_back({.reach = slot.reach});
  for (const uint64_t peer : slot.peers) {
    for (const ListSummary& list :
         std::ranges::equal_range(summarize_lists(peer), number, {}, get_slot_number))
      summary.lists.push_back({peer, list});
  }
  return summary;
}

void SlotIndex::replace_slot(uint32_t number, SlotSummary summary,
                             std::set<uint64_t>& gaining_peers) {
  const Slot& previous = slots_[number];
  // A list that only uploads have changed needs no announcement: the peer receives them too.
  const Effect effect =
      previous.content == summary.content ? previous.effect : std::max(previous.effect, effect_);
  for (const auto& [peer, list] : summary.lists) {
    if (effect == Effect::kVacancy && list != summarize_list(peer, list.key))
      gaining_peers.insert(peer);
  }
  remove_slot(number);
  add_slot(number, std::move(summary));
}

void SlotIndex::add_slot(uint32_t number, SlotSummary summary) {
  Slot slot{
      .content = summary.content, .reach = summary.get_reach(), .byte_counts = summary.byte_counts};
  if (slot.content.chunk_count >= kMinPatchedChunkCount) slot.parts = std::move(summary.parts);
  unsaved_chunk_count_ += slot.content.chunk_count;
  for (size_t role = 0; role < kRoleCount; ++role)
    byte_counts_.at(role) += slot.byte_counts.at(role);
  for (const auto& [peer, list] : summary.lists) {
    if (slot.peers.empty() || slot.peers.back() != peer) slot.peers.push_back(peer);
    std::vector<ListSummary>& lists = lists_by_peer_[peer];
    lists.insert(std::ranges::lower_bound(lists, list.key, {}, &ListSummary::key), list);
    fingerprints_[peer] += list.fingerprint;
  }
  slots_.emplace(number, std::move(slot));
}

void SlotIndex::mark_as_saved() {
  for (auto& [number, slot] : slots_) slot.is_saved = true;
  unsaved_chunk_count_ = 0;
}

void SlotIndex::remove_slot(uint32_t number) {
  const auto entry = slots_.extract(number);
  if (!entry.mapped().is_saved) unsaved_chunk_count_ -= entry.mapped().content.chunk_count;
  for (size_t role = 0; role < kRoleCount; ++role)
    byte_counts_.at(role) -= entry.mapped().byte_counts.at(role);
  for (const uint64_t peer : entry.mapped().peers) {
    std::vector<ListSummary>& summaries = lists_by_peer_.at(peer);
    const auto removed = std::ranges::equal_range(summaries, number, {}, get_slot_number);
    for (const ListSummary& summary : removed) fingerprints_.at(peer) -= summary.fingerprint;
    summaries.erase(removed.begin(), removed.end());
    if (!summaries.empty()) continue;
    lists_by_peer_.erase(peer);
    fingerprints_.erase(peer);
  }
}

}  // namespace larkspur::placement
