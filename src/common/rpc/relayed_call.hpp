#pragma once

#include "common/rpc/network_context.hpp"

namespace larkspur {

// The arguments of Transport::call. `destination` has a route, or else a record.
struct RelayedCall {
  bool is_transfer() const {
    return request.payload.get_size() > 0 || options.max_response_payload_size > 0;
  }

  Destination destination;
  MethodId method = 0;
  Message request;
  CallOptions options;
  // Is called whenever a node behind NAT confirms that its transfer with the relay is running.
  std::function<void()> on_progress = [] {};
};

// The target's answer, or the reason why the relay did not bring one.
using Delivery = Result<Result<CallResult>>;

// Sends `call` through `relay`. The target signs its answer with a nonce and the digests of both
// payloads, so a relay can only delay or drop a call. With `caller_key_pair`, the target sees that
// key as the caller's.
Task<Delivery> call_through_relay(NetworkContext context, Destination relay, RelayedCall call,
                                  const KeyPair* caller_key_pair = nullptr);

// Returns the SHA-256 of `payload`, or no bytes if it is empty.
Task<std::string> compute_payload_digest(EventLoop& loop, Payload payload);

}  // namespace larkspur
