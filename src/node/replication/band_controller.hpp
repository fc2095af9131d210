#pragma once

#include <string>

#include "node/replication/monitored_store.hpp"
#include "node/replication/reconciler.hpp"

namespace larkspur::replication {

// The life cycle of a node's bands. It publishes them as syncing, and activates each one that has
// caught up. In a split it does so at the new depth, and then withdraws those of the old one.
class BandController {
 public:
  BandController(ReplicationContext context, PersistentState& state, const MonitoredStore& store,
                 const SectionTracker& section, const AttestationState& attestation,
                 Reconciler& reconciler, size_t band_count);

  // Call after a change of the persistent state or of the disk's health.
  void request_update() { update_requested_.notify_all(); }

  // Returns the number of bands that are not released.
  size_t count_kept_bands() const;
  // Releases or takes back bands, so that `count` are kept, or all if there are fewer.
  void set_kept_band_count(size_t count);
  // Has the effect of a restart with another `band_count`.
  void set_band_count(size_t band_count);

  // Fails with kSyncing, and a message for the operator, if the node may not attest at all.
  Result<> check_ready() const;
  // Returns false if the node may lack chunks near `target` because it has not asked for them yet.
  bool has_caught_up(Position target) const;
  // Returns why the node is not simply active, or an empty string.
  std::string get_state_reason() const;
  // Returns whether a catch-up has neither fetched a chunk nor activated a band for minutes.
  bool is_stalled() const;

 private:
  Task<> run_updates();
  void update_bands();
  BandMask get_target_mask() const;
  void advance_catch_up();
  bool can_leave_parent_section() const;
  void publish_bands();
  // Renews the record after the store has lost chunks, whose last copy may be in a Handoff.
  void announce_losses();

  ReplicationContext context_;
  PersistentState& state_;
  const MonitoredStore& store_;
  const SectionTracker& section_;
  const AttestationState& attestation_;
  Reconciler& reconciler_;
  size_t band_count_;
  Bands bands_;
  // The syncing bands, and after a pause or an outage the active ones, until they have caught up.
  BandMask pending_mask_ = 0;
  bool is_catch_up_running_ = false;
  bool had_complete_view_ = false;  // At the previous update.
  bool can_fetch_ = true;
  uint64_t fetched_bytes_ = 0;  // At the previous update.
  TimePoint progress_time_ = context_.get_time();
  uint64_t recovery_count_ = 0;  // Of the store, at the previous update.
  uint64_t announced_loss_count_ = 0;
  TimePoint next_loss_announcement_time_;
  TimePoint activation_time_;
  Condition update_requested_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
