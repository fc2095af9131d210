#include "membership/self_check.hpp"

#include <spdlog/spdlog.h>

namespace larkspur::membership {
namespace {

constexpr std::string_view kProbingReason = "asking other nodes to dial this one";

constexpr Duration kPassInterval = 40s;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxInconclusiveDelay = 10s;
constexpr Duration kMinUnreachableInterval = 5s;
constexpr Duration kMaxUnreachableInterval = 60s;
constexpr Duration kMinExpediteInterval = 5s;
// A caller shortens the delay after an inconclusive check by at most this factor.
constexpr int kMaxCallerSpeedup = 10;

// A reachable node withdraws after this many reports, in this many consecutive rounds.
constexpr size_t kFailureReportCount = 3;
constexpr int kFailedRoundCount = 2;
constexpr int kMaxInconclusiveCount = 4;
// Dropped dials that few or slow witnesses report count only once they have lasted this long.
constexpr Duration kDroppedDeferralTime = 40s;
// The same for accepted connections that get no answer, although all reports arrive promptly.
constexpr Duration kStalledDeferralTime = 3min;

// How long a joining node waits for an uncontacted witness, such as another initial node, before it
// uses a contacted one.
constexpr Duration kWitnessWaitTime = 12s;
// The same if all known nodes share its address, so that a new one would be contacted too.
constexpr Duration kLocalWitnessWaitTime = 2s;
// How long a joining node refuses to dial its last uncontacted witness. If two nodes wait for
// each other, one must yield.
constexpr Duration kReservationTime = 1500ms;
constexpr Duration kWitnessPollInterval = 500ms;
// How long a detected NAT rules out contacted witnesses, for a node whose heartbeats keep
// contacting all others.
constexpr Duration kNatDetectionLifetime = 10min;
// The same while the test for a NAT has been inconclusive, as during a partition.
constexpr Duration kNatSuspicionLifetime = 5min;

}  // namespace

SelfCheck::SelfCheck(LocalView& view, SeedList& contacts, DialBack& dial_back,
                     RouterOptions options)
    : view_(view),
      contacts_(contacts),
      dial_back_(dial_back),
      options_(options),
      reason_(kProbingReason),
      expedited_(view.context.loop),
      scope_(view.context.loop) {}

void SelfCheck::restart_checks() {
  scope_.cancel_all();
  if (!is_revoked_) scope_.spawn(run_checks());
}

void SelfCheck::expedite_check() {
  if (view_.get_time() - check_time_ >= kMinExpediteInterval) expedited_.notify_all();
}

void SelfCheck::set_advertised_endpoint(std::optional<Endpoint> endpoint) {
  if (endpoint == options_.advertised_endpoint) return;
  options_.advertised_endpoint = endpoint;
  has_tested_for_nat_ = false;
  nat_suspicion_time_.reset();
  nat_detection_time_.reset();
  deferral_time_.reset();
  failed_round_count_ = 0;
  restart_checks();
}

void SelfCheck::withdraw_revoked_node() {
  is_revoked_ = true;
  scope_.cancel_all();
  withdraw_node("the ledger has revoked this node's certificate; ask the network's administrator");
}

bool SelfCheck::permit_witness_dial(const IpAddress& caller, const IpAddress& target) {
  contacts_.record_request(caller);
  // A request to an unreachable node suggests that its firewall has opened. It must check before it
  // has contacted every possible witness.
  if (reachability_ == Reachability::kUnreachable) expedite_check();
  const bool needs_last_witness = reachability_ == Reachability::kProbing &&
                                  !contacts_.has_unsolicited_request() &&
                                  (!first_plan_time_ || view_.get_time() < reservation_end_time_);
  if (dial_back_.is_reserved(target) ||
      (needs_last_witness && contacts_.is_last_uncontacted(target))) {
    return false;
  }
  contacts_.record_dial(target);
  return true;
}

Task<> SelfCheck::run_checks() {
  Random& random = view_.context.random;
  Duration retry_delay = kMinRetryDelay;
  for (;;) {
    const CheckResult check_result = co_await run_check();
    check_time_ = view_.get_time();
    inconclusive_count_ = check_result == CheckResult::kInconclusive ? inconclusive_count_ + 1 : 0;
    if (check_result == CheckResult::kPassed) {
      retry_delay = kMinRetryDelay;
      co_await expedited_.wait_for(random.add_jitter(kPassInterval));
    } else if (reachability_ == Reachability::kUnreachable) {
      retry_delay = std::clamp(2 * retry_delay, kMinUnreachableInterval, kMaxUnreachableInterval);
      co_await expedited_.wait_for(random.add_jitter(retry_delay));
    } else {
      const bool awaits_witness = first_plan_time_ > view_.get_time() - kWitnessWaitTime;
      retry_delay = std::min(retry_delay * 3 / 2,
                             awaits_witness ? kWitnessPollInterval : kMaxInconclusiveDelay);
      co_await contacts_.caller_added.wait_for(random.add_jitter(retry_delay));
      // Each check calls another node and ends its wait, so two initial nodes that wait for a
      // witness would otherwise wake each other once per round trip.
      const Duration remainder = check_time_ + retry_delay / kMaxCallerSpeedup - view_.get_time();
      if (remainder > 0s) co_await sleep_for(view_.context.loop, remainder);
    }
  }
}

Task<SelfCheck::CheckResult> SelfCheck::run_check() {
  DialBackPlan plan = co_await prepare_plan();
  const bool has_uncontacted_witnesses = plan.has_uncontacted_witnesses;
  if (plan.attempts.empty() || (!has_uncontacted_witnesses && !may_use_contacted_witnesses(plan))) {
    co_return CheckResult::kInconclusive;
  }
  spdlog::debug("self-check with {} {} witnesses", plan.attempts.size(),
                has_uncontacted_witnesses ? "uncontacted" : "contacted");
  const size_t failure_limit = get_failure_limit(plan);
  DialBackResult result =
      co_await dial_back_.run_round(plan, get_checked_endpoint(), failure_limit);
  // A lookup can contact the witness just before it dials, which opens a NAT mapping. So a pass
  // that contradicts earlier failures is repeated with the plan's other witnesses.
  if (result.dialled_address && has_uncontacted_witnesses &&
      reachability_ == Reachability::kUnreachable) {
    const DialBackResult repeated =
        co_await dial_back_.run_round(plan, get_checked_endpoint(), failure_limit);
    if (repeated.failure_count > 0) result = repeated;
  }
  if (result.dialled_address) {
    apply_pass(*result.dialled_address);
    co_return CheckResult::kPassed;
  }
  // In a small network, a node that has not joined may get no more than a single report.
  if (result.failure_count < (reachability_ == Reachability::kReachable ? failure_limit : 1)) {
    co_return CheckResult::kInconclusive;
  }
  if (defer_failure(result, plan.is_full() && result.failure_count < failure_limit)) {
    // The cause may be a NAT, which a contacted witness would pass.
    if (reachability_ == Reachability::kProbing && has_uncontacted_witnesses &&
        !result.has_stalled_dial) {
      nat_suspicion_time_ = view_.get_time();
    }
    co_return CheckResult::kInconclusive;
  }
  if (has_uncontacted_witnesses && nat_detection_time_) nat_detection_time_ = view_.get_time();
  apply_failure(result);
  if (has_uncontacted_witnesses && result.failure == wire::DIAL_OUTCOME_DROPPED &&
      reachability_ == Reachability::kUnreachable && !has_tested_for_nat_) {
    co_return co_await detect_stateful_nat(std::move(plan));
  }
  co_return CheckResult::kFailed;
}

Task<SelfCheck::CheckResult> SelfCheck::detect_stateful_nat(DialBackPlan plan) {
  nat_suspicion_time_ = view_.get_time();
  DialBackPlan direct_plan;
  for (const DialBackAttempt& attempt : plan.attempts) {
    direct_plan.attempts.push_back({attempt.relay, nullptr});
  }
  const DialBackResult direct =
      co_await dial_back_.run_round(std::move(direct_plan), get_checked_endpoint(), 1);
  has_tested_for_nat_ = direct.dialled_address || direct.failure_count > 0;
  if (!direct.dialled_address) co_return CheckResult::kFailed;
  // The firewall may simply have opened in the meantime.
  const DialBackResult repeated =
      co_await dial_back_.run_round(std::move(plan), get_checked_endpoint(), 1);
  if (repeated.dialled_address) {
    apply_pass(*repeated.dialled_address);
    co_return CheckResult::kPassed;
  }
  has_tested_for_nat_ = repeated.failure_count > 0;
  if (has_tested_for_nat_) {
    nat_detection_time_ = view_.get_time();
    apply_failure(repeated);
  }
  co_return CheckResult::kFailed;
}

Task<DialBackPlan> SelfCheck::prepare_plan() {
  DialBackPlan plan = plan_dial_back(view_, contacts_);
  const bool has_enough_witnesses =
      plan.has_uncontacted_witnesses && plan.attempts.size() >= kFailureReportCount;
  if (!has_enough_witnesses || !first_plan_time_) {
    const auto fetched = co_await contacts_.fetch_contacts();
    plan = plan_dial_back(view_, contacts_);
    if (reachability_ == Reachability::kProbing) {
      reason_ = fetched ? std::string(kProbingReason)
                        : fmt::format(
                              "no other node has answered yet ({}); check the outbound connection "
                              "and the bootstrap "
                              "endpoints in the network file",
                              fetched.error().message);
    }
  }
  // One or two uncontacted witnesses can stay inconclusive, and cannot make a node withdraw.
  const int count_limit = reachability_ == Reachability::kReachable ? 1 : kMaxInconclusiveCount;
  if (plan.attempts.size() < kFailureReportCount && inconclusive_count_ >= count_limit) {
    inconclusive_count_ = 0;
    plan = plan_direct_dial_back(view_, contacts_);
  }
  if (!first_plan_time_ && !plan.attempts.empty()) {
    first_plan_time_ = view_.get_time();
    reservation_end_time_ = view_.get_time() + view_.context.random.add_jitter(kReservationTime);
  }
  co_return plan;
}

bool SelfCheck::may_use_contacted_witnesses(const DialBackPlan& plan) const {
  const TimePoint now = view_.get_time();
  if (reachability_ == Reachability::kReachable) return true;
  // A node without peers contacts few others, so an uncontacted witness will appear again.
  if (nat_detection_time_ &&
      (view_.table.get_peer_count() == 0 || now - *nat_detection_time_ < kNatDetectionLifetime)) {
    return false;
  }
  if (!has_tested_for_nat_ && nat_suspicion_time_ > now - kNatSuspicionLifetime) return false;
  const bool is_local =
      plan.attempts.front().relay->endpoint.address == view_.get_own_record()->endpoint.address;
  return contacts_.has_unsolicited_request() ||
         now - *first_plan_time_ >= (is_local ? kLocalWitnessWaitTime : kWitnessWaitTime);
}

size_t SelfCheck::get_failure_limit(const DialBackPlan& plan) const {
  if (reachability_ == Reachability::kUnreachable) return 1;
  // In a network of three nodes only two can report. One alone never suffices.
  const size_t known_count = std::max(view_.table.get_peer_count(), plan.attempts.size());
  return std::clamp<size_t>(known_count, 2, kFailureReportCount);
}

bool SelfCheck::defer_failure(const DialBackResult& result, bool has_few_reports) {
  if (reachability_ == Reachability::kUnreachable) return false;
  const TimePoint now = view_.get_time();
  // Two rounds of prompt handshakes without an answer show a process that does not serve.
  const bool may_be_overload =
      result.has_stalled_dial ||
      (result.failure == wire::DIAL_OUTCOME_UNANSWERED &&
       (result.has_late_report || reachability_ == Reachability::kProbing));
  if (!deferral_time_ || (may_be_overload && result.has_late_report)) deferral_time_ = now;
  if (may_be_overload) return now - *deferral_time_ < kStalledDeferralTime;
  return result.failure == wire::DIAL_OUTCOME_DROPPED &&
         (result.has_late_report || has_few_reports) &&
         now - *deferral_time_ < kDroppedDeferralTime;
}

void SelfCheck::apply_pass(const IpAddress& address) {
  deferral_time_.reset();
  has_tested_for_nat_ = false;
  nat_detection_time_.reset();
  failed_round_count_ = 0;
  const Endpoint endpoint{address, get_checked_endpoint().port};
  const bool is_changed =
      reachability_ != Reachability::kReachable || endpoint != view_.get_own_record()->endpoint;
  if (!is_changed) return;
  spdlog::info("other nodes can dial this node at {}", endpoint.to_text());
  view_.own.set_endpoint(endpoint);
  if (reachability_ == Reachability::kReachable) return;
  reachability_ = Reachability::kReachable;
  reason_.clear();
  view_.own.set_positions(NodeState::kSyncing, {});
}

void SelfCheck::apply_failure(const DialBackResult& result) {
  if (reachability_ == Reachability::kReachable && ++failed_round_count_ < kFailedRoundCount) {
    return;
  }
  withdraw_node(describe_failure(result));
}

void SelfCheck::withdraw_node(std::string reason) {
  reason_ = std::move(reason);
  if (reachability_ == Reachability::kUnreachable) return;
  spdlog::warn("this node is unreachable: {}", reason_);
  reachability_ = Reachability::kUnreachable;
  view_.own.set_positions(NodeState::kUnreachable, {});
}

Endpoint SelfCheck::get_checked_endpoint() const {
  return options_.advertised_endpoint.value_or(Endpoint{{}, options_.listen_endpoint.port});
}

std::string SelfCheck::describe_failure(const DialBackResult& result) const {
  const Endpoint checked = get_checked_endpoint();
  const std::string dialled = Endpoint{result.observed_address, checked.port}.to_text();
  const uint16_t listen_port = options_.listen_endpoint.port;
  const std::string port_fix = fmt::format(
      "allow inbound TCP port {} in the firewall, and on a NAT router forward port {} to it or "
      "enable UPnP or NAT-PMP",
      listen_port, checked.port);
  switch (result.failure) {
    case wire::DIAL_OUTCOME_WRONG_ADDRESS:
      return fmt::format(
          "wrong advertised address: this node advertises {}, but its connections come from {}; "
          "correct or remove --advertise",
          checked.to_text(), result.observed_address.to_text());
    case wire::DIAL_OUTCOME_WRONG_PEER:
      return fmt::format(
          "another program or node answers at {}; correct --advertise, or forward that port to "
          "port {} of this machine",
          dialled, listen_port);
    case wire::DIAL_OUTCOME_STALLED:
    case wire::DIAL_OUTCOME_UNANSWERED:
      return fmt::format(
          "inbound connections to {} are accepted but get no answer: this machine is overloaded, "
          "another program holds the port, or a firewall blocks TLS; {}",
          dialled, port_fix);
    case wire::DIAL_OUTCOME_REJECTED:
      return fmt::format(
          "inbound connections to {} are rejected by a firewall, or nothing listens there; {}",
          dialled, port_fix);
    default:
      if (nat_detection_time_) {
        return fmt::format(
            "a NAT router or stateful firewall admits connections to {} only from addresses that "
            "this node has contacted; {}",
            dialled, port_fix);
      }
      return fmt::format(
          "inbound connections to {} are dropped by a firewall or a NAT router, although outbound "
          "connections work; {}",
          dialled, port_fix);
  }
}

}  // namespace larkspur::membership
