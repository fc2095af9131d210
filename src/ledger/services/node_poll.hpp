#pragma once

#include "common/core/semaphore.hpp"
#include "common/rpc/ledger_command.hpp"
#include "ledger/services/census.hpp"

namespace larkspur::ledger {

// Exchanges the network file with a fixed sample of the nodes, independently of the log. That file
// states the last `replica force` and the last payout, which an older database lacks.
class NodePoll {
 public:
  NodePoll(const Context& context, RpcServer& server, Census& census,
           NetworkFileExchange& network_files);

  // Returns whether there is a node to poll.
  Task<Result<bool>> has_nodes();
  // Fails with kUnavailable unless over half of the sample answers, so any two of these polls meet.
  Task<Result<>> poll_majority();
  // For other changes of balances. It needs a third of the sample, unless this term has a recent
  // result or waiver.
  Task<Result<>> poll_if_due(ledger_log::Term term);
  bool is_waived_for_restore() const { return context_.loop.get_time() < restore_waiver_end_time_; }

 private:
  Task<Result<wire::WaiveNodePollResponse>> waive_poll(const wire::WaiveNodePollRequest& request,
                                                       IncomingRequest& incoming);
  // Also needs over a third of the sampled nodes that are no replicas.
  Task<Result<>> poll_nodes(bool needs_majority);

  const Context& context_;
  Census& census_;
  NetworkFileExchange& network_files_;
  Semaphore mutex_{context_.loop, 1};
  ledger_log::Term polled_term_ = 0;
  TimePoint next_poll_time_;
  TimePoint waiver_end_time_;
  TimePoint restore_waiver_end_time_;
};

}  // namespace larkspur::ledger
