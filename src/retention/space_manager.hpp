#pragma once

#include "replication/position_controller.hpp"
#include "retention/space_reclaimer.hpp"

namespace larkspur::retention {

// Decides what a nearly full node gives up, in this order: surplus copies, standby copies, and then
// one position at a time. It takes them back only at a much lower fullness.
class SpaceManager {
 public:
  SpaceManager(replication::ReplicationContext context, ChunkStore& store,
               replication::PersistentState& state, SpaceReclaimer& reclaimer,
               replication::Reconciler& reconciler, replication::PositionController& positions);

  // Call after the usage or the capacity changed.
  void notify_usage_change();
  // Fails with kNetworkFull if only the reserve for paid chunks and repair is left.
  Result<> check_free_space() const;
  bool has_spare_space() const;

 private:
  double get_fullness() const;
  Task<> run_checks();
  Task<> reduce_usage();
  void retake_released_ranges();
  void set_standby_enabled(bool is_enabled);
  Task<bool> have_neighbors_spare_space();

  replication::ReplicationContext context_;
  ChunkStore& store_;
  replication::PersistentState& state_;
  SpaceReclaimer& reclaimer_;
  replication::Reconciler& reconciler_;
  replication::PositionController& positions_;
  std::optional<TimePoint> release_time_;
  Condition nearly_full_;
  TaskScope tasks_;
};

}  // namespace larkspur::retention
