#pragma once

#include <optional>
#include <variant>

#include "membership/dial_outcome.hpp"
#include "membership/timers.hpp"

namespace larkspur::membership {

// A stateful NAT admits a witness at an address that the node has contacted, so only an uncontacted
// one proves that strangers can dial it.
enum class WitnessChoice { kPreferUncontacted, kUncontacted, kContacted };

// The result of one round of the self-check.
struct RoundReport {
  // ANSWERED if the nonce arrived, a failure if enough servers reported one, or else INCONCLUSIVE.
  wire::DialOutcome outcome = wire::DIAL_OUTCOME_INCONCLUSIVE;
  bool has_uncontacted_witnesses = false;
  bool has_stalled_dial = false;  // A connection was accepted, but its handshake timed out.
  bool has_late_report = false;   // The report of a timeout was late too, so load may explain both.
  bool has_few_reports = false;   // Most servers were busy or silent.
  // What other nodes remember of a peer at this endpoint, unless a witness has refuted it.
  wire::NatVerdict remembered_verdict = wire::NAT_VERDICT_UNKNOWN;
  bool has_unsolicited_request = false;  // From an address that this process has not dialled.
};

// The decisions of the self-check, without I/O: whether other nodes can dial this one, and which
// round to run next.
class Dialability {
 public:
  // `stored_verdict` is that of the previous process, whose contacts are unknown.
  Dialability(TimePoint now, wire::NatVerdict stored_verdict);

  bool is_probing() const { return std::holds_alternative<Probing>(state_); }
  bool is_dialable() const { return std::holds_alternative<Dialable>(state_); }
  bool is_undialable() const { return std::holds_alternative<Undialable>(state_); }
  // Returns what a later process at this endpoint needs to judge the pass of a contacted witness.
  wire::NatVerdict get_nat_verdict() const { return nat_verdict_; }
  // Returns whether the node is undialable, and no longer needs to keep witnesses uncontacted.
  bool may_use_relays(TimePoint now) const;
  // Returns whether a NAT may still have mappings from before this process started.
  bool has_short_log(TimePoint now) const { return now - start_time_ < kMaxNatTimeout; }

  // Forgets a detected NAT, whose port mapping has changed.
  void forget_nat();

  WitnessChoice choose_witnesses() const;
  // Returns false while an earlier process behind a stateful NAT may have contacted any address.
  bool trusts_contact_log(TimePoint now) const {
    return !has_inherited_nat_ || !has_short_log(now);
  }
  // Returns the delay before the next round.
  Duration apply_round(const RoundReport& report, TimePoint now);

 private:
  // Which dials fail: all, or those of uncontacted witnesses, while contacted ones are untested,
  // have passed once, or are known to pass.
  enum class Filter { kAll, kUntested, kProbablyStateful, kStateful };

  struct Probing {
    bool suspects_nat;
  };
  struct Dialable {
    bool has_failed_round;
  };
  struct Undialable {
    Filter filter;
    TimePoint start_time;
    bool has_dropped_contact = false;  // A contacted witness's dial was dropped.
    bool has_passed_round = false;
  };

  void inherit_nat(TimePoint now);
  Duration apply_to_undialable(Undialable& state, const RoundReport& report, TimePoint now);
  Duration conclude_nat_test(Undialable& state, const RoundReport& report, TimePoint now);
  // Returns whether load can explain the failure, and it has not lasted too long.
  bool defer_failure(const RoundReport& report, TimePoint now);
  Duration become_dialable();

  std::variant<Probing, Dialable, Undialable> state_ = Probing{false};
  wire::NatVerdict nat_verdict_;
  bool has_inherited_nat_ = false;
  TimePoint start_time_;
  Backoff backoff_ = kJoinBackoff;
  // The first failed round since the last pass or the last sign of overload.
  std::optional<TimePoint> deferral_time_;
};

}  // namespace larkspur::membership
