#pragma once

#include "common/rpc/admin_rpc.hpp"
#include "ledger/services/network_publisher.hpp"
#include "ledger/services/node_poll.hpp"

namespace larkspur::ledger {

// Serves RecordPayoutRequest, the only request with which money leaves. Besides the log's majority
// it needs a majority of the polled nodes: before it, to learn of any payout that the log lacks,
// and after it, to tell them of this one.
class PayoutService {
 public:
  PayoutService(const Context& context, RpcServer& server, NodePoll& node_poll,
                NetworkPublisher& publisher);

  // Tells the nodes of a payout that an earlier release has made, or that `reconcile` has recorded.
  // Runs forever.
  Task<> announce_earlier_payouts();

 private:
  Task<Result<wire::RecordPayoutResponse>> record_payout(const wire::RecordPayoutRequest& request,
                                                         IncomingRequest& incoming);
  Task<Result<wire::ConfirmPayoutExportResponse>> confirm_export(
      const wire::ConfirmPayoutExportRequest& request, IncomingRequest& incoming);
  Task<Result<>> check_new_payout(bool ignores_absent_nodes);
  Task<Result<>> announce_payout(wire::Payout payout, bool ignores_absent_nodes);
  Task<Result<>> announce_last_payout();
  Task<Result<>> publish_to_nodes(wire::Payout payout, bool ignores_absent_nodes);

  const Context& context_;
  NodePoll& node_poll_;
  NetworkPublisher& publisher_;
};

}  // namespace larkspur::ledger
