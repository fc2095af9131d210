#pragma once

#include <span>

#include "node/placement/section_view.hpp"

namespace larkspur::placement {

// Repair waits at most this long for a node that may be restarting, and as long again for its
// catch-up.
inline constexpr Duration kReturnTimeout = 3min;
// A node that has just joined waits this long for the next activation of another joiner.
inline constexpr Duration kJoinerTimeout = 1min;
// After this time, a node accepts that the absent nodes are gone and attests again.
inline constexpr Duration kIsolationTimeout = 5min;
// An absent node keeps its share for this time, so that nights change neither prices nor bands.
inline constexpr Duration kMaxAbsence = 72h;
// A node counts as part-time for kMaxAbsence after an absence of this length.
inline constexpr Duration kMinPartTimeAbsence = 3h;
static_assert(kJoinerTimeout < kReturnTimeout && kReturnTimeout < kIsolationTimeout);

// A loss of more nodes at once is more often a restart or a partition than their end.
inline constexpr size_t kMassAbsencePercent = 40;

constexpr bool is_mass_absence(size_t present_count, size_t expected_count) {
  return 100 * present_count < (100 - kMassAbsencePercent) * expected_count;
}

// A node that has held chunks, as it is stored across restarts.
struct RememberedNode {
  uint64_t id_prefix = 0;
  uint64_t failure_domain = 0;
  BandMask held_mask = 0;
  int section_depth = 0;
  Duration absence_duration{};  // It does not grow while the own node is down.
  bool operator==(const RememberedNode&) const = default;
};

// Derives each SectionView from the table and from the previous view. It does no I/O.
class SectionHistory {
 public:
  void restore_nodes(std::vector<RememberedNode> nodes) { restored_nodes_ = std::move(nodes); }
  std::vector<RememberedNode> list_remembered_nodes(TimePoint now) const;

  const ViewPtr& get_view() const { return view_; }
  // `peers` may include nodes outside `known_range`. `withdrawn_ids` is in ascending order.
  void update_view(TimePoint now, const RecordPtr& own_record, std::vector<RecordPtr> peers,
                   AddressRange known_range, const NetworkParameters& parameters,
                   std::span<const NodeId> suspended_ids = {},
                   std::span<const NodeId> withdrawn_ids = {});
  // Returns when the view changes even if the table does not.
  TimePoint get_expiry_time() const { return expiry_time_; }

 private:
  SectionNode make_present_node(TimePoint now, RecordPtr record, const SectionView& previous,
                                const SectionView& view);
  Presence classify_present_node(TimePoint now, const SectionNode& node, bool awaits_join);
  void classify_nodes(TimePoint now, SectionView& view);
  // Returns whether `now` precedes `deadline`, and if so makes the view expire by then.
  bool is_before(TimePoint now, TimePoint deadline);

  ViewPtr view_ = std::make_shared<const SectionView>();
  std::vector<RememberedNode> restored_nodes_;  // While the view has no nodes.
  TimePoint expiry_time_ = TimePoint::max();
  TimePoint return_deadline_;  // Until then, more of the absent nodes are likely to return.
  TimePoint joiner_deadline_;
  TimePoint own_join_time_;
};

// Returns a view without history, for a section that the own node has only listed.
SectionView make_listed_view(std::vector<RecordPtr> records, const NetworkParameters& parameters);

}  // namespace larkspur::placement
