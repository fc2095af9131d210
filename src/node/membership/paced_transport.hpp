#pragma once

#include "common/dht/expiring_set.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "node/membership/dial_pacer.hpp"
#include "node/membership/local_health.hpp"

namespace larkspur::membership {

// Paces the dials of transfers and replication once they time out near announced overload. A call
// whose turn would come too late fails with kBusy.
class PacedTransport final : public ForwardingTransport {
 public:
  PacedTransport(EventLoop& loop, Transport& inner, const LocalHealth& health);

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override;

  bool is_pacing() const { return pacer_.is_active() && health_.is_near_overload(); }

 private:
  Task<Result<CallResult>> call_with_dial(Destination destination, MethodId method, Message request,
                                          CallOptions options);

  EventLoop& loop_;
  const LocalHealth& health_;
  DialPacer pacer_;
  dht::ExpiringSet stalled_peers_;
};

}  // namespace larkspur::membership
