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

Dialability::Dialability(TimePoint now, wire::InboundFilter stored_filter)
    : contact_log_time_(now) {
  if (stored_filter == wire::INBOUND_FILTER_NONE || stored_filter == wire::INBOUND_FILTER_ALL)
    return;
  record_coverage<"self_check.restart_behind_nat">();
  state_ = Undialable{stored_filter, now};
  backoff_ = kUndialableBackoff;
  contact_log_time_ = now + kMaxNatTimeout;
}

wire::InboundFilter Dialability::get_filter() const {
  const auto* undialable = std::get_if<Undialable>(&state_);
  return undialable != nullptr ? undialable->filter : wire::INBOUND_FILTER_NONE;
}

bool Dialability::may_use_relays(TimePoint now) const {
  const auto* undialable = std::get_if<Undialable>(&state_);
  return undialable != nullptr &&
         (undialable->filter != wire::INBOUND_FILTER_UNTESTED || undialable->has_dropped_contact ||
          now - undialable->start_time >= kDropDeferral);
}

void Dialability::reset_filter() {
  if (auto* state = std::get_if<Undialable>(&state_)) state->filter = wire::INBOUND_FILTER_ALL;
}

WitnessChoice Dialability::choose_witnesses() const {
  const auto* probing = std::get_if<Probing>(&state_);
  if (probing != nullptr && probing->suspects_nat) return WitnessChoice::kUncontacted;
  switch (get_filter()) {
    case wire::INBOUND_FILTER_NONE:
    case wire::INBOUND_FILTER_ALL:
      return WitnessChoice::kPreferUncontacted;
    case wire::INBOUND_FILTER_UNTESTED:
      return WitnessChoice::kContacted;
    default:
      return WitnessChoice::kUncontacted;
  }
}

Duration Dialability::apply_round(const RoundReport& report, TimePoint now) {
  if (auto* state = std::get_if<Undialable>(&state_))
    return apply_to_undialable(*state, report, now);
  if (report.outcome == wire::DIAL_OUTCOME_ANSWERED) return become_dialable();
  if (!has_failed(report)) return backoff_.take_delay();
  if (defer_failure(report, now)) {
    record_coverage<"self_check.failure_deferred">();
    if (auto* probing = std::get_if<Probing>(&state_)) probing->suspects_nat |= may_be_nat(report);
    return backoff_.take_delay();
  }
  auto* dialable = std::get_if<Dialable>(&state_);
  if (dialable != nullptr && !std::exchange(dialable->has_failed_round, true)) return 0s;
  const auto filter = may_be_nat(report) ? wire::INBOUND_FILTER_UNTESTED : wire::INBOUND_FILTER_ALL;
  state_ = Undialable{filter, now, is_dialable()};
  backoff_ = kUndialableBackoff;
  return may_be_nat(report) ? 0s : backoff_.take_delay();
}

// A stateful NAT shows in three rounds: uncontacted witnesses fail, a contacted one passes, and
// uncontacted ones fail again. The third rules out a firewall that has just opened.
Duration Dialability::apply_to_undialable(Undialable& state, const RoundReport& report,
                                          TimePoint now) {
  const bool has_passed = report.outcome == wire::DIAL_OUTCOME_ANSWERED;
  switch (state.filter) {
    case wire::INBOUND_FILTER_UNTESTED:
      // Load can fail a contacted witness too, and a false verdict would later accept its pass.
      if (is_refusal(report.outcome) ||
          (is_clear_drop(report) && std::exchange(state.has_dropped_contact, true))) {
        state.filter = wire::INBOUND_FILTER_ALL;
      }
      if (!has_passed) break;
      state.filter = wire::INBOUND_FILTER_PROBABLY_STATEFUL;
      return 0s;
    case wire::INBOUND_FILTER_PROBABLY_STATEFUL:
      if (has_passed) return become_dialable();
      if (has_failed(report)) {
        record_coverage<"self_check.stateful_nat">();
        state.filter = wire::INBOUND_FILTER_STATEFUL;
      } else if (state.was_dialable && now - state.start_time >= kDropDeferral) {
        // A former member has contacted its whole section, so the test may never end.
        state.filter = wire::INBOUND_FILTER_ALL;
        return 0s;
      }
      break;
    case wire::INBOUND_FILTER_STATEFUL:
      // A concurrent call can contact a witness just before it dials, so one pass does not suffice.
      if (has_failed(report)) state.has_passed_round = false;
      if (!has_passed) break;
      return std::exchange(state.has_passed_round, true) ? become_dialable() : 0s;
    default:
      if (has_passed) return become_dialable();
  }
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
  backoff_ = kJoinBackoff;
  deferral_time_.reset();
  return kSelfCheckInterval;
}

}  // namespace larkspur::membership
