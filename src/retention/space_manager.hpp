#pragma once

#include "replication/band_controller.hpp"
#include "retention/space_reclaimer.hpp"

namespace larkspur::retention {

// Decides what a nearly full node gives up, in this order: surplus copies, standby copies, and then
// one band at a time. It takes them back only at a much lower fullness.
class SpaceManager {
 public:
  SpaceManager(replication::ReplicationContext context, ChunkStore& store,
               replication::PersistentState& state, replication::SectionTracker& section,
               SpaceReclaimer& reclaimer, replication::Reconciler& reconciler,
               replication::BandController& bands);

  // Call after the usage or the capacity changed.
  void notify_usage_change();
  // Fails with kNetworkFull if only the reserve for paid chunks and repair is left.
  Result<> check_free_space() const;
  bool has_spare_space() const;
  // Returns the usage with only the owed bytes: those of the own share.
  StoreUsage get_owed_usage() const;

 private:
  // Returns the usage without the copies in `roles`.
  StoreUsage get_usage_without(std::initializer_list<placement::Role> roles) const;
  bool is_nearly_full() const;
  Task<> run_checks();
  // Returns whether it has released a band.
  Task<bool> reduce_usage();
  void retake_released_ranges();
  void set_standby_enabled(bool is_enabled);
  Task<bool> have_neighbors_spare_space();

  replication::ReplicationContext context_;
  ChunkStore& store_;
  replication::PersistentState& state_;
  replication::SectionTracker& section_;
  SpaceReclaimer& reclaimer_;
  replication::Reconciler& reconciler_;
  replication::BandController& bands_;
  Condition nearly_full_;
  TaskScope tasks_;
};

}  // namespace larkspur::retention
