#include "node/replication/remote_lists.hpp"

#include <algorithm>

namespace larkspur::replication {
namespace {

using placement::ListKey;
using placement::ListKind;
using placement::ListSummary;

// A round takes further slots until it has this many chunks or peers.
constexpr size_t kRoundChunkCount = 1024;
constexpr size_t kRoundPeerCount = 32;
constexpr uint8_t kCatchUpVersionCount = 2;

}  // namespace

Urgency RemoteLists::get_urgency(const List& list) const {
  if (list.is_refill()) return Urgency::kRefill;
  return list.is_in_catch_up() ? catch_up_urgency_ : Urgency::kRepair;
}

uint64_t RemoteLists::compute_known_fingerprint(uint64_t peer) const {
  const auto entry = lists_by_peer_.find(peer);
  const auto lists = entry == lists_by_peer_.end() ? std::span<const List>() : entry->second;
  uint64_t fingerprint = 0;
  for (const List& list : lists) {
    // An obsolete list matches no answer.
    fingerprint += list.summary.fingerprint + (list.state == State::kObsolete ? 1 : 0);
  }
  for (const ListSummary& own : index_.summarize_lists(peer)) {
    if (own.key.get_kind() == ListKind::kShared &&
        !std::ranges::binary_search(lists, own.key, {}, &List::get_key)) {
      fingerprint += own.fingerprint;
    }
  }
  return fingerprint;
}

bool RemoteLists::has_mirrored_list(uint64_t peer, const ListSummary& summary) const {
  const ListKind kind =
      summary.key.get_kind() == ListKind::kSurplus ? ListKind::kRefill : ListKind::kSurplus;
  return summary.has_same_chunks(
      index_.summarize_list(peer, ListKey::from_slot(summary.key.get_slot(), kind)));
}

void RemoteLists::replace_lists(uint64_t peer, std::span<const ListSummary> summaries) {
  std::vector<List> previous;
  if (auto entry = lists_by_peer_.extract(peer)) previous = std::move(entry.mapped());
  for (const ListSummary& summary : summaries) {
    if (summary == index_.summarize_list(peer, summary.key)) continue;
    List& list = lists_by_peer_[peer].emplace_back(summary);
    for (const List& known :
         std::ranges::equal_range(previous, list.get_slot(), {}, &List::get_slot)) {
      const bool is_same = known.summary == summary && known.state != State::kObsolete;
      if (is_same) {
        list.state = known.state;
        list.round_number = known.round_number;
      }
      if (known.get_key() == summary.key && known.next_position != 0) {
        list.next_position = known.next_position;
        list.has_stale_part = known.has_stale_part || !is_same;
      }
      if (is_same || known.state != State::kRead)
        list.catch_up_count = std::max(list.catch_up_count, known.catch_up_count);
    }
    if (has_mirrored_list(peer, summary)) list = {summary, State::kRead};
  }
}

void RemoteLists::add_to_catch_up(uint64_t peer) {
  const auto entry = lists_by_peer_.find(peer);
  if (entry == lists_by_peer_.end()) return;
  for (List& list : entry->second) {
    // The chunks of a running round would not count as part of the catch-up.
    if (list.state == State::kRead) continue;
    list.reopen();
    list.catch_up_count = kCatchUpVersionCount;
  }
}

void RemoteLists::end_catch_up() {
  for (auto& [peer, lists] : lists_by_peer_) {
    for (List& list : lists) list.catch_up_count = 0;
  }
}

void RemoteLists::remove_peer(uint64_t peer) {
  const auto entry = lists_by_peer_.extract(peer);
  if (entry.empty()) return;
  // A refill that counted this peer's copies may be needed now.
  std::set<ListKey> refill_keys;
  for (const List& list : entry.mapped()) {
    if (list.is_refill()) refill_keys.insert(list.get_key());
  }
  if (refill_keys.empty()) return;
  for (auto& [other_peer, lists] : lists_by_peer_) {
    for (List& list : lists) {
      if (refill_keys.contains(list.get_key())) list.reopen();
    }
  }
}

void RemoteLists::remove_equal_lists() {
  for (auto entry = lists_by_peer_.begin(); entry != lists_by_peer_.end();) {
    std::erase_if(entry->second, [&](const List& list) {
      return list.state == State::kRead && list.get_key().get_kind() == ListKind::kShared &&
             list.summary == index_.summarize_list(entry->first, list.get_key());
    });
    entry = entry->second.empty() ? lists_by_peer_.erase(entry) : std::next(entry);
  }
}

void RemoteLists::reopen_lists(AddressRange range) {
  const placement::SectionView& view = *index_.get_view();
  for (auto& [peer, lists] : lists_by_peer_) {
    auto list = std::ranges::lower_bound(lists, view.get_slot(range.first), {}, &List::get_slot);
    for (; list != lists.end() && list->get_slot() <= view.get_slot(range.get_last()); ++list) {
      list->reopen();
    }
  }
}

std::optional<Urgency> RemoteLists::find_urgency(const PeerFilter& is_usable) const {
  std::optional<Urgency> urgency;
  for (const auto& [peer, lists] : lists_by_peer_) {
    if (!is_usable(peer)) continue;
    for (const List& list : lists) {
      if (list.state == State::kUnread)
        urgency = std::min(urgency.value_or(Urgency::kRefill), get_urgency(list));
    }
  }
  return urgency;
}

std::set<uint32_t> RemoteLists::select_slots(Urgency urgency, const PeerFilter& is_usable) {
  struct Candidate {
    // The second greatest count of a list, because one peer could claim any.
    uint32_t chunk_count = 0;
    uint32_t max_chunk_count = 0;
    std::vector<std::pair<uint64_t, uint32_t>> peer_counts;
  };
  std::map<uint32_t, Candidate> candidates;
  for (const auto& [peer, lists] : lists_by_peer_) {
    if (!is_usable(peer)) continue;
    for (const List& list : lists) {
      if (list.state != State::kUnread || get_urgency(list) != urgency) continue;
      Candidate& candidate = candidates[list.get_slot()];
      const uint32_t count = list.summary.chunk_count;
      candidate.chunk_count =
          std::max(candidate.chunk_count, std::min(candidate.max_chunk_count, count));
      candidate.max_chunk_count = std::max(candidate.max_chunk_count, count);
      candidate.peer_counts.emplace_back(peer, count);
    }
  }
  std::vector<std::pair<BandMask, uint32_t>> order;
  order.reserve(candidates.size());
  for (const auto& [slot, candidate] : candidates)
    order.emplace_back(index_.get_view()->get_own_band_mask(slot), slot);
  std::ranges::sort(order);
  // Taking turns keeps lists that change again and again from starving the others.
  auto& cursor = cursors_.at(std::to_underlying(urgency));
  std::ranges::rotate(order, std::ranges::upper_bound(order, cursor));

  std::set<uint32_t> slots;
  std::map<uint64_t, size_t> counts_by_peer;
  // At least one peer's listing must be short enough to complete, or the round would repeat.
  const auto is_full = [&](const auto& entry) {
    return counts_by_peer[entry.first] >= kRoundChunkCount;
  };
  size_t chunk_count = 0;
  for (const auto& [band_mask, slot] : order) {
    if (chunk_count + slots.size() >= kRoundChunkCount || counts_by_peer.size() > kRoundPeerCount)
      break;
    if (std::ranges::all_of(candidates[slot].peer_counts, is_full)) continue;
    slots.insert(slot);
    cursor = {band_mask, slot};
    for (const auto& [peer, count] : candidates[slot].peer_counts) counts_by_peer[peer] += count;
    chunk_count += candidates[slot].chunk_count;
  }
  return slots;
}

std::map<uint32_t, Position> RemoteLists::find_refill_positions(const PeerFilter& is_usable) const {
  std::map<uint32_t, Position> positions;
  for (const auto& [peer, lists] : lists_by_peer_) {
    if (!is_usable(peer)) continue;
    for (const List& list : lists) {
      if (!list.is_refill() || list.state != State::kUnread) continue;
      Position& position = positions.try_emplace(list.get_slot(), UINT64_MAX).first->second;
      position = std::min(position, list.next_position);
    }
  }
  return positions;
}

ListingRound RemoteLists::start_round(Urgency urgency, const PeerFilter& is_usable) {
  const std::set<uint32_t> slots = select_slots(urgency, is_usable);
  const bool is_refill = urgency == Urgency::kRefill;
  ListingRound round{.number = ++round_count_};
  // The lists of a refill continue together.
  auto refill_positions =
      is_refill ? find_refill_positions(is_usable) : std::map<uint32_t, Position>();
  for (auto& [peer, lists] : lists_by_peer_) {
    if (!is_usable(peer)) continue;
    for (List& list : lists) {
      // A refill counts all copies, so it also takes the lists that were read before.
      if (list.is_refill() != is_refill || (list.state != State::kUnread && !is_refill) ||
          !slots.contains(list.get_slot())) {
        continue;
      }
      if (list.state == State::kRead) list.next_position = refill_positions[list.get_slot()];
      const Position slot_position = index_.get_view()->get_slot_range(list.get_slot()).first;
      Position& position =
          round.first_positions_by_peer.try_emplace(peer, list.next_position).first->second;
      position = std::min(position, std::max(list.next_position, slot_position));
      list.state = State::kReading;
      list.round_number = round.number;
      round.keys_by_peer[peer].push_back(list.get_key());
      round.fingerprints_by_peer[peer] += list.summary.fingerprint;
      round.has_only_shared_lists &= list.get_key().get_kind() == ListKind::kShared;
      if (list.is_in_catch_up()) round.catch_up_slots.insert(list.get_slot());
    }
  }
  return round;
}

void RemoteLists::finish_listing(const ListingRound& round, uint64_t peer, State state,
                                 Position last_position) {
  const auto entry = lists_by_peer_.find(peer);
  if (entry == lists_by_peer_.end()) return;
  for (const ListKey key : round.keys_by_peer.at(peer)) {
    for (List& list : std::ranges::equal_range(entry->second, key, {}, &List::get_key)) {
      if (list.state != State::kReading || list.round_number != round.number) continue;
      list.state = state;
      if (state == State::kUnread) {
        list.next_position = std::max(list.next_position, last_position);
        continue;
      }
      list.next_position = 0;
      if (std::exchange(list.has_stale_part, false) && state == State::kRead)
        list.state = State::kUnread;
      if (list.state != State::kRead && list.catch_up_count > 0) --list.catch_up_count;
    }
  }
}

std::map<uint64_t, BandMask> RemoteLists::list_catch_up_masks() const {
  std::map<uint64_t, BandMask> masks;
  std::map<uint32_t, BandMask> masks_by_slot;
  for (const auto& [peer, lists] : lists_by_peer_) {
    BandMask mask = 0;
    for (const List& list : lists) {
      if (list.state == State::kRead || !list.is_in_catch_up()) continue;
      BandMask& slot_mask = masks_by_slot[list.get_slot()];
      if (slot_mask == 0) slot_mask = index_.get_view()->get_own_band_mask(list.get_slot());
      mask |= slot_mask;
    }
    if (mask != 0) masks[peer] = mask;
  }
  return masks;
}

Backlog RemoteLists::estimate_backlog() const {
  Backlog total;
  for (const auto& [peer, lists] : lists_by_peer_) {
    for (const List& list : lists) {
      if (list.state == State::kRead || list.is_refill()) continue;
      const ListSummary own = list.get_key().get_kind() == ListKind::kShared
                                  ? index_.summarize_list(peer, list.get_key())
                                  : ListSummary{};
      total.chunk_count +=
          list.summary.chunk_count - std::min(list.summary.chunk_count, own.chunk_count);
      total.byte_count +=
          list.summary.byte_count - std::min(list.summary.byte_count, own.byte_count);
    }
  }
  // Each chunk is on the lists of about as many peers as it has copies.
  const size_t copy_count =
      std::clamp<size_t>(lists_by_peer_.size(), 1, index_.get_view()->parameters.get_copy_count());
  return {total.chunk_count / copy_count, total.byte_count / copy_count};
}

}  // namespace larkspur::replication
