#pragma once

#include <map>

#include "client/chunk_transfer/peer_selector.hpp"
#include "client/chunk_transfer/relay_set.hpp"
#include "client/chunk_transfer/types.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/relayed_call.hpp"

namespace larkspur::chunk_transfer {

// On a large network nearly every chunk has nodes of its own, and a home router's NAT table cannot
// hold a connection to each. When the dial budget runs low, this transport sends the calls whose
// Destination has a record through nodes to which it is connected. The target signs its answer, so
// a relay can only delay or drop a call, and the next call then goes directly.
class RelayingTransport final : public ForwardingTransport {
 public:
  // `context.transport` is the transport that dials.
  RelayingTransport(const NetworkContext& context, ClientStatistics& statistics);

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override;

 private:
  struct Call;
  // How the latest call to a target went.
  struct Route {
    RecordPtr relay;  // Null after a failure: the next call goes directly.
    TimePoint time;
  };

  Task<Result<CallResult>> call_with_scarce_dials(Call call);
  bool should_relay(const Call& call);
  Task<Delivery> relay_transfer(const Call& call);
  Task<Delivery> relay_control_call(const Call& call);
  Task<Delivery> send_through(RecordPtr relay, const Call& call);
  Task<Result<CallResult>> send_directly(Destination destination, MethodId method, Message request,
                                         CallOptions options);
  const Route* find_route(const PublicKey& target) const;
  void set_route(const PublicKey& target, RecordPtr relay);

  NetworkContext context_;
  ClientStatistics& statistics_;
  RelaySet relays_;
  PeerSelector transfer_relays_;
  std::map<PublicKey, Route> routes_;
  TimePoint prune_time_;
};

}  // namespace larkspur::chunk_transfer
