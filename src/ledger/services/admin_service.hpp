#pragma once

#include "common/core/semaphore.hpp"
#include "common/rpc/admin_rpc.hpp"
#include "ledger/services/census.hpp"
#include "ledger/services/last_copy_check.hpp"
#include "ledger/services/node_poll.hpp"
#include "ledger/services/payment_recovery.hpp"

namespace larkspur::ledger {

// Serves the requests of wire/admin.proto. Ledger authorizes them.
class AdminService {
 public:
  AdminService(const Context& context, RpcServer& server, NodeRegistry& registry, Census& census,
               PaymentRecovery& recovery, NodePoll& node_poll);

 private:
  // Each passes the request to `function` of the ledger tables, with the currency and the time if
  // it takes them.
  template <typename Request, auto function>
  Task<Result<ResponseOf<Request>>> serve_read(const Request& request, IncomingRequest& incoming);
  template <typename Request, auto function>
  Task<Result<ResponseOf<Request>>> serve_write(const Request& request, IncomingRequest& incoming);

  Task<Result<wire::TransferResponse>> transfer_amount(const wire::TransferRequest& request,
                                                       IncomingRequest& incoming);
  Task<Result<wire::RevokeNodeResponse>> revoke_node(const wire::RevokeNodeRequest& request,
                                                     IncomingRequest& incoming);
  Task<Result<wire::SetPayoutAccountResponse>> set_payout_account(
      const wire::SetPayoutAccountRequest& request, IncomingRequest& incoming);
  Task<Result<wire::RecoverPaymentsResponse>> run_recovery(
      const wire::RecoverPaymentsRequest& request, IncomingRequest& incoming);
  Task<Result<wire::FinishRestoreResponse>> finish_restore(
      const wire::FinishRestoreRequest& request, IncomingRequest& incoming);
  Task<Result<wire::CheckBooksResponse>> check_accounts(const wire::CheckBooksRequest& request,
                                                        IncomingRequest& incoming);
  Task<Result<wire::GetLedgerStatusResponse>> get_status(
      const wire::GetLedgerStatusRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ListAtRiskResponse>> list_at_risk(const wire::ListAtRiskRequest& request,
                                                      IncomingRequest& incoming);

  const Context& context_;
  NodeRegistry& registry_;
  Census& census_;
  Semaphore revocation_mutex_{context_.loop, 1};
  LastCopyCheck last_copies_{context_, registry_, census_};
  PaymentRecovery& recovery_;
  NodePoll& node_poll_;
};

}  // namespace larkspur::ledger
