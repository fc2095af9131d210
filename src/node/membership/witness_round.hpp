#pragma once

#include <set>

#include "node/membership/dial_outcome.hpp"
#include "node/membership/round_plan.hpp"
#include "node/membership/timers.hpp"

namespace larkspur::membership {

// This many servers must report a failure before a dialable node withdraws.
inline constexpr size_t kFailureQuorum = 3;

struct RoundOptions {
  size_t failure_limit = kFailureQuorum;        // The reporting servers that end the round.
  Duration attempt_interval = kSeedHedgeDelay;  // Until the first failure.
  // Whether an earlier process may have opened a NAT to the uncontacted witnesses.
  bool has_unknown_contacts = false;
};

enum class RoundOutcome {
  kInconclusive,
  kPassed,
  kUnproven,           // A nonce arrived, but a stateful NAT would have admitted it too.
  kUncontactedFailed,  // Other dials have passed, or have no result.
  kFailed,
};

struct RoundResult {
  RoundOutcome outcome = RoundOutcome::kInconclusive;
  Duration duration{};
  size_t server_count = 0;
  size_t uncontacted_count = 0;
  std::optional<IpAddress> dialled_address{};  // At which a nonce arrived.
  size_t skipped_count = 0;                    // The attempts before the first that passed.
  size_t silent_count = 0;  // The attempts that ended without a nonce or a failure.
  // What the servers and witnesses remember of a peer at this endpoint.
  wire::NatVerdict remembered_nat = wire::NAT_VERDICT_UNKNOWN;

  std::set<NodeId> reporters{};  // The servers that reported a failure.
  std::vector<RecordPtr> failed_witnesses{};
  size_t failed_server_count = 0;  // The servers' own dials that were dropped or refused.
  // STALLED if any report says so, and otherwise the last report.
  wire::DialOutcome failure = wire::DIAL_OUTCOME_DROPPED;
  IpAddress observed_address{};
  size_t late_count = 0;  // The reports of a timeout that were themselves late.
};

// The state machine of one round of the self-check. It does no I/O. A nonce rules out only the
// obstacles that would have stopped its witness, and the round passes once none is left.
class WitnessRound {
 public:
  // A request to `server`, which has `witness` dial this node. They can be the same node.
  struct Attempt {
    size_t index;
    RecordPtr server;
    RecordPtr witness;
  };

  // Requires a server in `plan`.
  WitnessRound(RoundPlan plan, RoundOptions options);

  // Returns when start_attempt is due, or TimePoint::max().
  TimePoint get_attempt_time() const;
  Attempt start_attempt(TimePoint now);
  // `is_contacted` says whether this process has called the address that the nonce came from.
  void record_nonce(const PublicKey& witness_key, const IpAddress& dialled_address,
                    const wire::DeliverNonceRequest& request, bool is_contacted);
  // Without an answer, `report` is empty. `duration` excludes the delay of the path.
  void finish_attempt(size_t index, const wire::CheckReachabilityResponse& report,
                      Duration duration);
  // Returns nullopt until the round has ended.
  std::optional<RoundResult> find_result() const;

 private:
  enum class Obstacle { kClosedPort, kNat, kAddressFilter };
  enum class Status { kPending, kEnded, kDropped, kRefused, kStalled };
  // What is known of the contacts between this node's address and the witness that sent a nonce.
  enum class Nonce { kMissing, kContacted, kShortLog, kUncontacted };
  struct Dial {
    Attempt attempt;
    Obstacle obstacle;
    Status status = Status::kPending;
    Nonce nonce = Nonce::kMissing;

    bool has_passed() const { return nonce != Nonce::kMissing && status != Status::kPending; }
  };

  size_t count_dials(Obstacle obstacle, std::optional<Status> status = {}) const;
  size_t count_failures(Obstacle obstacle) const;
  size_t count_nat_passes(Nonce nonce) const;
  bool is_port_open() const;
  bool is_nat_ruled_out() const;
  bool is_filter_ruled_out() const;
  bool suggests_nat() const;
  bool has_reached_failure_limit() const;
  std::optional<Obstacle> choose_next_test() const;
  RoundOutcome judge_dials() const;

  RoundPlan plan_;
  RoundOptions options_;
  std::vector<Dial> dials_;
  TimePoint attempt_time_;
  RoundResult result_;
};

}  // namespace larkspur::membership
