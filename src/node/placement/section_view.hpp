#pragma once

#include <memory>
#include <vector>

#include "common/protocol/placement.hpp"

namespace larkspur::placement {

// The nodes and bands that one ranking counts. In a section without churn, all five are equal.
enum class Scope : uint8_t {
  kRemembered,  // All nodes of the last days, with all their bands at the current depth.
  kRecent,      // The same, without the nodes that are absent beyond the standby refill delay.
  kPresent,     // The nodes in the table, with their active and syncing bands.
  kExpected,    // The active bands, and those that repair waits for.
  kServing,     // The active bands, and those of the nodes that have just returned with them.
};
inline constexpr size_t kScopeCount = 5;

enum class Presence : uint8_t {
  kPresent,
  kAwaitedJoiner,  // It is syncing new bands, and the own node has just joined too.
  kReturning,      // It has recently come back, and is syncing bands that it held before.
  kAwaited,        // It has just left together with many others, and may be restarting.
  kRecentlyAbsent,
  kAbsent,
};

struct SectionNode {
  uint64_t id_prefix = 0;
  uint64_t failure_domain = 0;
  Bands bands;             // Of its last record.
  BandMask held_mask = 0;  // Those of the bands that have been active.
  TimePoint change_time;   // When it last left or returned.
  Presence presence = Presence::kPresent;
  RecordPtr record;  // Null unless the node is in the table.
  // It takes no rank, but holds the chunks that it would have, so that it can pass audits.
  bool is_suspended = false;
  // It has left within kIsolationTimeout and signed no withdrawal, as in a partition.
  bool is_lost = false;
  // It has recently been off for hours, and probably will be again.
  bool is_part_time = false;
  int max_band_count = 0;  // The most that it has had since the own process started.
  TimePoint part_time_deadline{};

  BandMask get_band_mask() const {
    return bands.active_mask | bands.syncing_mask | bands.parent_mask;
  }
};

// The nodes of the own known range at one time, absent ones included. It has no nodes while the own
// node has no positions.
struct SectionView {
  NetworkParameters parameters;  // With the section_depth of the own record.
  AddressRange known_range;
  uint64_t own_id_prefix = 0;
  std::vector<SectionNode> nodes;  // In id order.
  // The own node has just returned, so the awaited nodes are probably part of the same restart.
  bool has_restarted = false;

  // All three return null if there is no such node. A peer is in the table.
  const SectionNode* find_node(uint64_t id_prefix) const;
  const SectionNode* find_peer(uint64_t id_prefix) const;
  const SectionNode* find_peer(const PublicKey& key) const;

  // Returns the bands of `node` that count in `scope`, as active ones.
  Bands get_bands(const SectionNode& node, Scope scope) const;
  // Returns whether `node` has a position in `range` in any scope.
  bool has_position_in(const SectionNode& node, AddressRange range) const;

  int get_slot_prefix_length() const {
    return parameters.section_depth + std::countr_zero(parameters.slot_count);
  }
  // Slots are numbered through the whole key space.
  uint32_t get_slot(Position position) const { return position >> (64 - get_slot_prefix_length()); }
  AddressRange get_slot_range(uint32_t slot) const {
    return {Position{slot} << (64 - get_slot_prefix_length()), get_slot_prefix_length()};
  }
  // Returns the own bands that are the nearest to an address of `slot`.
  BandMask get_own_band_mask(uint32_t slot) const;
};

using ViewPtr = std::shared_ptr<const SectionView>;

// In the order of increasing effect.
enum class Effect : uint8_t {
  kNone,
  kDisplacement,  // Bands were added, so only their own nodes can have new duties.
  kVacancy,       // Bands were removed, so other nodes take over their duties.
};

// The difference between two views.
class ViewChange {
 public:
  ViewChange(ViewPtr previous, ViewPtr current);

  const SectionView& get_previous_view() const { return *previous_; }
  bool is_empty() const { return changes_.empty() && !affects_all_; }
  // Returns whether nothing that was derived from the previous view is valid.
  bool is_reset() const { return is_reset_; }
  // Returns the effect on the rankings whose positions all lie in `reach`.
  Effect get_effect(AddressRange reach) const;
  // As get_effect, but without the changes that leave every Assignment as it is, such as that of a
  // returning node's bands from syncing to active.
  Effect get_assignment_effect(AddressRange reach) const;
  // Returns the nodes whose bands differ in a scope.
  std::vector<uint64_t> list_changed_nodes() const;

 private:
  struct NodeChange {
    const SectionNode* previous;  // Either may be null.
    const SectionNode* current;
    Effect effect;
    bool changes_assignments = true;
  };

  void add_node(const SectionNode* previous, const SectionNode* current);
  Effect compute_effect(AddressRange reach, bool counts_all_changes) const;

  ViewPtr previous_;
  ViewPtr current_;
  bool is_reset_;
  bool affects_all_;
  bool ranks_serving_nodes_ = false;  // An Assignment of current_ may depend on Scope::kServing.
  std::vector<NodeChange> changes_;
};

}  // namespace larkspur::placement
