#pragma once

#include <variant>

#include "node/membership/witness_round.hpp"

namespace larkspur::membership {

// The state machine that decides, from the results of rounds, whether other nodes can dial this
// one, and when the next round is due. It does no I/O. See "Self-check" in
// docs/design/reachability.md.
class Dialability {
 public:
  // What the node knows apart from its rounds.
  struct Evidence {
    TimePoint now;
    size_t dialable_peer_count = kFailureQuorum;
    uint64_t blocked_handshake_count = 0;  // See TransportStatistics.
    bool is_overloaded = false;
    // False if an uncontacted node has called this one, or if all nodes share its address.
    bool may_be_behind_nat = true;
  };

  // `stored_nat` is that of the previous process, whose contacts are unknown.
  Dialability(TimePoint now, wire::NatVerdict stored_nat, bool lacks_proof = false);

  bool is_probing() const { return std::holds_alternative<Probing>(state_); }
  bool is_dialable() const { return std::holds_alternative<Dialable>(state_); }
  bool is_undialable() const { return !is_probing() && !is_dialable(); }
  // Returns what a later process at this endpoint needs to judge an unproven round.
  wire::NatVerdict get_nat_state() const { return nat_state_; }
  // Returns whether the node became dialable by unproven rounds alone, and has not passed since.
  bool lacks_proof() const { return lacks_proof_; }
  // Returns whether the node is undialable, and no longer needs to keep witnesses uncontacted.
  bool may_use_relays(TimePoint now) const;
  // Returns whether a NAT may still have mappings from before this process started.
  bool has_short_log(TimePoint now) const { return now < complete_log_time_; }
  // Returns whether it may, and an earlier process is known to have run at this endpoint.
  bool has_inherited_contacts(TimePoint now) const { return is_successor_ && has_short_log(now); }
  const std::vector<RecordPtr>& get_failed_witnesses() const { return failed_witnesses_; }

  // Forgets a detected NAT, whose port mapping has changed.
  void forget_nat();
  // Names nodes that have failed to dial this one. No round passes while they all still fail.
  void add_failed_witnesses(const std::vector<RecordPtr>& witnesses);
  // Names an uncontacted newcomer whose dial has failed while that of a contacted node passed.
  // Where no round has a quorum of such witnesses, kFailureQuorum of them in a row show a stateful
  // NAT.
  void add_blocked_newcomer(const NodeId& id);
  void clear_blocked_newcomers() { blocked_newcomers_.clear(); }

  // Returns nullopt if no result of `plan` could change the state.
  std::optional<RoundOptions> choose_options(const RoundPlan& plan, const Evidence& evidence) const;
  // Returns the delay before the next round.
  Duration apply_round(const RoundResult& result, const Evidence& evidence);

 private:
  // The failed rounds since the last nonce that counted.
  struct Failures {
    TimePoint start_time;
    uint64_t blocked_handshake_count;
    std::set<NodeId> reporters{};
    int round_count = 0;
    int nat_round_count = 0;  // In which only contacted nodes passed.
  };
  struct Probing {};
  struct Dialable {};
  struct Closed {};
  struct NatSuspected {
    TimePoint start_time;
    bool has_open_port;  // Whether a contacted node passed in the previous round.
  };
  struct BehindNat {
    TimePoint min_round_time;  // Until then, the NAT may admit any address.
  };
  struct Reopening {};

  void inherit_nat_state(wire::NatVerdict state);
  Duration apply_pass();
  Duration apply_unproven_round(const RoundResult& result, const Evidence& evidence);
  Duration apply_failure(const RoundResult& result, const Evidence& evidence);
  // Adds a failed round to `failures_`, and returns whether they suffice to withdraw.
  bool accumulate_failure(const RoundResult& result, const Evidence& evidence);
  Duration become_dialable();
  Duration confirm_nat();

  std::variant<Probing, Dialable, Closed, NatSuspected, BehindNat, Reopening> state_;
  wire::NatVerdict nat_state_ = wire::NAT_VERDICT_UNKNOWN;
  bool lacks_proof_;
  bool is_successor_ = false;
  TimePoint complete_log_time_;
  Backoff backoff_ = kJoinBackoff;
  std::optional<Failures> failures_;
  std::set<NodeId> blocked_newcomers_;
  std::optional<TimePoint> unproven_time_;   // Of the first such round since the last failure.
  std::vector<RecordPtr> failed_witnesses_;  // The most recent first.
};

}  // namespace larkspur::membership
