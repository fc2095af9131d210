#include "node/membership/witness_round.hpp"

#include <algorithm>
#include <ranges>

namespace larkspur::membership {
namespace {

// One failed dial can be a lost packet, or the fault of its witness.
constexpr size_t kMinFailureCount = 2;

// STATEFUL overrides ABSENT.
void merge_nat_state(wire::NatVerdict& state, wire::NatVerdict other) {
  if (wire::NatVerdict_IsValid(other)) state = std::max(state, other);
}

}  // namespace

WitnessRound::WitnessRound(RoundPlan plan, RoundOptions options)
    : plan_(std::move(plan)),
      options_(options),
      result_{.server_count = plan_.servers.size(),
              .uncontacted_count = plan_.uncontacted_witnesses.size()} {}

TimePoint WitnessRound::get_attempt_time() const {
  return choose_next_test() ? attempt_time_ : TimePoint::max();
}

WitnessRound::Attempt WitnessRound::start_attempt(TimePoint now) {
  const Obstacle obstacle = choose_next_test().value_or(Obstacle::kClosedPort);
  const size_t count = count_dials(obstacle);
  const RecordPtr& server = plan_.servers[count % plan_.servers.size()];
  Attempt attempt{dials_.size(), server, server};
  if (obstacle == Obstacle::kNat) attempt.witness = plan_.uncontacted_witnesses[count];
  if (obstacle == Obstacle::kAddressFilter) attempt.witness = plan_.failed_witnesses[count];
  attempt_time_ = now + options_.attempt_interval;
  return dials_.emplace_back(attempt, obstacle).attempt;
}

void WitnessRound::record_nonce(const PublicKey& witness_key, const IpAddress& dialled_address,
                                const wire::DeliverNonceRequest& request, bool is_contacted) {
  Nonce nonce = Nonce::kUncontacted;
  if (options_.has_unknown_contacts && request.has_short_log()) nonce = Nonce::kShortLog;
  if (is_contacted || (options_.has_unknown_contacts && request.has_recent_contact()))
    nonce = Nonce::kContacted;
  for (Dial& dial : dials_) {
    if (dial.attempt.witness->key != witness_key || dial.nonce != Nonce::kMissing) continue;
    dial.nonce = nonce;
    result_.dialled_address = dialled_address;
    merge_nat_state(result_.remembered_nat, request.remembered_verdict());
  }
}

void WitnessRound::finish_attempt(size_t index, const wire::CheckReachabilityResponse& report,
                                  Duration duration) {
  Dial& dial = dials_.at(index);
  dial.status = Status::kEnded;
  attempt_time_ = {};
  merge_nat_state(result_.remembered_nat, report.remembered_verdict());
  const wire::DialOutcome outcome = report.outcome();
  const auto observed_address = IpAddress::from_bytes(report.observed_address());
  if (dial.has_passed()) return;
  if (!observed_address || (!is_refusal(outcome) && !is_timeout(outcome))) {
    ++result_.silent_count;
    return;
  }
  dial.status = is_refusal(outcome) ? Status::kRefused : Status::kStalled;
  if (outcome == wire::DIAL_OUTCOME_DROPPED) dial.status = Status::kDropped;
  if (dial.status != Status::kStalled) options_.attempt_interval = kSeedHedgeDelay;
  if (result_.failure != wire::DIAL_OUTCOME_STALLED) result_.failure = outcome;
  result_.observed_address = *observed_address;
  result_.failed_witnesses.push_back(dial.attempt.witness);
  if (result_.reporters.insert(dial.attempt.server->id).second && is_timeout(outcome) &&
      duration > kWitnessDialTimeout + 3 * kSeedHedgeDelay) {
    ++result_.late_count;
  }
}

std::optional<RoundResult> WitnessRound::find_result() const {
  const RoundOutcome outcome = judge_dials();
  const bool has_passed = outcome == RoundOutcome::kPassed && is_filter_ruled_out();
  // Whether the servers' own dials fail too tells a closed port from a NAT.
  const bool has_failed =
      has_reached_failure_limit() && (outcome == RoundOutcome::kFailed ||
                                      count_dials(Obstacle::kClosedPort, Status::kPending) == 0);
  if (!has_passed && !has_failed &&
      (choose_next_test() || std::ranges::count(dials_, Status::kPending, &Dial::status) > 0)) {
    return std::nullopt;
  }
  RoundResult result = result_;
  result.outcome = outcome;
  result.failed_server_count = count_failures(Obstacle::kClosedPort);
  result.skipped_count = std::ranges::find_if(dials_, &Dial::has_passed) - dials_.begin();
  return result;
}

size_t WitnessRound::count_dials(Obstacle obstacle, std::optional<Status> status) const {
  return std::ranges::count_if(dials_, [&](const Dial& dial) {
    return dial.obstacle == obstacle && dial.status == status.value_or(dial.status);
  });
}

size_t WitnessRound::count_failures(Obstacle obstacle) const {
  return count_dials(obstacle, Status::kDropped) + count_dials(obstacle, Status::kRefused);
}

size_t WitnessRound::count_nat_passes(Nonce nonce) const {
  return std::ranges::count_if(dials_, [&](const Dial& dial) {
    return dial.obstacle == Obstacle::kNat && dial.has_passed() && dial.nonce == nonce;
  });
}

bool WitnessRound::is_port_open() const {
  return std::ranges::any_of(dials_, [&](const Dial& dial) {
    return dial.has_passed() &&
           dial.attempt.witness->endpoint.address.get_subnet() != plan_.neighbor_subnet;
  });
}

// A witness does not know of a lost packet that opened a mapping to it, so dropped dials can
// outweigh its nonce. So can earlier dials that are still pending.
bool WitnessRound::is_nat_ruled_out() const {
  size_t drop_count = count_dials(Obstacle::kNat, Status::kDropped);
  size_t pending_count = 0;
  for (const Dial& dial : dials_) {
    if (dial.obstacle != Obstacle::kNat) continue;
    if (dial.status == Status::kPending && dial.nonce == Nonce::kMissing) ++pending_count;
    if (dial.has_passed()) drop_count += std::exchange(pending_count, 0);
  }
  if (count_nat_passes(Nonce::kUncontacted) > 0)
    return !options_.has_unknown_contacts || drop_count < kMinFailureCount;
  // A witness with a short log needs a second one, unless witnesses are scarce: each dial also
  // costs the witness an uncontacted address.
  const bool is_scarce = result_.uncontacted_count < kMaxWitnessCount ||
                         count_dials(Obstacle::kNat, Status::kEnded) == kMaxWitnessCount;
  const size_t required_count = is_scarce && count_nat_passes(Nonce::kContacted) == 0 ? 1 : 2;
  return count_nat_passes(Nonce::kShortLog) >= required_count && drop_count == 0 &&
         result_.remembered_nat != wire::NAT_VERDICT_STATEFUL;
}

bool WitnessRound::is_filter_ruled_out() const {
  return plan_.failed_witnesses.size() < kMinFailureCount ||
         std::ranges::any_of(
             dials_,
             [&](const Dial& dial) {
               return dial.has_passed() &&
                      std::ranges::count(plan_.failed_witnesses, dial.attempt.witness->id,
                                         &NodeRecord::id) > 0;
             });
}

// A witness without a route to this node's address family also reports a refusal.
bool WitnessRound::suggests_nat() const {
  return (count_dials(Obstacle::kNat, Status::kDropped) > 0 ||
          count_failures(Obstacle::kNat) >= kFailureQuorum) &&
         !is_nat_ruled_out();
}

// After a stalled dial, the remaining witnesses may well get through.
bool WitnessRound::has_reached_failure_limit() const {
  return result_.reporters.size() >= options_.failure_limit &&
         result_.failure != wire::DIAL_OUTCOME_STALLED && (!is_port_open() || suggests_nat());
}

std::optional<WitnessRound::Obstacle> WitnessRound::choose_next_test() const {
  if (has_reached_failure_limit()) return std::nullopt;
  const size_t nat_count = count_dials(Obstacle::kNat);
  const size_t port_count = count_dials(Obstacle::kClosedPort);
  const bool tests_nat = nat_count < result_.uncontacted_count && !is_nat_ruled_out();
  const bool tests_port =
      port_count < std::max(plan_.servers.size(), kMinFailureCount) && !is_port_open();
  // The two alternate, because during a partition the uncontacted nodes are the unreachable ones.
  if (tests_nat && (!tests_port || nat_count <= port_count)) return Obstacle::kNat;
  if (tests_port) return Obstacle::kClosedPort;
  const RoundOutcome outcome = judge_dials();
  if ((outcome == RoundOutcome::kPassed || outcome == RoundOutcome::kUnproven) &&
      !is_filter_ruled_out() &&
      count_dials(Obstacle::kAddressFilter) < plan_.failed_witnesses.size()) {
    return Obstacle::kAddressFilter;
  }
  return std::nullopt;
}

RoundOutcome WitnessRound::judge_dials() const {
  if (!is_port_open()) {
    if (result_.reporters.empty()) return RoundOutcome::kInconclusive;
    if (!suggests_nat() || count_failures(Obstacle::kClosedPort) >= kMinFailureCount ||
        result_.failure == wire::DIAL_OUTCOME_STALLED) {
      return RoundOutcome::kFailed;
    }
  }
  if (suggests_nat()) return RoundOutcome::kUncontactedFailed;
  if (count_dials(Obstacle::kAddressFilter) == plan_.failed_witnesses.size() &&
      count_failures(Obstacle::kAddressFilter) >= kMinFailureCount && !is_filter_ruled_out()) {
    return RoundOutcome::kFailed;
  }
  if (is_nat_ruled_out()) return RoundOutcome::kPassed;
  // One or two witnesses can stay without a result for good, but more than that suggest overload.
  const size_t pass_count =
      count_nat_passes(Nonce::kContacted) + count_nat_passes(Nonce::kShortLog);
  return pass_count > 0 || result_.uncontacted_count < kFailureQuorum ? RoundOutcome::kUnproven
                                                                      : RoundOutcome::kInconclusive;
}

}  // namespace larkspur::membership
