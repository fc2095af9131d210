#pragma once

#include "ledger/context.hpp"
#include "ledger/rate_limiter.hpp"
#include "rpc/ledger_rpc.hpp"

namespace larkspur::ledger {

// Serves a caller's own account: no request names another.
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

  const Context& context_;
  RateLimiter new_accounts_;
};

}  // namespace larkspur::ledger
