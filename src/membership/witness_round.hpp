#pragma once

#include <optional>
#include <set>
#include <vector>

#include "membership/dialability.hpp"
#include "membership/seed_list.hpp"

namespace larkspur::membership {

// One request of a self-check. The dial-back server has `witness` dial this node, or if
// that is null dials it itself.
struct RoundAttempt {
  RecordPtr server;
  RecordPtr witness;
};

struct RoundPlan {
  std::vector<RoundAttempt> attempts;
  // Whether the witnesses are at addresses that this node has not contacted recently. Otherwise a
  // NAT mapping can let their dials pass.
  bool has_uncontacted_witnesses = false;
  // Whether an earlier process may have contacted them, so that a pass needs their own statement.
  bool has_unknown_contacts = false;
  // Whether usable neighbors, which are the nodes in this node's subnet, were excluded.
  bool omits_neighbors = false;
  // Whether the servers were chosen for their recent contact, so that only a failure is evidence.
  bool has_recent_contacts = false;

  // Returns whether there are as many attempts as a round allows, each with a server of its own.
  bool is_full() const;
  // Returns whether the exclusion of neighbors has left too few witnesses to rule out a NAT.
  bool needs_neighbor_round() const;
};

// Uses uncontacted witnesses if there are any, and otherwise returns plan_contacted_round. Both
// prefer nodes of one address family: IPv4 if `uses_v4`, because every peer can dial that.
RoundPlan plan_round(const LocalView& view, const SeedList& seeds, bool uses_v4,
                     bool uses_neighbors = false);
// Asks contacted nodes, the least recently contacted first, to dial this node themselves.
RoundPlan plan_contacted_round(const LocalView& view, const SeedList& seeds, bool uses_v4);
// Asks the most recently contacted nodes, connected ones first. The two plans above prefer nodes
// without recent contact, which during a partition are the unreachable ones.
RoundPlan plan_recent_contact_round(const LocalView& view, const SeedList& seeds, bool uses_v4);

// Asks each of `witnesses` to dial this node itself.
RoundPlan plan_round_with(const std::vector<RecordPtr>& witnesses);

struct RoundResult {
  // The address at which the nonce arrived, if it did and no dropped dial outweighs that.
  std::optional<IpAddress> dialled_address;
  // Whether it cannot have passed through a mapping of an earlier process.
  bool is_proven = false;
  // Whether an earlier attempt had not passed by then, so that its dial may have been dropped.
  bool has_skipped_attempt = false;
  // What the servers and witnesses remember of a peer at this endpoint.
  wire::NatVerdict remembered_verdict = wire::NAT_VERDICT_UNKNOWN;
  // The number of distinct servers that reported a failure, and the last such report.
  size_t failure_count = 0;
  wire::DialOutcome failure = wire::DIAL_OUTCOME_DROPPED;
  IpAddress observed_address;
  std::vector<RecordPtr> failed_witnesses;
  // Whether any witness had its TCP connection accepted, and then the handshake timed out.
  bool has_stalled_dial = false;
  // The reports of a timeout that took seconds to arrive, so that load may explain both.
  size_t late_count = 0;
};

// Runs rounds of dial-back requests, and receives their nonces.
class WitnessRounds {
 public:
  WitnessRounds(LocalView& view, SeedList& seeds, RpcServer& server);

  // Ends when the nonce arrives, `failure_limit` servers have reported a failure, or the attempts
  // are exhausted. With a wildcard address in `endpoint`, the observed address is dialled.
  Task<RoundResult> run_round(RoundPlan plan, Endpoint endpoint, size_t failure_limit);

  // Returns whether the running round relies on `address` staying uncontacted.
  bool is_reserved(const IpAddress& address) const;

 private:
  struct Round;

  // Both succeed if the attempt ends the round.
  Task<Result<>> run_attempt(RoundAttempt attempt);
  Result<> apply_report(const RoundAttempt& attempt, const wire::CheckReachabilityResponse& report,
                        Duration duration);
  Task<Result<wire::DeliverNonceResponse>> receive_nonce(const wire::DeliverNonceRequest& request,
                                                         IncomingRequest& incoming);

  LocalView& view_;
  SeedList& seeds_;
  Round* round_ = nullptr;
};

}  // namespace larkspur::membership
