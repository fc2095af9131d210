#pragma once

#include <string>

#include "replication/co_holder_history.hpp"
#include "replication/monitored_store.hpp"
#include "replication/persistent_state.hpp"
#include "replication/reconciler.hpp"

namespace larkspur::replication {

// The life cycle of a node's positions. It publishes them as syncing, keeps the holder map in step
// with the routing table, and activates each position once its cells have caught up.
class PositionController {
 public:
  // Receives the previous map after the Reconciler's map was replaced.
  using MapListener = std::function<void(const placement::HolderMap&)>;

  PositionController(ReplicationContext context, PersistentState& state,
                     const MonitoredStore& store, Reconciler& reconciler, JoinDeferral& deferral,
                     size_t position_count, MapListener map_listener);

  // Call after a change of the persistent state, the disk's health or the catch-up.
  void request_update();

  // Fails with kSyncing, and a message for the operator, if no position may attest now.
  Result<> check_ready() const;
  // Returns whether the map reflects the published positions and a trustworthy view.
  bool has_current_map() const;
  // Returns why the node is not simply active, or an empty string.
  std::string get_state_reason() const;
  // Returns the peers near the positions in `position_mask` that may hold chunks without being
  // active holders: syncing ones, former co-holders, and the one that this node displaces.
  std::vector<RecordPtr> list_catch_up_peers(uint64_t position_mask) const;

 private:
  Task<> run_updates();
  void update_positions();
  uint64_t get_target_mask() const;
  void publish_positions();
  void update_map();
  placement::HolderMap compute_map();
  RepairMode select_mode() const;
  void activate_positions();
  bool has_missed_updates() const;

  ReplicationContext context_;
  PersistentState& state_;
  const MonitoredStore& store_;
  Reconciler& reconciler_;
  JoinDeferral& deferral_;
  size_t position_count_;
  MapListener map_listener_;
  CoHolderHistory history_;
  uint64_t active_mask_ = 0;
  uint64_t syncing_mask_ = 0;
  std::optional<uint64_t> mapped_mask_;  // The positions of the current map.
  bool has_table_changed_ = true;
  bool is_update_requested_ = false;
  size_t peer_count_ = 0;
  TimePoint update_time_;
  TimePoint catch_up_start_;
  TimePoint activation_time_;
  TimePoint known_range_release_time_ = TimePoint::max();
  Condition update_requested_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
