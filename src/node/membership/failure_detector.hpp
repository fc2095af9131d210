#pragma once

#include <variant>

#include "common/core/rtt_estimator.hpp"
#include "node/membership/timers.hpp"

namespace larkspur::membership {

enum class ProbeOutcome {
  kAnswered,
  kInconclusive,  // A local limit, or the peer's route has changed meanwhile.
  kRefused,       // The port is closed, or another program answers there.
  kDropped,       // No host accepted the connection.
  kStalled,       // The host accepted it, and the handshake timed out.
  kUnanswered,    // The request timed out on an established connection.
  kDetached,      // The peer's relays have restarted, and await its reservations.
};

// The state machine that decides when to probe one peer, and when to report and evict it. It does
// no I/O. See docs/design/failure-detector.md.
class FailureDetector {
 public:
  // What the section's failure reports say about the peer.
  enum class Reports {
    kUnconfirmed,
    kConfirmed,    // By two nodes.
    kDisputed,     // The peer has signed a newer record since.
    kUnavailable,  // The peer is in another section.
  };
  enum class Load {
    kNormal,
    kOverloaded,  // Answers are late, at either end.
    kSaturated,   // Probes of live peers time out.
  };
  // What the node knows apart from its probes of this peer.
  struct Evidence {
    TimePoint now;
    TimePoint contact_time;  // When it last heard from any node.
    Reports reports = Reports::kUnconfirmed;
    Load load = Load::kNormal;
    Duration hedge_delay = kProbeHedgeDelay;  // After which its dials to any node are late.
    Duration grace_period = kMaxGracePeriod;  // For which saturation exempts a stall.
    bool is_link_slow = false;                // No peer has recently answered a probe promptly.
  };
  enum class ProbeKind { kRoutine, kRequested, kRepeated };
  struct Probe {
    ProbeKind kind;
    Evidence start;
    Duration timeout = kProbeTimeout;
  };
  // kEvict includes a report.
  enum class Action { kNone, kKeep, kReport, kEvict };

  // Returns when the next probe is due, or TimePoint::max().
  TimePoint get_probe_time() const { return probe_time_; }
  // Brings the next routine check forward to `time`. Has no effect during a check.
  void schedule_check(TimePoint time);
  // The same for a check that an unverified report asks for, at a limited rate.
  void request_check(TimePoint time);
  void cancel_routine_check();
  // Brings the next probe of a running check forward to `time`, unless one is pending.
  void end_backoff(TimePoint time);

  Probe start_probe(const Evidence& evidence);
  // Requires one call for each started probe. After kKeep no check is scheduled.
  Action finish_probe(const Probe& probe, ProbeOutcome outcome, const Evidence& evidence);
  // Records a message from the peer, on any connection.
  void record_message(TimePoint time) { message_time_ = time; }

  bool is_checking() const { return std::holds_alternative<Checking>(state_) || is_suspect(); }
  // Returns whether a probe of the running check is late or has failed, and not by overload.
  bool is_suspect() const { return std::holds_alternative<Suspect>(state_); }
  // Returns zero unless a check is running.
  Duration get_check_duration(TimePoint now) const;
  // Returns whether the last probe of the running check was refused.
  bool was_refused() const;
  TimePoint get_message_time() const { return message_time_; }
  bool has_pending_probe() const { return pending_count_ > 0; }
  // Returns whether a new detector would behave alike, apart from its latency estimate.
  bool is_disposable(TimePoint now) const;

 private:
  struct Idle {};
  struct Requested {};
  struct Check {
    TimePoint start_time;
    ProbeOutcome last_failure = ProbeOutcome::kInconclusive;
  };
  struct Checking : Check {};
  struct Suspect : Check {};

  Check* find_check();
  // Returns whether the result says nothing about the peer, and then schedules the next probe.
  bool discard_probe(Check& check, const Probe& probe, ProbeOutcome outcome,
                     const Evidence& evidence);
  Action end_check(TimePoint now);

  std::variant<Idle, Requested, Checking, Suspect> state_;
  TimePoint probe_time_ = TimePoint::max();
  TimePoint message_time_ = TimePoint::min();
  TimePoint min_request_time_;
  RttEstimator probe_duration_;
  int pending_count_ = 0;
};

}  // namespace larkspur::membership
