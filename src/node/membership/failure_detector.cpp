#include "node/membership/failure_detector.hpp"

#include <array>
#include <utility>

#include "common/core/coverage_probe.hpp"

namespace larkspur::membership {
namespace {

using enum ProbeOutcome;
using Action = FailureDetector::Action;
using Evidence = FailureDetector::Evidence;
using Load = FailureDetector::Load;
using Probe = FailureDetector::Probe;
using Reports = FailureDetector::Reports;

// A stopped process and a busy one look alike, because the kernel accepts connections for both.
bool is_stall(ProbeOutcome outcome) { return outcome == kStalled || outcome == kUnanswered; }

Duration get_report_delay(ProbeOutcome failure, const Evidence& evidence) {
  if (failure != kDropped && evidence.load == Load::kSaturated) return evidence.grace_period;
  return failure == kDetached ? kEvictionDelay : kReportDelay;
}

// Returns after how long this node's probes alone evict the peer. Each ambiguity lengthens that,
// and it is shorter for a peer whose failure no report can confirm.
Duration get_eviction_delay(ProbeOutcome failure, const Evidence& evidence) {
  constexpr std::array kDelays = {kEvictionDelay, kEvictionDelay, kMaxGracePeriod, Duration::max()};
  const std::array conditions = {is_stall(failure), evidence.load != Load::kNormal,
                                 evidence.reports != Reports::kUnavailable};
  return kDelays.at(std::ranges::count(conditions, true));
}

// One probe ends when the report is due.
Duration get_backoff_delay(Duration check_duration) {
  if (check_duration >= kMaxGracePeriod) return kEvictionDelay;
  return std::clamp<Duration>(kMaxGracePeriod - kProbeTimeout - check_duration, 0s,
                              std::min(check_duration, kEvictionDelay));
}

// Returns whether a message that arrived during the check shows that the peer only answers late.
bool is_exempted_by_message(ProbeOutcome failure, TimePoint message_time,
                            const Evidence& evidence) {
  // The message can be the last one of a peer that has stopped early in a long probe.
  if (evidence.load == Load::kOverloaded) return evidence.now - message_time < kReportDelay;
  // Without load, a peer that completes handshakes and sends pings must also answer them.
  return failure != kUnanswered || evidence.load == Load::kSaturated || evidence.is_link_slow;
}

Action judge_timeout(ProbeOutcome failure, TimePoint start_time, const Probe& probe,
                     const Evidence& evidence) {
  if (probe.start.now - evidence.contact_time > kMaxGracePeriod) return Action::kEvict;
  const Duration duration = evidence.now - start_time;
  const bool is_report_due = duration >= get_report_delay(failure, evidence);
  // A timeout counts only if this node was online, as a message or a report shows.
  const bool was_online = evidence.contact_time > probe.start.now;
  if (evidence.reports == Reports::kConfirmed || evidence.reports == Reports::kDisputed) {
    const bool is_due = is_report_due || failure == kDropped || evidence.load != Load::kSaturated;
    return is_due && (was_online || probe.start.reports == evidence.reports) ? Action::kEvict
                                                                             : Action::kNone;
  }
  // The last probe must have started after the end of an outage that may have failed the first.
  if (duration >= get_eviction_delay(failure, evidence) &&
      probe.start.contact_time > start_time + kProbeTimeout) {
    record_coverage<"failure_detector.unconfirmed_eviction">();
    return Action::kEvict;
  }
  return is_report_due && was_online ? Action::kReport : Action::kNone;
}

}  // namespace

void FailureDetector::schedule_check(TimePoint time) {
  if (!is_checking()) probe_time_ = std::min(probe_time_, time);
}

void FailureDetector::request_check(TimePoint time) {
  schedule_check(std::max(time, min_request_time_));
  if (!is_checking()) state_ = Requested();
}

void FailureDetector::cancel_routine_check() {
  if (std::holds_alternative<Idle>(state_)) probe_time_ = TimePoint::max();
}

void FailureDetector::end_backoff(TimePoint time) {
  if (is_checking() && !has_pending_probe()) probe_time_ = std::min(probe_time_, time);
}

Probe FailureDetector::start_probe(const Evidence& evidence) {
  ProbeKind kind = ProbeKind::kRepeated;
  if (!is_checking()) {
    kind = std::holds_alternative<Idle>(state_) ? ProbeKind::kRoutine : ProbeKind::kRequested;
    state_ = Checking{{evidence.now}};
  }
  ++pending_count_;
  const Check check = *find_check();
  const bool has_failed = check.last_failure != kInconclusive;
  if (evidence.load != Load::kNormal && (!has_failed || is_stall(check.last_failure))) {
    // Probes never overlap at a peer that lacks CPU time, because each costs it a handshake.
    // The first one lasts until the report is due instead.
    probe_time_ = TimePoint::max();
    const bool is_long = !has_failed && evidence.load == Load::kOverloaded &&
                         evidence.reports == Reports::kUnconfirmed;
    return {kind, evidence, is_long ? kReportDelay : kProbeTimeout};
  }
  // Otherwise packet loss is the likely cause, which more attempts overcome.
  const Duration min_delay = has_failed ? evidence.hedge_delay / 2 : evidence.hedge_delay;
  probe_time_ = evidence.now + probe_duration_.get_timeout(min_delay, kProbeTimeout);
  if (kind == ProbeKind::kRepeated) state_ = Suspect{check};
  return {kind, evidence};
}

Action FailureDetector::finish_probe(const Probe& probe, ProbeOutcome outcome,
                                     const Evidence& evidence) {
  --pending_count_;
  const TimePoint now = evidence.now;
  if (outcome == kAnswered)
    probe_duration_.add_sample(std::min(now - probe.start.now, kProbeTimeout), now);
  Check* check = find_check();
  if (check == nullptr || probe.start.now < check->start_time) return Action::kNone;
  if (outcome == kAnswered) return end_check(now);
  if (discard_probe(*check, probe, outcome, evidence)) return Action::kNone;
  const bool is_running = message_time_ >= check->start_time &&
                          is_exempted_by_message(outcome, message_time_, evidence);
  if (outcome != kRefused && outcome != kDropped &&
      (is_running || evidence.reports == Reports::kDisputed)) {
    record_coverage<"failure_detector.stalled_but_alive">();
    return end_check(now);
  }
  const ProbeOutcome previous_failure = std::exchange(check->last_failure, outcome);
  if (outcome == kRefused) {
    probe_time_ = now + kRedialDelay;
    return previous_failure == kRefused || evidence.reports == Reports::kConfirmed ? Action::kEvict
                                                                                   : Action::kNone;
  }
  // Under saturation the probes back off exponentially.
  if (probe_time_ == TimePoint::max() && pending_count_ == 0) {
    const bool backs_off = evidence.load == Load::kSaturated && outcome != kDropped &&
                           probe.kind != ProbeKind::kRoutine;
    probe_time_ = now + (backs_off ? get_backoff_delay(now - check->start_time) : 0s);
  }
  const Action action = judge_timeout(outcome, check->start_time, probe, evidence);
  if (action == Action::kReport) state_ = Suspect{*check};
  return action;
}

bool FailureDetector::discard_probe(Check& check, const Probe& probe, ProbeOutcome outcome,
                                    const Evidence& evidence) {
  const TimePoint now = evidence.now;
  // A probe that ends long after its timeout has spanned a pause of this process.
  const Duration pause = now - probe.start.now - probe.timeout;
  // A starved process rarely completes a probe in time, and others have seen a confirmed failure.
  const Duration max_pause = probe.timeout / (probe.start.reports == Reports::kConfirmed ? 1 : 2);
  if (outcome != kInconclusive && pause <= max_pause) return false;
  // A starved process pauses so often that no check would last for kMaxGracePeriod.
  if (evidence.load == Load::kSaturated && is_stall(outcome)) {
    check.start_time =
        message_time_ >= check.start_time ? now : std::min(check.start_time + pause, now);
  } else {
    state_ = Requested();
  }
  probe_time_ = now + (outcome == kInconclusive ? kProbeHedgeDelay : kRedialDelay);
  return true;
}

Duration FailureDetector::get_check_duration(TimePoint now) const {
  if (const auto* checking = std::get_if<Checking>(&state_)) return now - checking->start_time;
  return is_suspect() ? now - std::get<Suspect>(state_).start_time : Duration();
}

bool FailureDetector::was_refused() const {
  const Check* check = std::get_if<Checking>(&state_);
  if (check == nullptr) check = std::get_if<Suspect>(&state_);
  return check != nullptr && check->last_failure == kRefused;
}

bool FailureDetector::is_disposable(TimePoint now) const {
  return pending_count_ == 0 && probe_time_ == TimePoint::max() && now >= min_request_time_;
}

FailureDetector::Check* FailureDetector::find_check() {
  if (auto* checking = std::get_if<Checking>(&state_)) return checking;
  return std::get_if<Suspect>(&state_);
}

Action FailureDetector::end_check(TimePoint now) {
  state_ = Idle();
  probe_time_ = TimePoint::max();
  min_request_time_ = now + kProbeInterval / 2;
  return Action::kKeep;
}

}  // namespace larkspur::membership
