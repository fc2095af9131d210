#pragma once

#include "common/core/task_scope.hpp"
#include "common/core/token_bucket.hpp"
#include "common/rpc/network_context.hpp"
#include "common/rpc/punch_rpc.hpp"

namespace larkspur::membership {

// The target's side of hole punching: dials a caller when one of the node's relays asks for that.
// The caller starts the handshake, so an endpoint that a dishonest relay names gets no data.
class PunchService {
 public:
  using RelayPredicate = std::function<bool(const PublicKey&)>;

  PunchService(const NetworkContext& context, RelayPredicate is_relay, RpcServer& server);

 private:
  Task<Result<wire::PunchResponse>> accept_punch(const wire::PunchRequest& request,
                                                 IncomingRequest& incoming);
  Task<> run_punch(HolePunch punch, Duration delay);

  NetworkContext context_;
  RelayPredicate is_relay_;
  TokenBucket punch_bucket_;
  TaskScope punches_;
};

}  // namespace larkspur::membership
