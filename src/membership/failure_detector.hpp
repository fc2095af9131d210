#pragma once

#include <optional>
#include <variant>

#include "core/rtt_estimator.hpp"
#include "membership/dial_outcome.hpp"
#include "membership/timers.hpp"

namespace larkspur::membership {

// Decides, without I/O, when to probe one peer, and when to report and evict it. It evicts only
// after a failed probe of this node; the reports of others merely decide how many it takes.
class FailureDetector {
 public:
  // What the node knows apart from its probes of this peer.
  struct Evidence {
    TimePoint now;
    TimePoint contact_time;                   // When it last heard from any node.
    bool is_confirmed = false;                // Two nodes have reported the peer.
    bool is_overloaded = false;               // See LocalView::suspects_overload.
    Duration hedge_delay = kProbeHedgeDelay;  // After which its dials to any node are late.
    // Only the peer's own announcement suggests overload, which does not explain its silence.
    bool is_overload_isolated = false;
    bool has_slow_dials = true;  // See LocalHealth::has_slow_dials.
    bool is_disputed = false;    // See Monitor::is_disputed.
  };
  struct Probe {
    TimePoint start_time;
    bool is_repeated = false;  // An earlier probe of the same check is late or has failed.
    bool is_decisive = false;  // Its failure evicts.
    bool is_routine = false;   // Nothing suggests a failure.
  };
  enum class Verdict { kNone, kAlive, kReport, kEvict };

  // Returns when the next probe is due, or TimePoint::max().
  TimePoint get_probe_time() const;
  // Brings the next check forward to `time`. Has no effect during a check.
  void schedule_check(TimePoint time);
  // The same for a check that hearsay asks for, which must not cause a flood of dials.
  void raise_suspicion(TimePoint time);
  // Cancels a scheduled check, unless raise_suspicion asked for it.
  void cancel_routine_check();

  Probe start_probe(const Evidence& evidence);
  // Requires one call for each started probe. After kAlive no check is scheduled.
  Verdict finish_probe(const Probe& probe, wire::DialOutcome outcome, const Evidence& evidence);
  // Records a message from the peer, on any connection.
  void record_message();
  // Returns the outcome of a probe that only restarted relays answered: inconclusive for
  // kMaxRelayRecoveryTime, in which a live peer renews its reservations, and then a refusal.
  wire::DialOutcome record_relay_restart(TimePoint now);

  bool is_checking() const { return std::holds_alternative<Checking>(state_); }
  // Returns whether a probe of the running check is late or has failed, and not by overload.
  bool is_suspect() const;
  bool has_pending_probe() const { return pending_count_ > 0; }
  // Returns whether a new detector would behave alike, apart from its latency estimate.
  bool is_disposable(TimePoint now) const;

 private:
  struct Idle {
    TimePoint check_time;
    bool has_suspicion = false;
  };
  struct Checking {
    TimePoint start_time;
    TimePoint probe_time{};
    std::optional<TimePoint> first_failure_time{};
    int probe_count = 0;
    bool was_refused = false;
    bool has_stalled = false;  // The peer's host accepted a connection, but the probe timed out.
    bool is_excused = false;   // Overload can explain all that has happened.
    bool has_message = false;
    bool is_reported = false;
  };

  Verdict end_check(TimePoint now);
  Verdict judge_refusal(Checking& check, const Evidence& evidence);
  Verdict judge_timeout(Checking& check, const Probe& probe, const Evidence& evidence) const;

  std::variant<Idle, Checking> state_ = Idle{TimePoint::max()};
  RttEstimator probe_duration_;
  TimePoint suspicion_time_;  // Hearsay starts no check before it.
  int pending_count_ = 0;
  // The first answer of restarted relays since the last answer or message of the peer.
  std::optional<TimePoint> relay_restart_time_;
};

}  // namespace larkspur::membership
