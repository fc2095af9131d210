#pragma once

#include <optional>
#include <set>
#include <vector>

#include "membership/seed_list.hpp"

namespace larkspur::membership {

// The longest time that a relay waits for its witness.
inline constexpr Duration kRelayTimeout = 10s;
inline constexpr Duration kWitnessDialTimeout = 5s;

inline bool is_timeout_report(wire::DialOutcome outcome) {
  return outcome == wire::DIAL_OUTCOME_DROPPED || outcome == wire::DIAL_OUTCOME_STALLED ||
         outcome == wire::DIAL_OUTCOME_UNANSWERED;
}

inline bool is_failure_report(wire::DialOutcome outcome) {
  return is_timeout_report(outcome) || outcome == wire::DIAL_OUTCOME_REJECTED ||
         outcome == wire::DIAL_OUTCOME_WRONG_PEER || outcome == wire::DIAL_OUTCOME_WRONG_ADDRESS;
}

// One request of a self-check. If `witness` is null, the relay dials.
struct DialBackAttempt {
  RecordPtr relay;
  RecordPtr witness;
};

struct DialBackPlan {
  std::vector<DialBackAttempt> attempts;
  // Whether the witnesses are at addresses that this node has not contacted recently. Otherwise a
  // NAT mapping can let their dials pass.
  bool has_uncontacted_witnesses = false;

  // Returns whether there are as many attempts as a round allows, each with a relay of its own.
  bool is_full() const;
};

// Uses uncontacted witnesses if there are any, and otherwise returns plan_direct_dial_back.
DialBackPlan plan_dial_back(const LocalView& view, const SeedList& contacts);
// Asks contacted nodes, the least recently contacted first, to dial this node themselves.
DialBackPlan plan_direct_dial_back(const LocalView& view, const SeedList& contacts);

struct DialBackResult {
  // The address at which the nonce arrived, if it did.
  std::optional<IpAddress> dialled_address;
  // The number of distinct relays that reported a failure, and the last such report.
  size_t failure_count = 0;
  wire::DialOutcome failure = wire::DIAL_OUTCOME_DROPPED;
  IpAddress observed_address;
  // Whether any witness had its TCP connection accepted, and then the handshake timed out.
  bool has_stalled_dial = false;
  // Whether the report of a timeout itself took seconds to arrive, so that load may explain both.
  bool has_late_report = false;
};

// Runs rounds of dial-back requests, and receives their nonces.
class DialBack {
 public:
  DialBack(LocalView& view, SeedList& contacts, RpcServer& server);

  // Ends when the nonce arrives, `failure_limit` relays have reported a failure, or the attempts
  // are exhausted. With a wildcard address in `endpoint`, the observed address is dialled.
  Task<DialBackResult> run_round(DialBackPlan plan, Endpoint endpoint, size_t failure_limit);

  // Returns whether the running round relies on `address` staying uncontacted.
  bool is_reserved(const IpAddress& address) const;

 private:
  struct Round;

  Task<bool> run_attempt(DialBackAttempt attempt);
  Task<Result<wire::DeliverNonceResponse>> receive_nonce(const wire::DeliverNonceRequest& request,
                                                         IncomingRequest& incoming);

  LocalView& view_;
  SeedList& contacts_;
  Round* round_ = nullptr;
};

}  // namespace larkspur::membership
