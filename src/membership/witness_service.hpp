#pragma once

#include <set>

#include "membership/self_check.hpp"

namespace larkspur::membership {

// Asks `witness` to dial `target` at `endpoint` on a fresh connection and to deliver `nonce`.
Task<wire::DialOutcome> request_dial(const LocalView& view, RecordPtr witness, RecordPtr target,
                                     Endpoint endpoint, uint64_t nonce);

// Dials other nodes for their self-checks and for indirect probes, or delegates that. It works in
// every state of the node, and only for callers that have a certificate.
class WitnessService {
 public:
  WitnessService(const LocalView& view, SelfCheck& self_check, RpcServer& server);

 private:
  Task<Result<wire::CheckReachabilityResponse>> check_reachability(
      const wire::CheckReachabilityRequest& request, IncomingRequest& incoming);
  Task<Result<wire::DialNodeResponse>> dial_node(const wire::DialNodeRequest& request,
                                                 IncomingRequest& incoming);
  Task<wire::DialOutcome> deliver_nonce(Destination destination, uint64_t nonce);
  // Runs `dial`, which contacts `address`. Reports busy instead if too many dials are running, in
  // all or for the caller, or if it would open a NAT mapping for a witness of this node's
  // self-check.
  Task<wire::DialOutcome> run_admitted(const IncomingRequest& incoming, IpAddress address,
                                       Task<wire::DialOutcome> dial);

  const LocalView& view_;
  SelfCheck& self_check_;
  std::multiset<PublicKey> running_callers_;
};

}  // namespace larkspur::membership
