#pragma once

#include <set>
#include <vector>

#include "core/task_scope.hpp"
#include "membership/local_view.hpp"
#include "rpc/ledger_client.hpp"

namespace larkspur::membership {

// The ledger's signed list of revoked nodes. Few nodes fetch it from the ledger; the others fetch
// it from a peer whose gossip shows a longer list.
class Revocations {
 public:
  Revocations(LocalView& view, RpcServer& server);

  bool is_revoked(const NodeId& id) const { return revoked_ids_.contains(id); }
  const std::vector<wire::Signed>& get_list() const { return list_; }

  // Appends the valid revocations that continue the list, and evicts their nodes. Returns whether
  // the list grew.
  bool extend_list(const google::protobuf::RepeatedPtrField<wire::Signed>& revocations);
  // Fetches from `peer` in the background if `revocation_count` exceeds the list.
  void observe_count(const RecordPtr& peer, uint64_t revocation_count);

 private:
  Task<Result<wire::ListRevocationsResponse>> list_revocations(
      const wire::ListRevocationsRequest& request, IncomingRequest& incoming);
  wire::ListRevocationsRequest make_request() const;
  Task<> fetch_from_peer(RecordPtr peer);
  Task<> poll_ledger();

  LocalView& view_;
  LedgerClient ledger_;
  std::vector<wire::Signed> list_;
  std::set<NodeId> revoked_ids_;
  size_t fetch_count_ = 0;
  TaskScope scope_;
};

}  // namespace larkspur::membership
