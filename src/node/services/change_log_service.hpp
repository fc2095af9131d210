#pragma once

#include "common/core/semaphore.hpp"
#include "common/protocol/state_store.hpp"
#include "common/rpc/checkpoint_rpc.hpp"
#include "common/rpc/network_context.hpp"

namespace larkspur::node {

// Stores the latest changes for a ledger of 0.3.0, in a ring of pages.
class ChangeLogService {
 public:
  ChangeLogService(NetworkContext context, StateStore& state, RpcServer& server);

  // Fails with kPermissionDenied unless the caller of `incoming` is the ledger.
  Task<Result<std::string>> get_cursor(const IncomingRequest& incoming);

 private:
  Task<Result<wire::AppendChangesResponse>> append_changes(
      const wire::AppendChangesRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ListChangesResponse>> list_changes(const wire::ListChangesRequest& request,
                                                       IncomingRequest& incoming);
  // Checks the caller, acquires `mutex_` and loads `newest_page_`.
  Task<Result<Semaphore::Permit>> lock_log(const IncomingRequest& incoming);

  NetworkContext context_;
  StateStore& state_;
  Semaphore mutex_;
  std::optional<wire::ChangePage> newest_page_;
};

}  // namespace larkspur::node
