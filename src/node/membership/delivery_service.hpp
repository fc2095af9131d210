#pragma once

#include <map>
#include <set>

#include "common/rpc/peer_transport.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "node/membership/local_view.hpp"

namespace larkspur::membership {

// Returns whether a relay may carry a request with `method`.
bool is_deliverable(MethodId method);

// The ends of a relayed call: serves the requests that a relay delivers, dials back when a relay
// asks for that, and accepts the dial-backs of other nodes.
class DeliveryService {
 public:
  DeliveryService(const LocalView& view, PeerTransport& transport, RpcServer& server);

  // Returns whether the node with this key may ask for a dial-back.
  std::function<bool(const PublicKey&)> is_relay;

 private:
  Task<Result<Reply<wire::DeliverResponse>>> deliver_request(const wire::DeliverRequest& request,
                                                             IncomingRequest& incoming);
  Task<Result<wire::GetDeliveryStatusResponse>> get_delivery_status(
      const wire::GetDeliveryStatusRequest& request, IncomingRequest& incoming);
  Result<PublicKey> identify_caller(const wire::DeliverRequest& request, const Digest& digest,
                                    const PublicKey& relay_key) const;
  Task<Result<wire::DialBackResponse>> dial_back(const wire::DialBackRequest& request,
                                                 IncomingRequest& incoming);
  Task<Result<wire::CompleteDialBackResponse>> complete_dial_back(
      const wire::CompleteDialBackRequest& request, IncomingRequest& incoming);

  const LocalView& view_;
  PeerTransport& transport_;
  RpcServer& server_;
  std::set<std::pair<PublicKey, uint64_t>> dial_backs_;  // The running ones, by caller and nonce.
  // By request digest. Each expires when its response has been sent.
  std::map<Digest, std::weak_ptr<const void>> deliveries_;
};

}  // namespace larkspur::membership
