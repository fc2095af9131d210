#include "membership/failure_detector.hpp"

#include "core/coverage_probe.hpp"

namespace larkspur::membership {

using Verdict = FailureDetector::Verdict;

TimePoint FailureDetector::get_probe_time() const {
  const auto* check = std::get_if<Checking>(&state_);
  if (check == nullptr) return std::get<Idle>(state_).check_time;
  // Probes never overlap at a peer that lacks CPU time, because each costs it a handshake.
  return pending_count_ > 0 && check->is_excused ? TimePoint::max() : check->probe_time;
}

void FailureDetector::schedule_check(TimePoint time) {
  if (auto* idle = std::get_if<Idle>(&state_)) idle->check_time = std::min(idle->check_time, time);
}

void FailureDetector::raise_suspicion(TimePoint time) {
  schedule_check(std::max(time, suspicion_time_));
  if (auto* idle = std::get_if<Idle>(&state_)) idle->has_suspicion = true;
}

void FailureDetector::cancel_routine_check() {
  auto* idle = std::get_if<Idle>(&state_);
  if (idle != nullptr && !idle->has_suspicion) idle->check_time = TimePoint::max();
}

FailureDetector::Probe FailureDetector::start_probe(const Evidence& evidence) {
  const TimePoint now = evidence.now;
  const bool is_routine = !is_checking() && !std::get<Idle>(state_).has_suspicion;
  if (!is_checking()) state_ = Checking{now};
  auto& check = std::get<Checking>(state_);
  check.is_excused = evidence.is_overloaded && (check.has_stalled || !check.first_failure_time);
  // Without signs of load, packet loss is the likely cause, which more attempts overcome.
  const bool suspects_loss =
      check.first_failure_time &&
      (!check.has_stalled || (!evidence.is_overloaded && evidence.hedge_delay < kProbeTimeout));
  check.probe_time =
      now + probe_duration_.get_timeout(suspects_loss ? kProbeHedgeDelay / 2 : evidence.hedge_delay,
                                        kProbeTimeout);
  ++pending_count_;
  // The failures so far may be this node's own outage, unless it has heard a node since.
  const bool is_online =
      (check.first_failure_time && evidence.contact_time > check.first_failure_time) ||
      now - evidence.contact_time > kMaxGracePeriod;
  const bool is_last = now + kProbeTimeout - check.start_time >= kEvictionDelay;
  return {now, ++check.probe_count > 1, evidence.is_confirmed || (is_online && is_last),
          is_routine};
}

Verdict FailureDetector::finish_probe(const Probe& probe, wire::DialOutcome outcome,
                                      const Evidence& evidence) {
  const TimePoint now = evidence.now;
  --pending_count_;
  const bool was_paused = now - probe.start_time > kProbeTimeout + kProbeHedgeDelay;
  if (was_paused) {
    record_coverage<"failure_detector.own_pause">();
    outcome = wire::DIAL_OUTCOME_INCONCLUSIVE;
  }
  if (outcome == wire::DIAL_OUTCOME_ANSWERED)
    probe_duration_.add_sample(now - probe.start_time, now);
  auto* check = std::get_if<Checking>(&state_);
  if (check == nullptr || probe.start_time < check->start_time) return Verdict::kNone;
  if (outcome == wire::DIAL_OUTCOME_ANSWERED) return end_check(now);
  if (is_refusal(outcome)) return judge_refusal(*check, evidence);
  if (!is_timeout(outcome)) {
    state_ = Idle{now + (was_paused ? kRedialDelay : kProbeHedgeDelay), true};
    return Verdict::kNone;
  }
  check->has_stalled = outcome != wire::DIAL_OUTCOME_DROPPED;
  check->is_excused = evidence.is_overloaded && check->has_stalled;
  // The accepted connection shows that the peer is dialable, and a message or record that it runs.
  if (((outcome == wire::DIAL_OUTCOME_STALLED || check->is_excused) && check->has_message) ||
      (check->has_stalled && evidence.is_disputed)) {
    record_coverage<"failure_detector.stalled_but_alive">();
    return end_check(now);
  }
  if (!check->first_failure_time) check->first_failure_time = now;
  return judge_timeout(*check, probe, evidence);
}

Verdict FailureDetector::end_check(TimePoint now) {
  relay_restart_time_.reset();
  state_ = Idle{TimePoint::max()};
  suspicion_time_ = now + kProbeInterval / 2;
  return Verdict::kAlive;
}

Verdict FailureDetector::judge_refusal(Checking& check, const Evidence& evidence) {
  if (evidence.is_confirmed || std::exchange(check.was_refused, true)) return Verdict::kEvict;
  check.probe_time = evidence.now + kRedialDelay;
  return Verdict::kNone;
}

Verdict FailureDetector::judge_timeout(Checking& check, const Probe& probe,
                                       const Evidence& evidence) const {
  const Duration duration = evidence.now - check.start_time;
  const bool excuses_silence = evidence.has_slow_dials && !evidence.is_overload_isolated;
  const Duration grace_period = excuses_silence ? kMaxGracePeriod : kReportDelay;
  if (check.is_excused && duration < grace_period) {
    record_coverage<"failure_detector.overload_grace">();
    // A routine probe may have used an open connection, on which a dead host looks the same.
    check.probe_time =
        std::min(evidence.now + (probe.is_routine || !excuses_silence ? 0s : duration),
                 check.start_time + kMaxGracePeriod);
    return Verdict::kNone;
  }
  // Without hedges, one stall in a burst of load would evict a peer that others reported wrongly.
  if (check.has_stalled && !probe.is_repeated && evidence.hedge_delay >= kProbeTimeout &&
      evidence.has_slow_dials)
    return Verdict::kNone;
  const bool was_online = evidence.contact_time > probe.start_time;
  // At the onset of saturation no slow dial has ended yet, so overload requires a confirmation.
  const bool awaits_confirmation = check.is_excused && !evidence.is_overload_isolated &&
                                   !evidence.is_confirmed && duration < kMaxGracePeriod;
  if ((probe.is_decisive && !awaits_confirmation) || (evidence.is_confirmed && was_online)) {
    if (!evidence.is_confirmed) record_coverage<"failure_detector.unconfirmed_eviction">();
    return Verdict::kEvict;
  }
  const bool is_report_due = duration >= kReportDelay && was_online;
  return is_report_due && !std::exchange(check.is_reported, true) ? Verdict::kReport
                                                                  : Verdict::kNone;
}

wire::DialOutcome FailureDetector::record_relay_restart(TimePoint now) {
  if (!relay_restart_time_) relay_restart_time_ = now;
  return now - *relay_restart_time_ < kMaxRelayRecoveryTime ? wire::DIAL_OUTCOME_INCONCLUSIVE
                                                            : wire::DIAL_OUTCOME_REJECTED;
}

void FailureDetector::record_message() {
  relay_restart_time_.reset();
  if (auto* check = std::get_if<Checking>(&state_)) check->has_message = true;
}

bool FailureDetector::is_suspect() const {
  const auto* check = std::get_if<Checking>(&state_);
  return check != nullptr && check->probe_count > 1 && (!check->is_excused || check->is_reported);
}

bool FailureDetector::is_disposable(TimePoint now) const {
  return pending_count_ == 0 && get_probe_time() == TimePoint::max() && now >= suspicion_time_;
}

}  // namespace larkspur::membership
