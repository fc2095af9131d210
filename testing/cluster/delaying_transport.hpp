#pragma once

#include "common/rpc/forwarding_transport.hpp"
#include "testing/cluster/cluster.hpp"

namespace larkspur::sim {

// Delays a process's calls of `method`: those to `peer`, or without it all.
class DelayingTransport final : public ForwardingTransport {
 public:
  DelayingTransport(NetworkContext context, MethodId method, Duration delay,
                    std::optional<PublicKey> peer)
      : ForwardingTransport(context.transport),
        loop_(context.loop),
        method_(method),
        delay_(delay),
        peer_(peer) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method == method_ && (!peer_ || peer_ == destination.key))
      co_await sleep_for(loop_, delay_);
    co_return co_await ForwardingTransport::call(destination, method, std::move(request), options);
  }

 private:
  EventLoop& loop_;
  MethodId method_;
  Duration delay_;
  std::optional<PublicKey> peer_;
};

inline TransportWrapper make_delaying_wrapper(MethodId method, Duration delay,
                                              std::optional<PublicKey> peer = {}) {
  return [=](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<DelayingTransport>(context, method, delay, peer);
  };
}

}  // namespace larkspur::sim
