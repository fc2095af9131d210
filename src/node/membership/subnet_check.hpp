#pragma once

#include "common/rpc/peer_transport.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "node/membership/admission.hpp"

namespace larkspur::membership {

// Verifies the failure domain in a relayed node's record. A dialable sibling sees it in the
// dial-back that admits the node. A relayed one sees no connection, so it asks dialable siblings of
// its own choice. So does one whose port forward replaces the source address.
class SubnetCheck {
 public:
  SubnetCheck(const LocalView& view, const PeerTransport& transport, Admission& admission,
              RpcServer& server);

  // Fails if `record` is to enter the table with a failure domain that no sibling confirms.
  Task<Result<>> verify_subnet(RecordPtr record);

 private:
  Task<Result<>> request_confirmation(Destination sibling, RecordPtr record);
  Task<Result<wire::ConfirmSubnetResponse>> confirm_subnet(
      const wire::ConfirmSubnetRequest& request, IncomingRequest& incoming);
  bool has_admitted_subnet(const NodeRecord& record) const;

  const LocalView& view_;
  const PeerTransport& transport_;
  Admission& admission_;
};

}  // namespace larkspur::membership
