#pragma once

#include "common/rpc/admin_rpc.hpp"
#include "ledger/services/context.hpp"

namespace larkspur::ledger {

// Serves the administrator's requests that list and change the log replicas.
class ReplicaAdminService {
 public:
  ReplicaAdminService(const Context& context, RpcServer& server);

 private:
  Task<Result<wire::ListReplicasResponse>> list_replicas(const wire::ListReplicasRequest& request,
                                                         IncomingRequest& incoming);
  Task<Result<wire::ChangeReplicasResponse>> change_replicas(
      const wire::ChangeReplicasRequest& request, IncomingRequest& incoming);
  // Returns get_log_status after a call to each spare host.
  Task<wire::LogStatus> describe_hosts();
  Task<Result<>> apply_change(const wire::ChangeReplicasRequest& request);
  Task<Result<ledger_log::Replica>> identify_replica(std::string address);

  const Context& context_;
  ledger_log::LogWriter& writer_;
};

wire::LogStatus get_log_status(const ledger_log::LogWriter& writer);

}  // namespace larkspur::ledger
