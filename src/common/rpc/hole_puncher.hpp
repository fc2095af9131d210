#pragma once

#include "common/core/task_scope.hpp"
#include "common/core/token_bucket.hpp"
#include "common/rpc/peer_health.hpp"
#include "common/rpc/relayed_call.hpp"

namespace larkspur {

// The caller's side of hole punching. It punches in the background to the nodes behind NAT with
// which it has repeated transfers, and sends the later transfers over those connections.
class HolePuncher {
 public:
  explicit HolePuncher(const NetworkContext& context);

  // Returns the target's answer, or nothing if `call` must take another path.
  Task<std::optional<Result<CallResult>>> try_transfer(const RelayedCall& call);
  // Is called before each transfer through `relay`, which has just reached `target`.
  void record_relayed_transfer(const Destination& target, const RelayAddress& relay);
  // Records how long a payload took to arrive through a relay.
  void record_relayed_download(Duration duration);

 private:
  struct TargetState {
    std::optional<TimePoint> transfer_time;
    TimePoint retry_time;
    TimePoint download_time;  // Until then, downloads avoid the punched connection.
    // Only a transfer resets it, since a path can pass a handshake and then stall.
    Backoff backoff{30s, 1h};
  };

  Task<> run_punch(Destination target, RelayAddress relay);
  // Returns the endpoint to dial, at the moment when the target dials.
  Task<Result<Endpoint>> request_punch(const Destination& target, RelayAddress relay);

  NetworkContext context_;
  PeerHealthTable<PublicKey, TargetState> targets_;
  // A punch takes a token, and a success returns several. So a caller whose own NAT defeats all
  // punches nearly stops.
  TokenBucket attempt_bucket_;
  Duration relayed_duration_{};  // The longest of the recent relayed downloads.
  TaskScope punches_;
};

}  // namespace larkspur
