#include "membership/self_check.hpp"

#include <spdlog/spdlog.h>

#include "core/coverage_probe.hpp"

namespace larkspur::membership {
namespace {

constexpr std::string_view kProbingReason = "asking other nodes to dial this one";
// A dialable node counts a round as failed after reports from this many servers.
constexpr size_t kFailureReportCount = 3;
constexpr int kMaxInconclusiveCount = 4;
constexpr size_t kMaxFailedWitnessCount = 4;
// This many rounds ask 24 witnesses, of which some are strangers or siblings of an earlier process.
constexpr int kMaxUnprovenRoundCount = 4;
// A caller shortens the delay after an inconclusive check by at most this factor.
constexpr int kMaxCallerSpeedup = 10;

bool has_accepted_dial(const RoundResult& result) {
  return result.has_stalled_dial || result.failure == wire::DIAL_OUTCOME_UNANSWERED;
}

std::string describe_failure(const RoundResult& result, bool is_stateful, const Endpoint& checked,
                             uint16_t listen_port) {
  const std::string dialled = result.observed_address.is_unspecified()
                                  ? fmt::format("port {}", checked.port)
                                  : Endpoint{result.observed_address, checked.port}.to_text();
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
      if (is_stateful) {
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

}  // namespace

SelfCheck::SelfCheck(LocalView& view, SeedList& seeds, WitnessRounds& rounds, RouterOptions options)
    : view_(view),
      seeds_(seeds),
      rounds_(rounds),
      options_(options),
      state_(view.get_time(), wire::NAT_VERDICT_UNKNOWN),
      reason_(kProbingReason),
      expedited_(view.context.loop),
      scope_(view.context.loop) {}

void SelfCheck::start_checks(wire::NatVerdict stored_verdict) {
  state_ = Dialability(view_.get_time(), stored_verdict);
  has_earlier_process_ = stored_verdict != wire::NAT_VERDICT_UNKNOWN;
  is_running_ = true;
  restart_checks();
}

void SelfCheck::restart_checks() {
  scope_.cancel_all();
  if (is_running_) scope_.spawn(run_checks());
}

void SelfCheck::stop_checks() {
  is_running_ = false;
  scope_.cancel_all();
}

void SelfCheck::expedite_check() {
  const Duration min_interval =
      view_.health.is_overloaded() ? kSelfCheckInterval : kWitnessDialTimeout;
  if (view_.get_time() - check_time_ >= min_interval) expedited_.notify_all();
}

void SelfCheck::set_advertised_endpoint(std::optional<Endpoint> endpoint) {
  if (endpoint == options_.advertised_endpoint) return;
  options_.advertised_endpoint = endpoint;
  state_.forget_nat();
  restart_checks();
}

void SelfCheck::add_failed_witnesses(const std::vector<RecordPtr>& witnesses) {
  for (const RecordPtr& witness : witnesses) {
    if (witness->is_relayed()) continue;
    std::erase_if(failed_witnesses_,
                  [&](const RecordPtr& other) { return other->id == witness->id; });
    failed_witnesses_.insert(failed_witnesses_.begin(), witness);
  }
  failed_witnesses_.resize(std::min(failed_witnesses_.size(), kMaxFailedWitnessCount));
}

std::optional<Endpoint> SelfCheck::get_endpoint() const {
  return state_.is_dialable() ? confirmed_endpoint_ : std::nullopt;
}

bool SelfCheck::permit_witness_dial(const IpAddress& caller, const IpAddress& target) {
  seeds_.record_request(caller);
  // A request to an undialable node suggests that its firewall has opened. It must check before it
  // has contacted every possible witness.
  if (state_.is_undialable()) expedite_check();
  const bool needs_last_witness = state_.is_probing() && !seeds_.has_unsolicited_request() &&
                                  (!first_plan_time_ || view_.get_time() < reservation_end_time_);
  return !rounds_.is_reserved(target) &&
         !(needs_last_witness && seeds_.is_last_uncontacted(target));
}

bool SelfCheck::may_have_contacted(const IpAddress& address) const {
  return (has_earlier_process_ && state_.has_short_log(view_.get_time())) ||
         view_.context.transport.get_last_contact_time(address);
}

Task<> SelfCheck::run_checks() {
  while (true) {
    const TimePoint start_time = view_.get_time();
    const int old_unproven_count = unproven_round_count_;
    const bool used_recent_contacts = needs_recent_contacts_;
    const RoundReport report = co_await run_round();
    check_time_ = view_.get_time();
    const bool is_inconclusive = report.outcome == wire::DIAL_OUTCOME_INCONCLUSIVE;
    inconclusive_count_ = is_inconclusive ? inconclusive_count_ + 1 : 0;
    Duration delay = state_.apply_round(report, check_time_);
    spdlog::debug("self-check with {} witnesses: {}, {}",
                  report.has_uncontacted_witnesses ? "uncontacted" : "contacted",
                  wire::DialOutcome_Name(report.outcome),
                  wire::NatVerdict_Name(state_.get_nat_verdict()));
    const bool needs_more_passes = unproven_round_count_ > old_unproven_count &&
                                   unproven_round_count_ < kMaxUnprovenRoundCount;
    if (needs_more_passes ||
        (state_.is_probing() && first_plan_time_ > check_time_ - kWitnessWaitTime)) {
      delay = std::min(delay, kRedialDelay);
    }
    if (is_inconclusive && state_.is_dialable() && view_.health.is_overloaded()) {
      // Without a reported failure, overload permits only one additional round.
      if (!needs_recent_contacts_ || (used_recent_contacts && !has_failure_report_))
        delay = kSelfCheckInterval;
    } else if (is_inconclusive && state_.is_undialable() && !view_.health.is_overloaded()) {
      // A round among dead contacts can take a minute, which counts toward the delay.
      delay = std::max<Duration>(delay - (check_time_ - start_time), 0s);
    }
    delay = view_.context.random.add_jitter(delay);
    view_.nat_verdict = state_.get_nat_verdict();
    update_reason();
    on_round();
    if (!state_.is_probing()) {
      co_await expedited_.wait_for(delay);
      continue;
    }
    // Each check calls another node and ends its wait, so two initial nodes that wait for a witness
    // would otherwise wake each other once per round trip.
    co_await seeds_.caller_added.wait_for(delay);
    const Duration remainder = check_time_ + delay / kMaxCallerSpeedup - view_.get_time();
    if (remainder > 0s) co_await sleep_for(view_.context.loop, remainder);
  }
}

Task<RoundReport> SelfCheck::run_round() {
  // A dialable node calls many addresses, and only a call that is still dialling affects its
  // rounds.
  seeds_.expire_dials(state_.is_dialable() ? kProbeTimeout : kMaxNatTimeout);
  RoundPlan plan = co_await prepare_plan();
  RoundReport report{.has_uncontacted_witnesses = plan.has_uncontacted_witnesses &&
                                                  state_.trusts_contact_log(view_.get_time()),
                     .has_unsolicited_request = seeds_.has_unsolicited_request()};
  if (plan.attempts.empty() ||
      (!report.has_uncontacted_witnesses &&
       (state_.choose_witnesses() == WitnessChoice::kUncontacted || awaits_witness(plan)))) {
    co_return report;
  }
  size_t failure_limit = get_failure_limit(plan);
  const Endpoint endpoint = get_checked_endpoint();
  RoundResult result = co_await run_plan(plan, failure_limit);
  update_retry_state(result, failure_limit);
  // A stateful NAT admits a recent contact, so its pass is inconclusive.
  if (result.dialled_address && plan.has_recent_contacts) co_return report;
  if (result.dialled_address && plan.needs_neighbor_round())
    co_await run_neighbor_round(plan, failure_limit, result, report);
  has_earlier_process_ |=
      !confirmed_endpoint_ && result.remembered_verdict != wire::NAT_VERDICT_UNKNOWN;
  if (!plan.has_uncontacted_witnesses || !result.is_proven) {
    report.remembered_verdict = result.remembered_verdict;
  }
  if (result.dialled_address) {
    co_return co_await judge_pass(result, endpoint.port, report);
  }
  if (result.failure_count >= (state_.is_dialable() ? failure_limit : 1)) {
    // In a small network, a node that has not joined may get no more than a single report.
    last_failure_ = result;
    unproven_round_count_ = 0;
    report.outcome = result.failure;
    report.has_stalled_dial = result.has_stalled_dial;
    report.has_late_report = result.late_count > 0 && result.failure_count - result.late_count < 2;
    report.has_few_reports = plan.is_full() && result.failure_count < failure_limit;
    if (!is_dialable_after(report)) add_failed_witnesses(result.failed_witnesses);
  }
  co_return report;
}

void SelfCheck::update_retry_state(const RoundResult& result, size_t failure_limit) {
  if (result.dialled_address || !state_.is_dialable()) {
    needs_recent_contacts_ = has_failure_report_ = false;
  } else {
    needs_recent_contacts_ |= result.failure_count < failure_limit || view_.health.is_overloaded();
    has_failure_report_ |= result.failure_count > 0 && !has_accepted_dial(result);
  }
}

// A neighbor's pass says nothing about a perimeter firewall, but its dropped dial refutes a pass.
Task<> SelfCheck::run_neighbor_round(RoundPlan& plan, size_t& failure_limit, RoundResult& result,
                                     RoundReport& report) {
  if (state_.choose_witnesses() == WitnessChoice::kContacted) co_return;
  RoundPlan neighbor_plan = plan_round(view_, seeds_, prefers_v4(), true);
  if (!neighbor_plan.has_uncontacted_witnesses) co_return;
  failure_limit = get_failure_limit(neighbor_plan);
  RoundResult neighbor_result = co_await run_plan(neighbor_plan, failure_limit);
  if (!neighbor_result.dialled_address && neighbor_result.failure == wire::DIAL_OUTCOME_DROPPED &&
      neighbor_result.failure_count >= (state_.is_dialable() ? failure_limit : 1)) {
    plan = std::move(neighbor_plan);
    result = std::move(neighbor_result);
    report.has_uncontacted_witnesses = state_.trusts_contact_log(view_.get_time());
  } else if (state_.get_nat_verdict() != wire::NAT_VERDICT_ABSENT) {
    result.is_proven &= neighbor_result.is_proven;
  }
}

Task<RoundResult> SelfCheck::run_plan(RoundPlan plan, size_t failure_limit) {
  plan.has_unknown_contacts = plan.has_uncontacted_witnesses &&
                              state_.get_nat_verdict() != wire::NAT_VERDICT_ABSENT &&
                              state_.has_short_log(view_.get_time());
  return rounds_.run_round(std::move(plan), get_checked_endpoint(), failure_limit);
}

Task<RoundReport> SelfCheck::judge_pass(const RoundResult& result, uint16_t port,
                                        RoundReport report) {
  if (!result.is_proven && !accept_unproven_pass(result)) co_return report;
  if (!co_await confirm_address(result)) co_return report;
  const Endpoint dialled_endpoint{*result.dialled_address, port};
  report.outcome = wire::DIAL_OUTCOME_ANSWERED;
  if (is_dialable_after(report)) {
    if (const auto failure = co_await recheck_failed_witnesses(dialled_endpoint)) {
      last_failure_ = *failure;
      co_return RoundReport{.outcome = failure->failure};
    }
  }
  if (result.has_skipped_attempt) on_partial_pass();
  confirmed_endpoint_ = dialled_endpoint;
  view_.self_check_pass_time = view_.get_time();
  co_return report;
}

bool SelfCheck::is_dialable_after(const RoundReport& report) const {
  Dialability next_state = state_;
  next_state.apply_round(report, view_.get_time());
  return next_state.is_dialable();
}

// A firewall can admit some addresses, such as those of one provider or country.
Task<std::optional<RoundResult>> SelfCheck::recheck_failed_witnesses(Endpoint endpoint) {
  std::erase_if(failed_witnesses_, [&](const RecordPtr& witness) {
    return view_.revocations.is_revoked(witness->id);
  });
  if (failed_witnesses_.size() > 1) {
    RoundResult result = co_await rounds_.run_round(plan_round_with(failed_witnesses_), endpoint,
                                                    failed_witnesses_.size());
    if (!result.dialled_address && result.failure_count > 1 && !has_accepted_dial(result)) {
      co_return result;
    }
  }
  failed_witnesses_.clear();
  co_return std::nullopt;
}

bool SelfCheck::prefers_v4() const {
  const IpAddress address = options_.advertised_endpoint.value_or(options_.listen_endpoint).address;
  return address.is_v4() || address.is_unspecified();
}

Task<RoundPlan> SelfCheck::prepare_plan() {
  const bool uses_v4 = prefers_v4();
  if (needs_recent_contacts_ && state_.is_dialable()) {
    RoundPlan plan = plan_recent_contact_round(view_, seeds_, uses_v4);
    if (plan.is_full()) co_return plan;
  }
  if (state_.choose_witnesses() == WitnessChoice::kContacted && inconclusive_count_ == 0) {
    co_return plan_contacted_round(view_, seeds_, uses_v4);
  }
  RoundPlan plan = plan_round(view_, seeds_, uses_v4);
  const bool has_enough_witnesses =
      plan.has_uncontacted_witnesses && plan.attempts.size() >= kFailureReportCount;
  if (!has_enough_witnesses || !first_plan_time_) {
    // An outage must not make a node without a verdict call its last witnesses.
    const bool spares_witnesses =
        has_fetched_contacts_ && state_.get_nat_verdict() == wire::NAT_VERDICT_UNKNOWN &&
        state_.has_short_log(view_.get_time()) && !state_.may_use_relays(view_.get_time());
    const auto fetched = co_await seeds_.fetch_contacts(spares_witnesses);
    has_fetched_contacts_ |= fetched.has_value();
    plan = plan_round(view_, seeds_, uses_v4);
    if (state_.is_probing()) {
      reason_ = fetched ? std::string(kProbingReason)
                        : fmt::format(
                              "no other node has answered yet ({}); check the outbound "
                              "connection and the bootstrap endpoints in the network file",
                              fetched.error().message);
    }
    if (!fetched && spares_witnesses) {
      inconclusive_count_ = 0;
      co_return RoundPlan();
    }
  }
  // One or two uncontacted witnesses can stay inconclusive, and cannot make a node withdraw.
  const int count_limit = state_.is_probing() ? kMaxInconclusiveCount : 1;
  const WitnessChoice choice = state_.choose_witnesses();
  if (choice == WitnessChoice::kContacted ||
      (choice == WitnessChoice::kPreferUncontacted && plan.attempts.size() < kFailureReportCount &&
       inconclusive_count_ >= count_limit)) {
    inconclusive_count_ = 0;
    plan = plan_contacted_round(view_, seeds_, uses_v4);
  }
  if (!first_plan_time_ && !plan.attempts.empty()) {
    first_plan_time_ = view_.get_time();
    reservation_end_time_ =
        view_.get_time() + view_.context.random.add_jitter(kWitnessReservationTime);
  }
  co_return plan;
}

bool SelfCheck::awaits_witness(const RoundPlan& plan) const {
  if (!state_.is_probing() || has_earlier_process_ || unproven_round_count_ > 0 ||
      seeds_.has_unsolicited_request()) {
    return false;
  }
  // If all known nodes share this node's address, a new one would be contacted too.
  constexpr int kLocalSpeedup = 6;
  const bool is_local =
      plan.attempts.front().server->endpoint.address == view_.get_own_record()->endpoint.address;
  return view_.get_time() - *first_plan_time_ < kWitnessWaitTime / (is_local ? kLocalSpeedup : 1);
}

bool SelfCheck::accept_unproven_pass(const RoundResult& result) {
  record_coverage<"self_check.unproven_pass">();
  ++unproven_round_count_;
  if (state_.get_nat_verdict() == wire::NAT_VERDICT_STATEFUL) return false;
  return result.remembered_verdict == wire::NAT_VERDICT_ABSENT ||
         (unproven_round_count_ >= kMaxUnprovenRoundCount &&
          state_.choose_witnesses() != WitnessChoice::kUncontacted);
}

size_t SelfCheck::get_failure_limit(const RoundPlan& plan) const {
  if (state_.is_undialable()) return 1;
  // A relayed peer is never a dial-back server.
  const size_t server_count =
      std::ranges::count(view_.table.get_index().get_records(), false, &NodeRecord::is_relayed);
  // A last peer, as in a partition, suffices once nobody has reached this node for a long time.
  if (state_.is_dialable() && server_count <= 1 &&
      view_.get_time() - view_.self_check_pass_time > kMaxFailureDetectionTime) {
    return 1;
  }
  // In a network of three nodes only two can report.
  const size_t known_count = std::max(server_count, plan.attempts.size());
  return std::clamp<size_t>(known_count, 2, kFailureReportCount);
}

// A server or witness can deliver the nonce through a proxy, and so name any address of its own.
Task<bool> SelfCheck::confirm_address(const RoundResult& result) {
  const IpAddress address = *result.dialled_address;
  if ((confirmed_endpoint_ && confirmed_endpoint_->address == address) ||
      address == get_checked_endpoint().address || address == options_.listen_endpoint.address) {
    co_return true;
  }
  if (co_await seeds_.confirm_own_address(address)) co_return true;
  record_coverage<"self_check.unconfirmed_address">();
  spdlog::debug("no second node sees this one at {}", address.to_text());
  co_return false;
}

Endpoint SelfCheck::get_checked_endpoint() const {
  return options_.advertised_endpoint.value_or(Endpoint{{}, options_.listen_endpoint.port});
}

void SelfCheck::update_reason() {
  if (state_.is_dialable()) reason_.clear();
  if (!state_.is_undialable()) return;
  reason_ = describe_failure(last_failure_, state_.get_nat_verdict() == wire::NAT_VERDICT_STATEFUL,
                             get_checked_endpoint(), options_.listen_endpoint.port);
}

}  // namespace larkspur::membership
