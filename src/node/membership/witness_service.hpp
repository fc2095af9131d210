#pragma once

#include <set>

#include "node/membership/self_check.hpp"

namespace larkspur::membership {

// Dials other nodes for their self-checks, or as a dial-back server delegates that. It works in
// every state of the node, and only for callers whose certificate is not revoked.
class WitnessService {
 public:
  WitnessService(const LocalView& view, SelfCheck& self_check, RpcServer& server);

  // Remembers the NAT state of an admitted peer, for a later process at its endpoint without a
  // disk.
  void record_nat_state(const NodeRecord& peer, wire::NatVerdict state);

 private:
  struct PeerNatState {
    uint64_t id_prefix;
    Endpoint endpoint;
    wire::NatVerdict state;
  };

  wire::NatVerdict find_nat_state(const NodeId& id, const Endpoint& endpoint) const;
  Task<Result<wire::CheckReachabilityResponse>> check_reachability(
      const wire::CheckReachabilityRequest& request, IncomingRequest& incoming);
  Task<Result<wire::DialNodeResponse>> dial_node(const wire::DialNodeRequest& request,
                                                 IncomingRequest& incoming);
  Task<wire::DialOutcome> request_dial(RecordPtr witness, wire::DialNodeRequest request);
  Task<wire::DialOutcome> deliver_nonce(RecordPtr target, Endpoint endpoint, uint64_t nonce,
                                        uint32_t path_delay_ms);
  Duration get_dial_timeout(uint32_t path_delay_ms) const;
  // Runs `dial`, which contacts `address`. Reports busy instead if too many dials are running, in
  // all or for the caller, or if it would open a NAT mapping for a witness of this node's
  // self-check.
  Task<wire::DialOutcome> run_admitted(const IncomingRequest& incoming, IpAddress address,
                                       Task<wire::DialOutcome> dial);

  const LocalView& view_;
  SelfCheck& self_check_;
  std::multiset<PublicKey> running_callers_;
  std::vector<PeerNatState> nat_states_;  // The least recently recorded first.
};

}  // namespace larkspur::membership
