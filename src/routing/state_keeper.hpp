#pragma once

#include "protocol/state_store.hpp"
#include "routing/contact_book.hpp"
#include "routing/revocations.hpp"

namespace larkspur::routing {

// Fails with kNotFound, kCorruptData or kUnsupportedVersion, or as `store` does.
Task<Result<wire::RoutingSnapshot>> read_stored_state(StateStore& store);

// Stores known nodes, the record sequence and the revocations. All of it can be learned again, so
// a damaged or stalled store delays nothing for long.
class StateKeeper {
 public:
  // Calls `on_loaded` once the stored state is applied or has been given up.
  StateKeeper(LocalView& view, ContactBook& contacts, Revocations& revocations, StateStore& store,
              std::function<void()> on_loaded);

 private:
  Task<> run(std::function<void()> on_loaded);
  Task<Result<>> load_state();
  wire::RoutingSnapshot make_state() const;

  LocalView& view_;
  ContactBook& contacts_;
  Revocations& revocations_;
  StateStore& store_;
  TaskScope scope_;
};

}  // namespace larkspur::routing
