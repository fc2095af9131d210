#pragma once

#include "common/protocol/state_store.hpp"
#include "common/rpc/checkpoint_rpc.hpp"
#include "common/rpc/network_context.hpp"
#include "node/services/change_log_service.hpp"

namespace larkspur::node {

// Stores one checkpoint for a ledger of 0.3.0, since nodes are upgraded first. A later ledger
// reads it once, and leaves one that fences 0.3.0.
class CheckpointService {
 public:
  CheckpointService(NetworkContext context, StateStore& state, RpcServer& server);

 private:
  Task<Result<wire::ExchangeCheckpointResponse>> exchange_checkpoint(
      const wire::ExchangeCheckpointRequest& request, IncomingRequest& incoming);

  StateStore& state_;
  ChangeLogService change_log_;
  std::optional<wire::Signed> checkpoint_;  // Its body is empty if the node has stored none.
};

}  // namespace larkspur::node
