#include "node/membership/dialability.hpp"

#include "common/core/coverage_probe.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kMaxFailedWitnessCount = 4;

// Returns whether fewer than two of the round's reports were prompt, and some were late.
bool is_late_round(const RoundResult& result) {
  return result.late_count > 0 && result.reporters.size() - result.late_count < 2;
}

bool are_most_witnesses_silent(const RoundResult& result) {
  return result.server_count == kMaxWitnessCount && result.silent_count > result.reporters.size();
}

}  // namespace

Dialability::Dialability(TimePoint now, wire::NatVerdict stored_nat, bool lacks_proof)
    : lacks_proof_(lacks_proof), complete_log_time_(now + kMaxNatTimeout) {
  if (stored_nat == wire::NAT_VERDICT_STATEFUL) record_coverage<"self_check.restart_behind_nat">();
  inherit_nat_state(stored_nat);
}

void Dialability::inherit_nat_state(wire::NatVerdict state) {
  nat_state_ = state;
  is_successor_ |= state != wire::NAT_VERDICT_UNKNOWN;
  if (state != wire::NAT_VERDICT_STATEFUL) return;
  state_ = BehindNat{complete_log_time_};
  backoff_ = kUndialableBackoff;
}

// A relayed node contacts its whole section, so a joining one first concludes the test for NAT.
bool Dialability::may_use_relays(TimePoint now) const {
  const auto* suspected = std::get_if<NatSuspected>(&state_);
  if (suspected == nullptr) return is_undialable();
  return nat_state_ != wire::NAT_VERDICT_UNKNOWN || now - suspected->start_time >= kDropDeferral;
}

void Dialability::forget_nat() {
  if (is_undialable()) state_ = Closed();
  if (nat_state_ == wire::NAT_VERDICT_STATEFUL) nat_state_ = wire::NAT_VERDICT_UNKNOWN;
}

void Dialability::add_failed_witnesses(const std::vector<RecordPtr>& witnesses) {
  for (const RecordPtr& witness : witnesses) {
    if (witness->is_relayed()) continue;
    std::erase_if(failed_witnesses_,
                  [&](const RecordPtr& other) { return other->id == witness->id; });
    failed_witnesses_.insert(failed_witnesses_.begin(), witness);
  }
  failed_witnesses_.resize(std::min(failed_witnesses_.size(), kMaxFailedWitnessCount));
}

void Dialability::add_blocked_newcomer(const NodeId& id) {
  if (is_dialable()) blocked_newcomers_.insert(id);
  if (blocked_newcomers_.size() < kFailureQuorum) return;
  blocked_newcomers_.clear();
  backoff_ = kUndialableBackoff;
  confirm_nat();
}

std::optional<RoundOptions> Dialability::choose_options(const RoundPlan& plan,
                                                        const Evidence& evidence) const {
  const auto* nat = std::get_if<BehindNat>(&state_);
  if (plan.servers.empty() || (nat != nullptr && (plan.uncontacted_witnesses.empty() ||
                                                  evidence.now < nat->min_round_time))) {
    return std::nullopt;
  }
  RoundOptions options{.has_unknown_contacts =
                           (nat_state_ != wire::NAT_VERDICT_ABSENT || lacks_proof_) &&
                           has_short_log(evidence.now)};
  if (nat != nullptr || std::holds_alternative<Closed>(state_)) options.failure_limit = 1;
  // Sequential attempts spare handshakes.
  if (options.failure_limit == 1 || (evidence.is_overloaded && !failures_))
    options.attempt_interval += kWitnessDialTimeout;
  return options;
}

Duration Dialability::apply_round(const RoundResult& result, const Evidence& evidence) {
  // Until this process joins, what its peers remember replaces a lost disk.
  if (nat_state_ == wire::NAT_VERDICT_UNKNOWN && !may_use_relays(evidence.now)) {
    is_successor_ |= result.remembered_nat != wire::NAT_VERDICT_UNKNOWN;
    if (result.outcome != RoundOutcome::kPassed) inherit_nat_state(result.remembered_nat);
  }
  switch (result.outcome) {
    case RoundOutcome::kPassed:
      return apply_pass();
    case RoundOutcome::kUnproven:
      return apply_unproven_round(result, evidence);
    case RoundOutcome::kUncontactedFailed:
      // A few witnesses cannot outweigh a nonce at a node that has been found dialable.
      if (!is_dialable() || !result.dialled_address || result.reporters.size() >= kFailureQuorum)
        return apply_failure(result, evidence);
      if (result.uncontacted_count < kFailureQuorum && failed_witnesses_.empty())
        return become_dialable();
      break;
    case RoundOutcome::kFailed:
      return apply_failure(result, evidence);
    case RoundOutcome::kInconclusive:
      // In a small network, a round that timed out counts toward the wait for a witness.
      if (result.server_count > 0 && result.uncontacted_count < kFailureQuorum && !unproven_time_)
        unproven_time_ = evidence.now - result.duration;
      if (is_undialable()) {
        // The backoff is for rounds that confirm the state, but this one may have missed an open
        // port.
        Duration delay = backoff_.take_delay();
        if (result.server_count > 0 && !evidence.is_overloaded)
          delay = std::min(delay, kRecoveryInterval);
        // A round among dead contacts can take a minute, which counts toward the delay.
        return std::max<Duration>(delay - result.duration, 0s);
      }
      break;
  }
  return is_dialable() && evidence.is_overloaded && !failures_ ? kSelfCheckInterval
                                                               : backoff_.take_delay();
}

