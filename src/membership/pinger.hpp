#pragma once

#include <functional>

#include "membership/local_view.hpp"
#include "membership/revocations.hpp"

namespace larkspur::membership {

// Both ends of the Ping exchange, which serves as admission dial, heartbeat and record push, and
// carries the gossip.
class Pinger {
 public:
  Pinger(LocalView& view, Revocations& revocations, RpcServer& server);

  // Is called with the record of a node that sent a ping and is not a peer at that endpoint.
  std::function<void(RecordPtr)> on_candidate;
  // Is called when a peer sees this node at another address than the advertised one.
  std::function<void()> on_address_change;

  // Dials or reuses a connection to the endpoint in `record`, and applies the answer to the table,
  // which admits the node. Returns kBusy if the call says nothing against the node.
  Task<Result<>> ping_node(RecordPtr record, bool use_fresh_connection, Duration timeout,
                           DialPriority priority = DialPriority::kNormal);

 private:
  wire::PingRequest make_request(const NodeRecord& record, bool is_new_connection);
  Task<Result<dht::VerifiedPeer>> send_ping(const RecordPtr& record,
                                            const wire::PingRequest& request, CallOptions options);
  Task<Result<wire::PingResponse>> answer_ping(const wire::PingRequest& request,
                                               IncomingRequest& incoming);
  // Returns the sender's record, or null if the request has none and the sender is not a peer.
  Result<RecordPtr> identify_sender(const wire::PingRequest& request, const PublicKey& key) const;
  void accept_sender(const RecordPtr& sender, bool is_overloaded, wire::PingResponse& response);
  void fill_gossip(wire::Gossip& gossip) const;
  void apply_gossip(const RecordPtr& sender, const wire::Gossip& gossip);

  LocalView& view_;
  Revocations& revocations_;
};

}  // namespace larkspur::membership
