#pragma once

#include "common/core/backoff.hpp"
#include "node/replication/band_controller.hpp"
#include "node/retention/space_reclaimer.hpp"

namespace larkspur::retention {

// Decides what a nearly full node gives up, in this order: surplus copies, standby copies, and then
// bands, for as long as it cannot store what they require. It takes them back only at a much lower
// fullness.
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
  // See GetRepairStatusResponse.
  bool has_spare_space() const;
  bool has_member_space() const;
  uint64_t count_spare_bytes() const;
  // Returns the usage with only the owed bytes: those of the own share.
  StoreUsage get_owed_usage() const;

 private:
  // Returns the usage without the copies in `roles`.
  StoreUsage get_usage_without(std::initializer_list<placement::Role> roles) const;
  bool is_nearly_full() const;
  Task<> run_checks();
  // Returns whether it has released a band.
  Task<bool> reduce_usage();
  // For both, `had_no_room` says that the disk had no room for a chunk before the last deletions.
  StoreUsage get_required_usage(bool had_no_room) const;
  size_t count_excess_bands(bool had_no_room);
  // Returns whether member copies have found no room for kMaxNoRoomDuration.
  bool update_no_room_time();
  Task<Result<>> delete_optional_copies();
  void release_bands(size_t count);
  void retake_released_ranges();
  void set_standby_enabled(bool is_enabled);
  // Returns for how many of the own bands the peers have space. With `is_urgent`, that of their
  // standby copies counts too.
  Task<size_t> count_releasable_bands(bool is_urgent);

  replication::ReplicationContext context_;
  ChunkStore& store_;
  replication::PersistentState& state_;
  replication::SectionTracker& section_;
  SpaceReclaimer& reclaimer_;
  replication::Reconciler& reconciler_;
  replication::BandController& bands_;
  size_t failed_attempt_count_ = 0;  // The attempts in a row that have made no room for a chunk.
  std::optional<TimePoint> no_room_time_;  // Since then a missing member copy has had no room.
  // The last two peers that have reported much spare space, each with the time of its report.
  std::array<std::pair<NodeId, std::optional<TimePoint>>, 2> spare_reports_{};
  // Bands that did not fit again wait for retake_time_, unless the capacity grows.
  bool has_retaken_bands_ = false;
  Backoff retake_delay_{1h, 7 * 24h};
  TimePoint retake_time_;
  std::optional<TimePoint> release_time_;
  uint64_t release_capacity_bytes_ = 0;
  Condition nearly_full_;
  TaskScope tasks_;
};

}  // namespace larkspur::retention
