#pragma once

#include <set>

#include "replication/holder_finder.hpp"
#include "replication/offer_sender.hpp"
#include "replication/position_controller.hpp"

namespace larkspur::replication {

// Offers the chunks that this node stores outside its cells to their groups, until each group has
// them. Such chunks remain from before a join, a released position, leaving or unreachability.
// The chunks of sparse cells are offered too, because some of their members do not fetch them.
class Handoff {
 public:
  Handoff(ReplicationContext context, ChunkStore& store, OfferSender& sender,
          const Reconciler& reconciler, const PositionController& positions);

  // Call after Reconciler::replace_map.
  void offer_changed_cells(const placement::HolderMap& previous);
  // Returns whether the group of every chunk outside the current map has confirmed it.
  bool is_complete() const { return pending_patterns_.empty() && !is_offering_; }

 private:
  Task<> run_passes();
  // These return whether all groups have confirmed their chunks.
  Task<bool> run_pass(std::vector<placement::KeyPattern> patterns);
  Task<bool> offer_pattern(placement::KeyPattern pattern, HolderFinder& finder);
  Task<bool> offer_to_groups(std::vector<Offer> offers);
  void add_pattern(placement::KeyPattern pattern);

  ReplicationContext context_;
  ChunkStore& store_;
  OfferSender& sender_;
  const Reconciler& reconciler_;
  const PositionController& positions_;
  std::set<placement::KeyPattern> pending_patterns_{placement::KeyPattern{}};
  bool is_offering_ = false;
  Duration pass_cost_{};  // The time over which the traffic of the last pass is amortized.
  Condition patterns_added_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
