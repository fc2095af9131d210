#pragma once

#include "common/core/task_scope.hpp"
#include "common/rpc/network_file_exchange.hpp"
#include "node/membership/membership.hpp"

namespace larkspur::node {

// Serves the node's network file, and compares it periodically with that of a random peer. The
// ledger sends a new file to every node that it reaches, so this serves those that it missed.
// Outdated nodes may reject all others, so a node also asks the ledger at its start, and while
// `is_isolated`.
class NetworkFileGossip {
 public:
  NetworkFileGossip(NetworkContext context, const Membership& membership,
                    const NetworkUpdateHandler& on_update, RpcServer& server,
                    std::function<bool()> is_isolated);

 private:
  Task<> exchange_periodically();

  NetworkContext context_;
  const Membership& membership_;
  std::function<bool()> is_isolated_;
  NetworkFileExchange files_;
  TaskScope scope_;
};

}  // namespace larkspur::node
