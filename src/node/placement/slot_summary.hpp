#pragma once

#include "node/placement/chunk_list.hpp"

namespace larkspur::placement {

// What a stored copy is to its node, from the least useful to the most.
enum class Role : uint8_t {
  kDistant,  // A surplus copy that several failures would not make the node a holder of.
  kSurplus,
  kRefilledStandby,
  kStandby,  // In the own share.
  kSubstituteMember,
  kMember,  // In the own share.
};
inline constexpr size_t kRoleCount = 6;

Role get_own_role(const SectionView& view, const Assignment& assignment);

struct PeerList {
  uint64_t id_prefix = 0;
  ListSummary summary;
  std::pair<uint64_t, ListKey> get_key() const { return {id_prefix, summary.key}; }
};

// A slot has this many equal parts. A change of the view ranks only the affected ones again.
inline constexpr int kPartBitCount = 6;
inline constexpr uint32_t kPartCount = 1 << kPartBitCount;

struct SlotPart {
  uint32_t index = 0;
  uint32_t chunk_count = 0;
  uint64_t fingerprint = 0;
  AddressRange reach;  // Contains those of all its Assignments.
};

uint32_t get_part_index(const SectionView& view, const ChunkAddress& address);
AddressRange get_part_range(const SectionView& view, uint32_t slot, uint32_t part_index);

// The sums over the stored chunks of one slot under one view.
struct SlotSummary {
  RangeSummary content;
  std::array<uint64_t, kRoleCount> byte_counts{};
  std::vector<SlotPart> parts;  // Those with chunks, in index order.
  std::vector<PeerList> lists;  // Those with chunks, in key order.

  // `ranking` is that of `view`.
  void add_chunks(std::span<const ChunkEntry> entries, const SectionView& view,
                  SlotRanking& ranking);
  // Subtracts `removed`, which summarizes whole parts under the same view. Otherwise it returns
  // false, and leaves the summary invalid.
  bool remove_parts(const SlotSummary& removed);
  // Returns a range that contains the reach of each part. There must be one.
  AddressRange get_reach() const;
};

}  // namespace larkspur::placement
