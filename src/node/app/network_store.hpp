#pragma once

#include "common/core/task_scope.hpp"
#include "common/protocol/network_config.hpp"
#include "common/protocol/state_store.hpp"

namespace larkspur::node_app {

// Keeps the newest published network file in the node's state. The operator's own file stays
// unchanged, since the service may not be allowed to write it.
class NetworkStore {
 public:
  NetworkStore(EventLoop& loop, StateStore& state, NetworkConfig& network)
      : loop_(loop), state_(state), network_(network), saves_(loop) {}

  // Replaces the network by the stored one, if that is newer. Fails if its format is newer.
  Task<Result<>> load_update();
  void apply_update(const NetworkConfig& update);

 private:
  Task<> save_network();

  EventLoop& loop_;
  StateStore& state_;
  NetworkConfig& network_;
  TaskScope saves_;
};

}  // namespace larkspur::node_app
