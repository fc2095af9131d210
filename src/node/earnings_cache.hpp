#pragma once

#include "core/task_scope.hpp"
#include "node/node_status.hpp"
#include "rpc/ledger_client.hpp"
#include "rpc/network_context.hpp"

namespace larkspur::node {

// The node's earnings as the ledger last reported them.
class EarningsCache {
 public:
  explicit EarningsCache(NetworkContext context)
      : loop_(context.loop),
        refresh_interval_(std::min<Duration>(context.get_parameters().epoch_duration, 15min)),
        ledger_(context, context.transport, context.network),
        scope_(context.loop) {}

  // Starts a refresh in the background unless one is running or ended recently.
  std::optional<Earnings> get_earnings();

 private:
  Task<> refresh_earnings();

  EventLoop& loop_;
  Duration refresh_interval_;
  LedgerClient ledger_;
  std::optional<Earnings> earnings_;
  TaskScope scope_;
};

}  // namespace larkspur::node
