#include "membership/dialability.hpp"

#include "core/coverage_probe.hpp"

namespace larkspur::membership {
namespace {

bool has_failed(const RoundReport& report) {
  return is_timeout(report.outcome) || is_refusal(report.outcome);
}

bool is_clear_drop(const RoundReport& report) {
  return report.outcome == wire::DIAL_OUTCOME_DROPPED && !report.has_stalled_dial;
}

bool may_be_nat(const RoundReport& report) {
  return report.has_uncontacted_witnesses && is_clear_drop(report);
}

}  // namespace

Dialability::Dialability(TimePoint now, wire::NatVerdict stored_verdict)
    : nat_verdict_(stored_verdict), start_time_(now) {
  if (stored_verdict != wire::NAT_VERDICT_STATEFUL) return;
  record_coverage<"self_check.restart_behind_nat">();
  inherit_nat(now);
}

void Dialability::inherit_nat(TimePoint now) {
  state_ = Undialable{Filter::kStateful, now};
  nat_verdict_ = wire::NAT_VERDICT_STATEFUL;
  has_inherited_nat_ = true;
  backoff_ = kUndialableBackoff;
}

// A relayed node contacts its whole section, so a joining one first concludes the test for NAT.
bool Dialability::may_use_relays(TimePoint now) const {
  const auto* state = std::get_if<Undialable>(&state_);
  if (state == nullptr) return false;
  const bool is_testing =
      state->filter == Filter::kUntested ||
      (state->filter == Filter::kProbablyStateful && nat_verdict_ == wire::NAT_VERDICT_UNKNOWN);
  return !is_testing || state->has_dropped_contact || now - state->start_time >= kDropDeferral;
}

void Dialability::forget_nat() {
  if (auto* state = std::get_if<Undialable>(&state_)) state->filter = Filter::kAll;
  if (nat_verdict_ == wire::NAT_VERDICT_STATEFUL) nat_verdict_ = wire::NAT_VERDICT_UNKNOWN;
  has_inherited_nat_ = false;
}

WitnessChoice Dialability::choose_witnesses() const {
  const auto* probing = std::get_if<Probing>(&state_);
  if (probing != nullptr && probing->suspects_nat) return WitnessChoice::kUncontacted;
  const auto* state = std::get_if<Undialable>(&state_);
  if (state == nullptr || state->filter == Filter::kAll) return WitnessChoice::kPreferUncontacted;
  return state->filter == Filter::kUntested ? WitnessChoice::kContacted
                                            : WitnessChoice::kUncontacted;
}

Duration Dialability::apply_round(const RoundReport& report, TimePoint now) {
  // Until this process joins, what its peers remember replaces a lost disk.
  if (nat_verdict_ == wire::NAT_VERDICT_UNKNOWN && !may_use_relays(now)) {
    nat_verdict_ = report.remembered_verdict;
    if (nat_verdict_ == wire::NAT_VERDICT_STATEFUL) {
      record_coverage<"self_check.remembered_nat">();
      inherit_nat(now);
      return backoff_.take_delay();
    }
  }
  if (auto* state = std::get_if<Undialable>(&state_))
    return apply_to_undialable(*state, report, now);
  if (report.outcome == wire::DIAL_OUTCOME_ANSWERED) return become_dialable();
  if (!has_failed(report)) {
    // A deferred drop counts once no witness is left to repeat it.
    if (choose_witnesses() == WitnessChoice::kUncontacted && !report.has_uncontacted_witnesses) {
      state_ = Undialable{Filter::kUntested, now};
      backoff_ = kUndialableBackoff;
      return 0s;
    }
    return backoff_.take_delay();
  }
  if (defer_failure(report, now)) {
    record_coverage<"self_check.failure_deferred">();
    if (auto* probing = std::get_if<Probing>(&state_)) probing->suspects_nat |= may_be_nat(report);
    return backoff_.take_delay();
  }
  auto* dialable = std::get_if<Dialable>(&state_);
  if (dialable != nullptr && !std::exchange(dialable->has_failed_round, true)) return 0s;
  state_ = Undialable{may_be_nat(report) ? Filter::kUntested : Filter::kAll, now};
  backoff_ = kUndialableBackoff;
  return may_be_nat(report) ? 0s : backoff_.take_delay();
}

// A stateful NAT shows in three rounds: uncontacted witnesses fail, a contacted one passes, and
// uncontacted ones fail again. The third rules out a firewall that has just opened.
Duration Dialability::apply_to_undialable(Undialable& state, const RoundReport& report,
                                          TimePoint now) {
  const bool has_passed = report.outcome == wire::DIAL_OUTCOME_ANSWERED;
  switch (state.filter) {
    case Filter::kUntested:
      // Load can fail a contacted witness too, and a false verdict would later accept its pass.
      if (is_refusal(report.outcome) ||
          (is_clear_drop(report) && std::exchange(state.has_dropped_contact, true))) {
        state.filter = Filter::kAll;
      }
      if (!has_passed) break;
      state.filter = Filter::kProbablyStateful;
      return 0s;
    case Filter::kProbablyStateful:
      return has_passed ? become_dialable() : conclude_nat_test(state, report, now);
    case Filter::kStateful:
      // A witness can be wrong, so a second one must pass too, unless none is left.
      if (has_failed(report)) state.has_passed_round = false;
      if (state.has_passed_round && !report.has_uncontacted_witnesses) return become_dialable();
      if (!has_passed) break;
      return std::exchange(state.has_passed_round, true) ? become_dialable() : 0s;
    case Filter::kAll:
      if (has_passed) return become_dialable();
  }
  return backoff_.take_delay();
}

// In a small network the third round may have no witness. Then the first failure was a NAT, unless
// the node has been dialable or a stranger has called it.
Duration Dialability::conclude_nat_test(Undialable& state, const RoundReport& report,
                                        TimePoint now) {
  const bool was_dialable = nat_verdict_ == wire::NAT_VERDICT_ABSENT;
  if (!has_failed(report)) {
    if ((report.has_uncontacted_witnesses || was_dialable) &&
        now - state.start_time < kDropDeferral) {
      return backoff_.take_delay();
    }
    if (was_dialable || report.has_unsolicited_request) {
      state.filter = Filter::kAll;
      return 0s;
    }
  }
  record_coverage<"self_check.stateful_nat">();
  state.filter = Filter::kStateful;
  nat_verdict_ = wire::NAT_VERDICT_STATEFUL;
  return backoff_.take_delay();
}

bool Dialability::defer_failure(const RoundReport& report, TimePoint now) {
  // Two rounds of prompt handshakes without an answer show a process that does not serve.
  const bool may_be_overload =
      report.has_stalled_dial ||
      (report.outcome == wire::DIAL_OUTCOME_UNANSWERED && (report.has_late_report || is_probing()));
  if (!deferral_time_ || (may_be_overload && report.has_late_report)) deferral_time_ = now;
  if (may_be_overload) return now - *deferral_time_ < kMaxGracePeriod;
  return report.outcome == wire::DIAL_OUTCOME_DROPPED &&
         (report.has_late_report || report.has_few_reports) &&
         now - *deferral_time_ < kDropDeferral;
}

Duration Dialability::become_dialable() {
  state_ = Dialable{false};
  nat_verdict_ = wire::NAT_VERDICT_ABSENT;
  backoff_ = kJoinBackoff;
  deferral_time_.reset();
  return kSelfCheckInterval;
}

}  // namespace larkspur::membership
