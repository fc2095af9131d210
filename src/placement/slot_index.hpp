#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <set>

#include "placement/chunk_list.hpp"

namespace larkspur::placement {

// By the id prefix of a peer. Contiguous, because an idle node compares them all every few seconds.
using Fingerprints = boost::container::flat_map<uint64_t, uint64_t>;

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

// Summarizes the stored chunks of each slot under one view: the own roles, and the lists for the
// peers. It is a function of the store and the view alone, and recomputes only the slots in which
// one of them has changed.
class SlotIndex {
 public:
  explicit SlotIndex(ChunkStore& store) : store_(store) {}

  // Brings the index up to date, and adds to `gaining_peers` those that may have new duties. The
  // next call completes one that failed. Not for concurrent use.
  Task<Result<>> update_slots(ViewPtr view, std::set<uint64_t>& gaining_peers);
  // Has the next update report the peers that should hold `address`, which was just stored.
  void announce_address(const ChunkAddress& address);

  const ViewPtr& get_view() const { return view_; }
  uint64_t get_byte_count(Role role) const { return byte_counts_.at(std::to_underlying(role)); }
  // Returns the ranges of the slots that have a copy in `role`.
  std::vector<AddressRange> list_slots(Role role) const;

  // Returns the lists for a peer that are not empty, in key order, until the next update.
  std::span<const ListSummary> summarize_lists(uint64_t id_prefix) const;
  // Returns an empty summary if there is no such list.
  ListSummary summarize_list(uint64_t id_prefix, ListKey key) const;
  // Maps each peer that has a list to the sum of the fingerprints of its lists.
  const Fingerprints& get_fingerprints() const { return fingerprints_; }
  uint64_t get_fingerprint(uint64_t id_prefix) const;

 private:
  struct PeerList {
    uint64_t id_prefix = 0;
    ListSummary summary;
    std::pair<uint64_t, ListKey> get_key() const { return {id_prefix, summary.key}; }
  };
  struct Slot {
    RangeSummary content;
    AddressRange reach;             // Contains those of all its Assignments.
    Effect effect = Effect::kNone;  // Of the changes of the view since it was ranked.
    std::array<uint64_t, kRoleCount> byte_counts{};
    std::vector<uint64_t> peers;  // Those with a list.
  };

  Task<Result<>> update_ranges(std::vector<AddressRange> ranges, std::set<uint64_t>& gaining_peers);
  bool is_current(AddressRange range, const RangeSummary& content) const;
  void update_range(AddressRange range, std::span<const ChunkEntry> entries,
                    std::set<uint64_t>& gaining_peers);
  // Appends the lists of the slot to `lists`, in key order.
  Slot rank_chunks(std::span<const ChunkEntry> entries, SlotRanking& ranking,
                   std::vector<PeerList>& lists) const;
  void add_slot(uint32_t number, Slot slot, std::span<const PeerList> lists);
  void remove_slot(uint32_t number);

  ChunkStore& store_;
  ViewPtr view_ = std::make_shared<const SectionView>();
  std::map<uint32_t, Slot> slots_;  // Those with chunks.
  // The greatest effect on any range since the last update. It applies to a slot's first chunks.
  Effect effect_ = Effect::kNone;
  std::array<uint64_t, kRoleCount> byte_counts_{};
  Fingerprints fingerprints_;
  std::map<uint64_t, std::vector<ListSummary>> lists_by_peer_;
  std::optional<RangeSummary> current_content_;  // Of the whole store, unless a slot has an effect.
};

}  // namespace larkspur::placement
