#pragma once

#include "membership/revocations.hpp"
#include "membership/self_check.hpp"
#include "protocol/state_store.hpp"

namespace larkspur::membership {

// Fails with kNotFound, kCorruptData or kUnsupportedVersion, or as `store` does.
Task<Result<wire::RoutingSnapshot>> read_stored_state(StateStore& store);

// Stores known nodes, the record sequence, the revocations and a detected NAT. All of it can be
// learned again, so a damaged or stalled store delays nothing for long.
class SnapshotWriter {
 public:
  // Starts `self_check` once the stored state is applied or has been given up.
  SnapshotWriter(LocalView& view, SeedList& seeds, Revocations& revocations, SelfCheck& self_check,
                 StateStore& store);

  // Saves now if the self-check's filter is not the stored one.
  void save_changed_filter();

 private:
  Task<> run();
  Task<Result<>> load_state();
  wire::RoutingSnapshot make_state() const;

  LocalView& view_;
  SeedList& seeds_;
  Revocations& revocations_;
  SelfCheck& self_check_;
  StateStore& store_;
  wire::InboundFilter stored_filter_ = wire::INBOUND_FILTER_NONE;
  bool has_stored_verdict_ = false;
  Condition woken_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
