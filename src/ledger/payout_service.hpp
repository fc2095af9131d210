#pragma once

#include "ledger/census.hpp"
#include "rpc/admin_rpc.hpp"

namespace larkspur::ledger {

// Serves RecordPayoutRequest, the only request with which money leaves. Besides the log's majority
// it needs the nodes that may know of changes which this log lacks.
class PayoutService {
 public:
  PayoutService(const Context& context, RpcServer& server, Census& census,
                NetworkFileExchange& network_files);

 private:
  Task<Result<wire::RecordPayoutResponse>> record_payout(const wire::RecordPayoutRequest& request,
                                                         IncomingRequest& incoming);
  // Exchanges the network file with so many nodes that one of them knows of any `replica force`.
  Task<Result<>> poll_nodes();

  const Context& context_;
  Census& census_;
  NetworkFileExchange& network_files_;
};

}  // namespace larkspur::ledger
