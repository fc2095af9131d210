#pragma once

#include "membership/revocations.hpp"
#include "membership/seed_list.hpp"
#include "protocol/state_store.hpp"

namespace larkspur::membership {

// Fails with kNotFound, kCorruptData or kUnsupportedVersion, or as `store` does.
Task<Result<wire::RoutingSnapshot>> read_stored_state(StateStore& store);

// Stores known nodes, the record sequence and the revocations. All of it can be learned again, so
// a damaged or stalled store delays nothing for long.
class SnapshotWriter {
 public:
  // Calls `on_loaded` once the stored state is applied or has been given up.
  SnapshotWriter(LocalView& view, SeedList& contacts, Revocations& revocations, StateStore& store,
                 std::function<void()> on_loaded);

 private:
  Task<> run(std::function<void()> on_loaded);
  Task<Result<>> load_state();
  wire::RoutingSnapshot make_state() const;

  LocalView& view_;
  SeedList& contacts_;
  Revocations& revocations_;
  StateStore& store_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
