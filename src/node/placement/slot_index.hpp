#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <set>

#include "node/placement/slot_snapshot.hpp"

namespace larkspur::placement {

// By the id prefix of a peer. Contiguous, because an idle node compares them all every few seconds.
using Fingerprints = boost::container::flat_map<uint64_t, uint64_t>;

// Summarizes the stored chunks of each slot under one view: the own roles, and the lists for the
// peers. It is a function of the store and the view alone, and lists only the parts of slots in
// which one of them has changed.
class SlotIndex {
 public:
  explicit SlotIndex(ChunkStore& store) : store_(store) {}

  // Brings the index up to date, and adds to `gaining_peers` those that may have new duties. The
  // next call completes one that failed. Not for concurrent use.
  Task<Result<>> update_slots(ViewPtr view, std::set<uint64_t>& gaining_peers);
  // Has the next update report the peers that should hold `address`, which was just stored.
  void announce_address(const ChunkAddress& address);
  // Saves the next update the listing of the slot of `entry`, which was just stored. A false or
  // missing call costs only that listing.
  void add_stored_chunk(const ChunkEntry& entry);

  // Returns how many chunks are in the slots that have changed since the last snapshot.
  uint64_t count_unsaved_chunks() const { return unsaved_chunk_count_; }
  // Neither may be called during an update. A snapshot of any age gives the same index after one.
  SlotSnapshot take_snapshot();
  void restore_snapshot(SlotSnapshot snapshot);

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
  // A SlotSummary whose lists are in lists_by_peer_.
  struct Slot {
    RangeSummary content;
    AddressRange reach;
    Effect effect =
        Effect::kNone;      // Of the announcements and changes of the view since it was ranked.
    bool is_stale = false;  // One of those changes affects it.
    bool is_saved = false;
    std::array<uint64_t, kRoleCount> byte_counts{};
    std::vector<SlotPart> parts;  // Empty in a small slot, which is always listed whole.
    std::vector<uint64_t> peers;  // Those with a list.
  };
  // What a slot with parts needs to be current again.
  struct Patch {
    std::vector<uint32_t> stale_parts;
    std::vector<ChunkEntry> added_entries;
  };

  void remove_all_slots();
  // Marks the slots that `change` affects as stale, and returns the patches that are possible.
  std::map<uint32_t, Patch> plan_patches(const ViewChange& change);
  // Leaves the slot unchanged if the store has other changes in it.
  Task<Result<>> apply_patch(uint32_t number, Patch patch, const SectionView& previous_view,
                             std::set<uint64_t>& gaining_peers);
  Task<Result<>> update_ranges(std::vector<AddressRange> ranges, std::set<uint64_t>& gaining_peers);
  bool is_current(AddressRange range, const RangeSummary& content) const;
  void update_range(AddressRange range, std::span<const ChunkEntry> entries,
                    std::set<uint64_t>& gaining_peers);
  SlotSummary get_summary(uint32_t number) const;
  void replace_slot(uint32_t number, SlotSummary summary, std::set<uint64_t>& gaining_peers);
  void add_slot(uint32_t number, SlotSummary summary);
  void mark_as_saved();
  void remove_slot(uint32_t number);

  ChunkStore& store_;
  ViewPtr view_ = std::make_shared<const SectionView>();
  std::map<uint32_t, Slot> slots_;                             // Those with chunks.
  std::map<uint32_t, std::vector<ChunkEntry>> added_entries_;  // By slot.
  // The greatest effect on any range since the last update. It applies to a slot's first chunks.
  Effect effect_ = Effect::kNone;
  std::array<uint64_t, kRoleCount> byte_counts_{};
  uint64_t unsaved_chunk_count_ = 0;
  bool is_restored_ = false;  // The peers have not been told of the lists.
  Fingerprints fingerprints_;
  std::map<uint64_t, std::vector<ListSummary>> lists_by_peer_;
  std::optional<RangeSummary> current_content_;  // Of the whole store, unless a slot has an effect.
};

}  // namespace larkspur::placement
