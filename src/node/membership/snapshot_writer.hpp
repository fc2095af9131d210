#pragma once

#include "common/protocol/state_store.hpp"
#include "node/membership/partition_recovery.hpp"
#include "node/membership/revocations.hpp"
#include "node/membership/self_check.hpp"

namespace larkspur::membership {

// Fails with kNotFound, kCorruptData or kUnsupportedVersion, or as `store` does.
Task<Result<wire::RoutingSnapshot>> read_stored_state(StateStore& store);

// Stores known nodes, evicted peers, the record sequence, the revocations and a detected NAT. All
// of it can be learned again, so a damaged or stalled store delays nothing for long.
class SnapshotWriter {
 public:
  // Starts `self_check` once the stored state is applied or has been given up.
  SnapshotWriter(LocalView& view, SeedList& seeds, Revocations& revocations, SelfCheck& self_check,
                 PartitionRecovery& recovery, StateStore& store);

  // Saves now if the self-check's NAT state is not the stored one.
  void save_changed_nat_state();

 private:
  Task<> run();
  Task<Result<>> load_state();
  wire::RoutingSnapshot make_state() const;

  LocalView& view_;
  SeedList& seeds_;
  Revocations& revocations_;
  SelfCheck& self_check_;
  PartitionRecovery& recovery_;
  StateStore& store_;
  wire::NatVerdict stored_nat_ = wire::NAT_VERDICT_UNKNOWN;
  bool lacks_proof_ = false;  // As the previous process stored it.
  Condition woken_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
