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
  bool has_stalled_dial =
      false;  // A witness's connection was accepted, but its handshake timed out.
  bool has_late_report = false;  // The report of a timeout was late too, so load may explain both.
  bool has_few_reports = false;  // Most servers were busy or silent.
};

// The decisions of the self-check, without I/O: whether other nodes can dial this one, and which
// round to run next.
class Dialability {
 public:
  // `stored_filter` is the verdict of the previous process, whose contacts are unknown.
  Dialability(TimePoint now, wire::InboundFilter stored_filter);

  bool is_probing() const { return std::holds_alternative<Probing>(state_); }
  bool is_dialable() const { return std::holds_alternative<Dialable>(state_); }
  // Returns INBOUND_FILTER_NONE unless the node is undialable.
  wire::InboundFilter get_filter() const;
  // Returns whether the node is undialable, and no longer needs to keep witnesses uncontacted.
  bool may_use_relays(TimePoint now) const;

  // Forgets a detected NAT, whose port mapping has changed.
  void reset_filter();

  WitnessChoice choose_witnesses() const;
  // Returns whether an address that this process has not contacted is known to be uncontacted.
  bool trusts_contact_log(TimePoint now) const { return now >= contact_log_time_; }
  // Returns the delay before the next round.
  Duration apply_round(const RoundReport& report, TimePoint now);

 private:
  struct Probing {
    bool suspects_nat;
  };
  struct Dialable {
    bool has_failed_round;
  };
  struct Undialable {
    wire::InboundFilter filter;
    TimePoint start_time;
    bool was_dialable = false;
    bool has_dropped_contact = false;  // A contacted witness's dial was dropped.
    bool has_passed_round = false;
  };

  Duration apply_to_undialable(Undialable& state, const RoundReport& report, TimePoint now);
  // Returns whether load can explain the failure, and it has not lasted too long.
  bool defer_failure(const RoundReport& report, TimePoint now);
  Duration become_dialable();

  std::variant<Probing, Dialable, Undialable> state_ = Probing{false};
  Backoff backoff_ = kJoinBackoff;
  TimePoint contact_log_time_;
  // The first failed round since the last pass or the last sign of overload.
  std::optional<TimePoint> deferral_time_;
};

}  // namespace larkspur::membership
