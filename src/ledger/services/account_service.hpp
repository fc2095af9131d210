#pragma once

#include "common/rpc/ledger_rpc.hpp"
#include "common/rpc/wallet_rpc.hpp"
#include "ledger/services/context.hpp"
#include "ledger/services/rate_limiter.hpp"

namespace larkspur::ledger {

// Serves a caller's own account, or that of one of its teams.
class AccountService {
 public:
  AccountService(const Context& context, RpcServer& server);

 private:
  Task<Result<wire::OpenAccountResponse>> open_account(const wire::OpenAccountRequest& request,
                                                       IncomingRequest& incoming);
  Task<Result<wire::ListHistoryResponse>> list_history(const wire::ListHistoryRequest& request,
                                                       IncomingRequest& incoming);
  Task<Result<wire::PutEntryResponse>> put_entry(const wire::PutEntryRequest& request,
                                                 IncomingRequest& incoming);
  Task<Result<wire::ListEntriesResponse>> list_entries(const wire::ListEntriesRequest& request,
                                                       IncomingRequest& incoming);
  Task<Result<wire::TransferFundsResponse>> transfer_funds(
      const wire::TransferFundsRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ListStatementResponse>> list_statement(
      const wire::ListStatementRequest& request, IncomingRequest& incoming);

  const Context& context_;
  RateLimiter new_accounts_;
  RateLimiter transfers_;
};

}  // namespace larkspur::ledger
