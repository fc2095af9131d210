#pragma once

#include <deque>
#include <set>

#include "common/core/task_scope.hpp"
#include "node/membership/local_view.hpp"

namespace larkspur::membership {

// Keeps LocalView::revocations current. Few nodes fetch it from the ledger; the others fetch it
// from a peer whose pings show a longer list.
class Revocations {
 public:
  Revocations(LocalView& view, RpcServer& server);

  // Appends the valid revocations that continue the list, and evicts their nodes. Returns whether
  // the list grew.
  bool extend_list(const google::protobuf::RepeatedPtrField<wire::Signed>& revocations);
  // Fetches from `peer` in the background if `revocation_count` exceeds the list.
  void observe_count(const RecordPtr& peer, uint64_t revocation_count);
  // A revoked peer can withdraw before this node learns of its revocation.
  void record_withdrawal(RecordPtr peer);
  // A revocation that release 0.4.0 has signed names no key, so it counts only for a former peer.
  bool is_revoked_key(const PublicKey& key) const {
    return revoked_keys_.contains(key) || view_.revocations.get_sanctions().is_revoked_key(key);
  }

 private:
  Task<Result<wire::ListRevocationsResponse>> list_revocations(
      const wire::ListRevocationsRequest& request, IncomingRequest& incoming);
  void apply_list();
  Task<> fetch_from_peer(RecordPtr peer);
  Task<> poll_ledger();

  LocalView& view_;
  std::deque<RecordPtr> withdrawn_peers_;
  std::set<PublicKey> revoked_keys_;
  LedgerClient ledger_;
  size_t applied_count_ = 0;
  size_t fetch_count_ = 0;
  TaskScope scope_;
};

}  // namespace larkspur::membership