// A witness can be wrong about its contacts, so it takes a second one to refute a NAT.
Duration Dialability::apply_pass() {
  lacks_proof_ = false;
  blocked_newcomers_.clear();
  failed_witnesses_.clear();
  if (!std::holds_alternative<BehindNat>(state_)) return become_dialable();
  state_ = Reopening();
  return 0s;
}

// Where every node has been contacted, an open port and a NAT differ only in their history.
Duration Dialability::apply_unproven_round(const RoundResult& result, const Evidence& evidence) {
  const bool has_no_witness = result.uncontacted_count == 0;
  if (nat_state_ == wire::NAT_VERDICT_STATEFUL) {
    return std::holds_alternative<Reopening>(state_) && has_no_witness ? become_dialable()
                                                                       : backoff_.take_delay();
  }
  if (nat_state_ == wire::NAT_VERDICT_ABSENT || (has_no_witness && !evidence.may_be_behind_nat))
    return become_dialable();
  record_coverage<"self_check.unproven_pass">();
  // The next round has other witnesses, and the initial nodes of a network may yet arrive.
  if (!unproven_time_) unproven_time_ = evidence.now;
  // One silent server can make a round outlast the shorter wait, while many witnesses are untried.
  const bool has_untried_witnesses =
      result.silent_count > 0 && result.uncontacted_count == kMaxWitnessCount;
  const Duration max_wait = has_untried_witnesses ? kDropDeferral : kProbeTimeout;
  if ((is_probing() || !has_no_witness) && evidence.now - *unproven_time_ < max_wait)
    return std::min(backoff_.take_delay(), kRedialDelay);
  if (std::holds_alternative<NatSuspected>(state_)) return confirm_nat();
  lacks_proof_ = true;
  return become_dialable();
}

Duration Dialability::apply_failure(const RoundResult& result, const Evidence& evidence) {
  unproven_time_.reset();
  const bool suggests_nat = result.outcome == RoundOutcome::kUncontactedFailed;
  const bool was_undialable = is_undialable();
  if (!was_undialable && !accumulate_failure(result, evidence)) return backoff_.take_delay();
  add_failed_witnesses(result.failed_witnesses);
  if (!was_undialable) {
    const int nat_round_count = std::exchange(failures_, std::nullopt)->nat_round_count;
    backoff_ = kUndialableBackoff;
    // A member now rejoins through relays, which can leave no witness for another round.
    if (nat_round_count >= 2) return confirm_nat();
    state_ = NatSuspected{evidence.now, result.dialled_address.has_value()};
    // A second round rules out a firewall that has opened during the first.
    if (suggests_nat) return 0s;
  }
  if (std::holds_alternative<Reopening>(state_)) return confirm_nat();
  if (auto* suspected = std::get_if<NatSuspected>(&state_)) {
    // Only a dial that fails after a contacted node has passed shows a NAT.
    if (suggests_nat && result.dialled_address)
      return std::exchange(suspected->has_open_port, true) ? confirm_nat() : 0s;
    if (!suggests_nat) state_ = Closed();
  }
  return backoff_.take_delay();
}

bool Dialability::accumulate_failure(const RoundResult& result, const Evidence& evidence) {
  if (!failures_)
    failures_ = Failures{evidence.now - result.duration, evidence.blocked_handshake_count};
  Failures& failures = *failures_;
  if (result.outcome == RoundOutcome::kUncontactedFailed && result.dialled_address)
    ++failures.nat_round_count;
  if (failures.reporters.size() < kFailureQuorum)
    failures.reporters.insert(result.reporters.begin(), result.reporters.end());
  const bool is_late = is_late_round(result);
  Duration min_duration{};
  // A member whose handshakes are prompt and whose answers are missing does not serve.
  if (result.failure == wire::DIAL_OUTCOME_STALLED ||
      (result.failure == wire::DIAL_OUTCOME_UNANSWERED && (is_late || is_probing()))) {
    if (is_late) failures.start_time = evidence.now;
    // If this process was waiting for the diallers' bytes, the cause is a firewall and not load.
    const bool is_blocked =
        !evidence.is_overloaded && !is_late &&
        evidence.blocked_handshake_count >= failures.blocked_handshake_count + kFailureQuorum;
    if (!is_blocked) min_duration = kMaxGracePeriod;
  } else if (result.failure == wire::DIAL_OUTCOME_DROPPED && !result.dialled_address) {
    if (is_late || are_most_witnesses_silent(result)) min_duration = kDropDeferral;
  }
  if (is_dialable()) {
    const size_t quorum = std::clamp<size_t>(evidence.dialable_peer_count, 1, kFailureQuorum);
    if (++failures.round_count < 2 || failures.reporters.size() < quorum) return false;
    if (failures.reporters.size() == 1) min_duration = std::max(min_duration, kDropDeferral);
  }
  if (evidence.now - failures.start_time >= min_duration) return true;
  record_coverage<"self_check.failure_deferred">();
  return false;
}

Duration Dialability::become_dialable() {
  state_ = Dialable();
  nat_state_ = wire::NAT_VERDICT_ABSENT;
  backoff_ = kJoinBackoff;
  failures_.reset();
  unproven_time_.reset();
  failed_witnesses_.clear();
  return kSelfCheckInterval;
}

Duration Dialability::confirm_nat() {
  record_coverage<"self_check.stateful_nat">();
  state_ = BehindNat();
  lacks_proof_ = false;
  nat_state_ = wire::NAT_VERDICT_STATEFUL;
  return backoff_.take_delay();
}

}  // namespace larkspur::membership
