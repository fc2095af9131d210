#pragma once

#include "common/protocol/chunk_store.hpp"
#include "node/placement/slot_ranking.hpp"

// A list has the chunks of one slot that a node stores and that one of its peers should hold.
namespace larkspur::placement {

enum class ListKind : uint8_t {
  kShared,   // In the share of both nodes, so the peer's list for the node should be equal.
  kSurplus,  // In the peer's share alone.
  kMember,   // The peer's Reason is kMember.
  kRefill,   // The peer has another Reason, for which it fetches in the background.
};

// Returns the kind of the list for the node of `duty`. `own_duty` may be null.
inline ListKind get_list_kind(const Duty& duty, const Duty* own_duty) {
  if (duty.reason == Reason::kMember) return ListKind::kMember;
  if (duty.reason != Reason::kShare) return ListKind::kRefill;
  return own_duty != nullptr && own_duty->reason == Reason::kShare ? ListKind::kShared
                                                                   : ListKind::kSurplus;
}

struct ListKey {
  uint32_t value = 0;

  static ListKey from_slot(uint32_t slot, ListKind kind) {
    return {slot << 2 | std::to_underlying(kind)};
  }
  uint32_t get_slot() const { return value >> 2; }
  ListKind get_kind() const { return static_cast<ListKind>(value & 3); }
  auto operator<=>(const ListKey&) const = default;
};

struct ListSummary {
  ListKey key;
  uint32_t chunk_count = 0;
  uint64_t byte_count = 0;
  // The sum of the third big-endian word of the addresses, times an odd factor for the kind.
  uint64_t fingerprint = 0;

  uint64_t get_kind_factor() const { return 2 * std::to_underlying(key.get_kind()) + 1; }
  void add_chunk(const ChunkEntry& entry) {
    ++chunk_count;
    byte_count += entry.size;
    fingerprint += RangeSummary::from_entry(entry).fingerprint[0] * get_kind_factor();
  }
  bool has_same_chunks(const ListSummary& other) const {
    return chunk_count == other.chunk_count && byte_count == other.byte_count &&
           fingerprint * other.get_kind_factor() == other.fingerprint * get_kind_factor();
  }
  bool operator==(const ListSummary&) const = default;
};

}  // namespace larkspur::placement
