#include "node/placement/slot_summary.hpp"

#include <algorithm>

namespace larkspur::placement {
namespace {

AddressRange merge_ranges(AddressRange left, AddressRange right) {
  return AddressRange::from_prefix(left.first,
                                   std::min({left.prefix_length, right.prefix_length,
                                             std::countl_zero(left.first ^ right.first)}));
}

}  // namespace

Role get_own_role(const SectionView& view, const Assignment& assignment) {
  if (const Duty* duty = assignment.find_duty(view.own_id_prefix)) {
    if (duty->reason == Reason::kShare) return duty->is_member ? Role::kMember : Role::kStandby;
    if (duty->reason == Reason::kPrefetch) return Role::kSurplus;
    if (duty->reason == Reason::kExtraStandby) return Role::kStandby;
    return duty->is_member ? Role::kSubstituteMember : Role::kRefilledStandby;
  }
  const SectionNode* own = view.find_node(view.own_id_prefix);
  return own != nullptr && view.has_position_in(*own, assignment.reach) ? Role::kSurplus
                                                                        : Role::kDistant;
}

uint32_t get_part_index(const SectionView& view, const ChunkAddress& address) {
  return (address.get_prefix() >> (64 - view.get_slot_prefix_length() - kPartBitCount)) %
         kPartCount;
}

AddressRange get_part_range(const SectionView& view, uint32_t slot, uint32_t part_index) {
  const int length = view.get_slot_prefix_length() + kPartBitCount;
  return {view.get_slot_range(slot).first | Position{part_index} << (64 - length), length};
}

void SlotSummary::add_chunks(std::span<const ChunkEntry> entries, const SectionView& view,
                             SlotRanking& ranking) {
  for (const ChunkEntry& entry : entries) {
    const Position position = entry.address.get_prefix();
    const Assignment& assignment = ranking.assign_address(position);
    const RangeSummary chunk = RangeSummary::from_entry(entry);
    content += chunk;
    byte_counts.at(std::to_underlying(get_own_role(view, assignment))) += entry.size;

    const uint32_t index = get_part_index(view, entry.address);
    auto part = std::ranges::lower_bound(parts, index, {}, &SlotPart::index);
    if (part == parts.end() || part->index != index)
      part = parts.insert(part, {.index = index, .reach = assignment.reach});
    ++part->chunk_count;
    part->fingerprint += chunk.fingerprint[1];
    part->reach = merge_ranges(part->reach, assignment.reach);

    const Duty* own_duty = assignment.find_duty(view.own_id_prefix);
    for (const Duty& duty : assignment.duties) {
      if (&duty == own_duty || !duty.node->record) continue;
      const PeerList added{
          duty.node->id_prefix,
          {ListKey::from_slot(view.get_slot(position), get_list_kind(duty, own_duty))}};
      auto list = std::ranges::lower_bound(lists, added.get_key(), {}, &PeerList::get_key);
      if (list == lists.end() || list->get_key() != added.get_key())
        list = lists.insert(list, added);
      list->summary.add_chunk(entry);
    }
  }
}

bool SlotSummary::remove_parts(const SlotSummary& removed) {
  for (const SlotPart& other : removed.parts) {
    const auto part = std::ranges::find(parts, other.index, &SlotPart::index);
    if (part == parts.end() || part->chunk_count != other.chunk_count ||
        part->fingerprint != other.fingerprint)
      return false;
    parts.erase(part);
  }
  for (const PeerList& other : removed.lists) {
    const auto list = std::ranges::lower_bound(lists, other.get_key(), {}, &PeerList::get_key);
    if (list == lists.end() || list->get_key() != other.get_key() ||
        list->summary.chunk_count < other.summary.chunk_count)
      return false;
    list->summary.chunk_count -= other.summary.chunk_count;
    list->summary.byte_count -= other.summary.byte_count;
    list->summary.fingerprint -= other.summary.fingerprint;
    if (list->summary.chunk_count == 0) lists.erase(list);
  }
  content -= removed.content;
  for (size_t role = 0; role < kRoleCount; ++role) {
    if (byte_counts.at(role) < removed.byte_counts.at(role)) return false;
    byte_counts.at(role) -= removed.byte_counts.at(role);
  }
  return true;
}

AddressRange SlotSummary::get_reach() const {
  AddressRange reach = parts.front().reach;
  for (const SlotPart& part : parts) reach = merge_ranges(reach, part.reach);
  return reach;
}

}  // namespace larkspur::placement
