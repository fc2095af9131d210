#include "node/membership/self_check.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::membership {
namespace {

// A caller shortens the delay after an inconclusive check by at most this factor.
constexpr int kMaxCallerSpeedup = 10;

Task<Result<RoundResult>> wrap_in_result(Task<RoundResult> round) { co_return co_await round; }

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

SelfCheck::SelfCheck(LocalView& view, SeedList& seeds, RpcServer& server, RouterOptions options)
    : view_(view),
      seeds_(seeds),
      options_(options),
      state_(view.get_time(), wire::NAT_VERDICT_UNKNOWN),
      witnessed_addresses_(view.context.loop, kMaxNatTimeout, dht::kMaxPeerCount),
      declined_addresses_(view.context.loop, kMaxGracePeriod, dht::kMaxPeerCount),
      expedited_(view.context.loop),
      finished_(view.context.loop) {
  server.add_method(this, &SelfCheck::receive_nonce);
}

void SelfCheck::start_checks(wire::NatVerdict stored_nat, bool lacks_proof) {
  state_ = Dialability(view_.get_time(), stored_nat, lacks_proof);
  scope_.emplace(view_.context.loop).spawn(run_checks());
}

void SelfCheck::restart_checks() {
  if (!scope_) return;
  scope_->cancel_all();
  scope_->spawn(run_checks());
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

std::optional<Endpoint> SelfCheck::get_endpoint() const {
  return state_.is_dialable() ? confirmed_endpoint_ : std::nullopt;
}

std::string SelfCheck::get_reason() const {
  if (state_.is_dialable()) return {};
  if (state_.is_undialable()) {
    return describe_failure(last_failure_, state_.get_nat_state() == wire::NAT_VERDICT_STATEFUL,
                            get_checked_endpoint(), options_.listen_endpoint.port);
  }
  if (last_fetch_) return "asking other nodes to dial this one";
  return fmt::format(
      "no other node has answered yet ({}); check the outbound connection and the bootstrap "
      "endpoints in the network file",
      last_fetch_.error().message);
}

bool SelfCheck::permit_witness_dial(const IpAddress& caller, const IpAddress& target) {
  seeds_.record_request(caller);
  if (reserve_witness(target)) return false;
  witnessed_addresses_.insert_key(boost::hash_value(target.bytes));
  // A request to an undialable node suggests that its firewall has opened. It must check before it
  // has contacted every possible witness.
  if (state_.is_undialable()) expedite_check();
  if (round_ != nullptr && round_->reserved_addresses.contains(target)) return false;
  if (!state_.is_probing() || seeds_.has_unsolicited_request() || seeds_.get_contact_time(target))
    return true;
  // Where the nodes are few, all would wait for each other if each kept its witnesses.
  if (seeds_.list_usable_records().size() > 2 * kMaxWitnessCount)
    return seeds_.count_other_uncontacted(target) >= kFailureQuorum;
  return view_.get_time() >= reservation_end_time_.value_or(TimePoint::max()) ||
         seeds_.count_other_uncontacted(target) > 0;
}

// The other node needs a result too, and may have no other witness, so its next request is served.
bool SelfCheck::reserve_witness(const IpAddress& address) {
  if (!view_.lacks_proof || seeds_.get_contact_time(address)) return false;
  const uint64_t hash = boost::hash_value(address.bytes);
  if (declined_addresses_.contains(hash)) return false;
  declined_addresses_.insert_key(hash);
  return true;
}

bool SelfCheck::may_have_contacted(const IpAddress& address) const {
  return state_.has_inherited_contacts(view_.get_time()) ||
         view_.context.transport.get_last_contact_time(address);
}

bool SelfCheck::is_newcomer(const NodeRecord& node) const {
  return view_.known_depth && !node.is_relayed() && view_.table.is_sibling(node) &&
         !view_.find_peer(node.id) && !view_.evicted_peers.contains(node.id);
}

Task<> SelfCheck::use_newcomer_as_witness(RecordPtr candidate) {
  if (!state_.is_dialable() || last_outcome_ == RoundOutcome::kPassed || !is_newcomer(*candidate) ||
      seeds_.get_contact_time(candidate->endpoint.address) || view_.health.is_near_overload()) {
    co_return;
  }
  seeds_.add_contact(std::move(candidate));
  expedited_.notify_all();
  co_await finished_.wait_for(kProbeTimeout);
}

void SelfCheck::record_caller(const NodeRecord& caller) {
  // A ping that has taken a detour shows no open port.
  if (is_newcomer(caller) && view_.context.transport.is_connected(caller.key) &&
      !witnessed_addresses_.contains(boost::hash_value(caller.endpoint.address.bytes)))
    state_.clear_blocked_newcomers();
}

Task<> SelfCheck::run_checks() {
  while (true) {
    const TimePoint start_time = view_.get_time();
    RoundResult result = co_await run_check();
    check_time_ = view_.get_time();
    result.duration = check_time_ - start_time;
    const Duration delay = state_.apply_round(result, get_evidence());
    spdlog::debug("self-check with {} uncontacted witnesses: outcome {}, {}",
                  result.uncontacted_count, std::to_underlying(result.outcome),
                  wire::NatVerdict_Name(state_.get_nat_state()));
    if (!result.reporters.empty()) last_failure_ = result;
    last_outcome_ = result.outcome;
    if (result.outcome == RoundOutcome::kUncontactedFailed && result.dialled_address &&
        result.reporters.size() < kFailureQuorum) {
      for (const RecordPtr& witness : result.failed_witnesses) {
        if (is_newcomer(*witness)) state_.add_blocked_newcomer(witness->id);
      }
    }
    if (state_.is_dialable() && result.dialled_address && result.outcome != RoundOutcome::kFailed) {
      view_.self_check_pass_time = check_time_;
      if (result.skipped_count > 0) on_partial_pass();
    }
    view_.nat_state = state_.get_nat_state();
    view_.lacks_proof = state_.is_dialable() && state_.lacks_proof();
    on_round();
    finished_.notify_all();
    // Handshakes are much of the routine work of a node that lacks CPU time.
    const int factor = view_.health.is_lagging() && result.outcome == RoundOutcome::kPassed ? 2 : 1;
    co_await wait_for_next_check(view_.context.random.add_jitter(factor * delay));
  }
}

Task<> SelfCheck::wait_for_next_check(Duration delay) {
  if (!state_.is_probing()) {
    co_await expedited_.wait_for(delay);
    co_return;
  }
  // Two nodes that are each other's witness must not check at the same time again.
  delay = from_seconds(to_seconds(delay) * (0.5 + view_.context.random.generate_fraction()));
  // Each check calls another node and ends its wait, so two initial nodes that wait for a witness
  // would otherwise wake each other once per round trip.
  co_await seeds_.caller_added.wait_for(delay);
  const Duration remainder = check_time_ + delay / kMaxCallerSpeedup - view_.get_time();
  if (remainder > 0s) co_await sleep_for(view_.context.loop, remainder);
}

Task<RoundResult> SelfCheck::run_check() {
  // A dialable node calls many addresses, and only a call that is still dialling affects its
  // rounds.
  seeds_.expire_dials(
      state_.is_dialable() ? kProbeTimeout : kMaxNatTimeout,
      state_.is_dialable() && !state_.lacks_proof() ? kMinWitnessSilence : kMaxNatTimeout);
  RoundPlan plan = co_await prepare_plan();
  const auto options = state_.choose_options(plan, get_evidence());
  if (!options) co_return RoundResult();
  RoundResult result = co_await run_round(plan, *options);
  // The confirmation contacts two nodes, which an undecided node may still need as witnesses.
  Dialability next_state = state_;
  next_state.apply_round(result, get_evidence());
  if (result.outcome == RoundOutcome::kUncontactedFailed &&
      state_.get_nat_state() != wire::NAT_VERDICT_STATEFUL &&
      next_state.get_nat_state() == wire::NAT_VERDICT_STATEFUL &&
      result.remembered_nat != wire::NAT_VERDICT_STATEFUL &&
      co_await is_caused_by_filter(std::move(plan.servers), result)) {
    record_coverage<"self_check.address_filter">();
    // The fault can be that of a few witnesses, so for a member the admission probe decides.
    const bool is_undecided = state_.is_dialable() && state_.get_failed_witnesses().empty();
    result.outcome = is_undecided ? RoundOutcome::kUnproven : RoundOutcome::kFailed;
    co_return result;
  }
  if (!result.dialled_address || !next_state.is_dialable()) co_return result;
  if (co_await confirm_address(*result.dialled_address)) {
    confirmed_endpoint_ = Endpoint{*result.dialled_address, get_checked_endpoint().port};
  } else if (result.outcome == RoundOutcome::kPassed || result.outcome == RoundOutcome::kUnproven) {
    co_return RoundResult();
  }
  co_return result;
}

// A filter that has just ended admits the contacted witnesses too, so a failed witness that stays
// uncontacted must then fail again. That delays a join, and is needless where other sections have
// witnesses that can refute the verdict later.
Task<bool> SelfCheck::is_caused_by_filter(std::vector<RecordPtr> servers, RoundResult result) {
  // A NAT admits the servers, which this node has just called. One drop can be a lost packet.
  const size_t earlier_count = state_.is_undialable() ? last_failure_.failed_server_count : 0;
  if (earlier_count + result.failed_server_count > 1) co_return true;
  std::vector<RecordPtr> witnesses = std::move(result.failed_witnesses);
  RecordPtr control_witness;
  if (state_.is_undialable() && !witnesses.empty() &&
      view_.context.get_parameters().section_depth == 0) {
    for (const RecordPtr& witness : state_.get_failed_witnesses()) {
      if (witness->id != witnesses.front()->id && !seeds_.has_dialled(witness->endpoint.address))
        control_witness = witness;
    }
  }
  if (control_witness)
    std::erase_if(witnesses,
                  [&](const RecordPtr& other) { return other->id == control_witness->id; });
  if (co_await is_filtered_after_contact(servers, std::move(witnesses))) co_return true;
  if (!control_witness) co_return false;
  RoundPlan plan{.servers = std::move(servers), .uncontacted_witnesses = {control_witness}};
  // A nonce comes within a few round trips, long before a dropped dial is reported.
  const auto control_result = co_await run_with_timeout(
      view_.context.loop, kMaxQueueingDelay + 2 * view_.health.get_path_delay(),
      wrap_in_result(run_round(std::move(plan), {})));
  co_return control_result && control_result->outcome == RoundOutcome::kPassed;
}

Task<bool> SelfCheck::is_filtered_after_contact(std::vector<RecordPtr> servers,
                                                std::vector<RecordPtr> witnesses) {
  if (witnesses.empty()) co_return false;
  // One failed dial can be a lost packet.
  if (witnesses.size() == 1) witnesses.resize(2, RecordPtr(witnesses.front()));
  witnesses.resize(std::min(witnesses.size(), kFailureQuorum));
  // The first packet opens the NAT, so no answer is needed.
  wire::ListContactsRequest request;
  request.set_sender_record(view_.get_own_record()->encoded);
  std::vector<Task<Result<Reply<wire::ListContactsResponse>>>> calls;
  calls.reserve(witnesses.size());
  for (const RecordPtr& witness : witnesses) {
    calls.push_back(call_rpc(view_.context.transport, get_destination(*witness), request,
                             {.timeout = kSeedHedgeDelay + view_.health.get_path_delay()}));
  }
  co_await gather(view_.context.loop, std::move(calls));
  RoundPlan plan{.servers = std::move(servers), .failed_witnesses = std::move(witnesses)};
  const RoundResult result = co_await run_round(std::move(plan), {});
  co_return result.outcome == RoundOutcome::kFailed && !is_stall(result.failure);
}

Task<RoundPlan> SelfCheck::prepare_plan() {
  if (RoundPlan plan = make_plan();
      plan.uncontacted_witnesses.size() >= kFailureQuorum && reservation_end_time_) {
    co_return plan;
  }
  // An outage must not make a node call its last witnesses before it knows whether it has a NAT.
  const bool spares_witnesses =
      reservation_end_time_ && state_.get_nat_state() == wire::NAT_VERDICT_UNKNOWN &&
      state_.has_short_log(view_.get_time()) && !state_.may_use_relays(view_.get_time());
  last_fetch_ = co_await seeds_.fetch_contacts(spares_witnesses);
  if (!last_fetch_ && spares_witnesses) co_return RoundPlan();
  if (last_fetch_ && !reservation_end_time_) {
    reservation_end_time_ = view_.get_time() + view_.context.random.add_jitter(kMaxQueueingDelay);
  }
  co_return make_plan();
}

RoundPlan SelfCheck::make_plan() const {
  // Every peer can dial IPv4.
  const IpAddress address = options_.advertised_endpoint.value_or(options_.listen_endpoint).address;
  // A node that has a proof needs no other, so it uses any witness that a new NAT may stop.
  std::optional<TimePoint> max_contact_time;
  if (state_.get_nat_state() == wire::NAT_VERDICT_ABSENT && !state_.lacks_proof())
    max_contact_time = view_.get_time() - kMinWitnessSilence;
  std::vector<RoundCandidate> candidates = seeds_.list_round_candidates();
  // One failure ends a round of an undialable node, so one faulty witness must not be in each.
  for (RoundCandidate& candidate : candidates) {
    if (state_.is_undialable() && !last_failure_.failed_witnesses.empty() &&
        candidate.record->id == last_failure_.failed_witnesses.back()->id)
      candidate.witness_rank = UINT64_MAX;
  }
  RoundPlan plan =
      plan_round(std::move(candidates), view_.get_own_record()->endpoint.address,
                 address.is_v4() || address.is_unspecified(), max_contact_time, view_.lacks_proof);
  for (const RecordPtr& witness : state_.get_failed_witnesses()) {
    if (!view_.revocations.is_revoked(witness->id)) plan.failed_witnesses.push_back(witness);
  }
  return plan;
}

Task<RoundResult> SelfCheck::run_round(RoundPlan plan, RoundOptions options) {
  RunningRound round{
      {std::move(plan), options}, view_.context.random() | 1, Condition(view_.context.loop)};
  round_ = &round;
  const ScopeExit end_round([this] { round_ = nullptr; });
  TaskScope attempts(view_.context.loop);
  while (true) {
    if (auto result = round.state.find_result()) co_return *std::move(result);
    const TimePoint attempt_time = round.state.get_attempt_time();
    if (attempt_time <= view_.get_time()) {
      attempts.spawn(run_attempt(round.state.start_attempt(view_.get_time())));
    } else if (attempt_time == TimePoint::max()) {
      co_await round.changed.wait();
    } else {
      co_await round.changed.wait_for(attempt_time - view_.get_time());
    }
  }
}

Task<> SelfCheck::run_attempt(WitnessRound::Attempt attempt) {
  RunningRound& round = *round_;
  const Endpoint endpoint = get_checked_endpoint();
  const Duration path_delay = view_.health.get_path_delay();
  wire::CheckReachabilityRequest request;
  request.set_sender_record(view_.get_own_record()->encoded);
  if (!endpoint.address.is_unspecified()) request.set_expected_address(endpoint.address.to_bytes());
  request.set_port(endpoint.port);
  request.set_nonce(round.nonce);
  request.set_path_delay_ms(static_cast<uint32_t>(path_delay / 1ms));
  const IpAddress& witness_address = attempt.witness->endpoint.address;
  if (attempt.witness->id != attempt.server->id) {
    request.set_witness_record(attempt.witness->encoded);
    round.reserved_addresses.insert(witness_address);
  }
  const TimePoint start_time = view_.get_time();
  const auto reply =
      co_await call_rpc(view_.context.transport, get_destination(*attempt.server), request,
                        {.timeout = 3 * (kWitnessDialTimeout + path_delay)});
  round.reserved_addresses.erase(witness_address);
  auto report = reply ? reply->body : wire::CheckReachabilityResponse();
  spdlog::debug("self-check through {} by {}: {}", attempt.server->endpoint.to_text(),
                attempt.witness->endpoint.to_text(),
                reply ? wire::DialOutcome_Name(report.outcome()) : reply.error().message);
  if (!reply && reply.error().code != ErrorCode::kBusy) seeds_.mark_failed(attempt.server->id);
  if (report.outcome() == wire::DIAL_OUTCOME_WITNESS_SILENT)
    seeds_.mark_failed(attempt.witness->id);
  if (is_stall(report.outcome()) && view_.health.is_delayed()) report.clear_outcome();
  round.state.finish_attempt(attempt.index, report, view_.get_time() - start_time - 3 * path_delay);
  round.changed.notify_all();
}

Task<Result<wire::DeliverNonceResponse>> SelfCheck::receive_nonce(
    const wire::DeliverNonceRequest& request, IncomingRequest& incoming) {
  const auto address = IpAddress::from_bytes(request.dialled_address());
  const IpAddress expected_address = get_checked_endpoint().address;
  if (round_ != nullptr && request.nonce() == round_->nonce && address &&
      (expected_address.is_unspecified() ? !address->is_unspecified()
                                         : address == expected_address)) {
    // A concurrent call can open a stateful NAT to a witness after the round was planned.
    round_->state.record_nonce(incoming.peer_key, *address, request,
                               seeds_.has_dialled(incoming.peer_endpoint.address));
    round_->reserved_addresses.erase(incoming.peer_endpoint.address);
  }
  co_return wire::DeliverNonceResponse();
}

// A server or witness can deliver the nonce through a proxy, and so name any address of its own.
Task<bool> SelfCheck::confirm_address(IpAddress address) {
  if ((confirmed_endpoint_ && confirmed_endpoint_->address == address) ||
      address == get_checked_endpoint().address || address == options_.listen_endpoint.address) {
    co_return true;
  }
  if (co_await seeds_.confirm_own_address(address)) co_return true;
  record_coverage<"self_check.unconfirmed_address">();
  spdlog::debug("no second node sees this one at {}", address.to_text());
  co_return false;
}

Dialability::Evidence SelfCheck::get_evidence() const {
  const auto is_remote = [&](const SeedList::Contact& contact) {
    return contact.record->endpoint.address != view_.get_own_record()->endpoint.address;
  };
  const auto peers = view_.table.get_index().get_records();
  return {
      .now = view_.get_time(),
      .dialable_peer_count =
          static_cast<size_t>(std::ranges::count(peers, false, &NodeRecord::is_relayed)),
      .blocked_handshake_count = view_.context.transport.get_statistics().blocked_handshake_count,
      .is_overloaded = view_.health.is_overloaded(),
      .may_be_behind_nat = !seeds_.has_unsolicited_request() &&
                           std::ranges::any_of(seeds_.get_contacts(), is_remote)};
}

Endpoint SelfCheck::get_checked_endpoint() const {
  return options_.advertised_endpoint.value_or(Endpoint{{}, options_.listen_endpoint.port});
}

}  // namespace larkspur::membership
