#include "membership/witness_round.hpp"

#include <spdlog/spdlog.h>

#include "core/hedge.hpp"
#include "core/scope_exit.hpp"
#include "membership/pass_evidence.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kMaxAttemptCount = 6;
constexpr size_t kPeerSampleSize = 8;
constexpr TimePoint kNever = TimePoint::min();

std::unexpected<Error> make_undecided_error() {
  return make_error(ErrorCode::kUnavailable, "the round is undecided");
}

struct Option {
  RecordPtr record;
  bool is_bootstrap = false;
  TimePoint contact_time = kNever;
};

// Removes the options that satisfy `predicate`, unless all do.
template <typename Predicate>
void avoid_options(std::vector<Option>& options, Predicate predicate) {
  if (!std::ranges::all_of(options, predicate)) std::erase_if(options, predicate);
}

// Returns the usable nodes, the least recently contacted first. Sets `plan.omits_neighbors`.
std::vector<Option> list_options(const LocalView& view, const SeedList& seeds, bool uses_v4,
                                 bool uses_neighbors, RoundPlan& plan) {
  Random& random = view.context.random;
  std::vector<Option> options;
  for (const SeedList::Contact& contact : seeds.get_contacts()) {
    if (contact.has_failed) continue;
    const RecordPtr peer = view.find_peer(contact.record->id);
    if (peer && peer->is_relayed()) continue;
    options.push_back({peer ? peer : contact.record, contact.is_bootstrap});
  }
  for (RecordPtr& peer : view.table.get_index().sample_dialable(random, kPeerSampleSize)) {
    if (std::ranges::find(options, peer, &Option::record) == options.end()) {
      options.push_back({std::move(peer)});
    }
  }
  const IpAddress own_address = view.get_own_record()->endpoint.address;
  avoid_options(options, [&](const Option& option) {
    return option.record->endpoint.address.is_v4() != uses_v4;
  });
  avoid_options(options, [&](const Option& option) {
    return option.record->endpoint.address == own_address;
  });
  // A node in the own subnet is probably behind the same perimeter firewall.
  const auto is_neighbor = [&](const Option& option) {
    return option.record->endpoint.address.get_subnet() == own_address.get_subnet();
  };
  if (!uses_neighbors && std::ranges::count_if(options, std::not_fn(is_neighbor)) > 1)
    plan.omits_neighbors = std::erase_if(options, is_neighbor) > 0;
  // Nobody has verified that a node without positions is dialable.
  const auto is_member = [](const Option& option) { return option.record->has_positions(); };
  if (std::cmp_greater(std::ranges::count_if(options, is_member), kMaxAttemptCount)) {
    std::erase_if(options, std::not_fn(is_member));
  }
  for (Option& option : options) {
    option.contact_time = seeds.get_contact_time(option.record->endpoint.address).value_or(kNever);
  }
  std::ranges::sort(options, {}, [&](const Option& option) {
    return std::pair(option.contact_time, seeds.get_witness_rank(*option.record));
  });
  return options;
}

}  // namespace

bool RoundPlan::is_full() const {
  std::set<NodeId> server_ids;
  for (const RoundAttempt& attempt : attempts) server_ids.insert(attempt.server->id);
  return server_ids.size() == kMaxAttemptCount;
}

bool RoundPlan::needs_neighbor_round() const {
  return omits_neighbors && (!has_uncontacted_witnesses || attempts.size() < kMaxAttemptCount);
}

RoundPlan plan_contacted_round(const LocalView& view, const SeedList& seeds, bool uses_v4) {
  RoundPlan plan;
  std::vector<Option> options = list_options(view, seeds, uses_v4, false, plan);
  avoid_options(options, [](const Option& option) { return option.contact_time == kNever; });
  options.resize(std::min(options.size(), kMaxAttemptCount));
  for (const Option& option : options) plan.attempts.push_back({option.record, nullptr});
  return plan;
}

RoundPlan plan_recent_contact_round(const LocalView& view, const SeedList& seeds, bool uses_v4) {
  RoundPlan plan;
  std::vector<Option> options = list_options(view, seeds, uses_v4, false, plan);
  std::ranges::sort(options, std::greater(), [&](const Option& option) {
    return std::tuple(view.context.transport.is_connected(option.record->key), option.contact_time,
                      seeds.get_witness_rank(*option.record));
  });
  for (const Option& option : options) {
    if (option.contact_time != kNever && plan.attempts.size() < kMaxAttemptCount)
      plan.attempts.push_back({option.record, nullptr});
  }
  plan.has_recent_contacts = true;
  return plan;
}

RoundPlan plan_round_with(const std::vector<RecordPtr>& witnesses) {
  RoundPlan plan;
  for (const RecordPtr& witness : witnesses) plan.attempts.push_back({witness, nullptr});
  return plan;
}

RoundPlan plan_round(const LocalView& view, const SeedList& seeds, bool uses_v4,
                     bool uses_neighbors) {
  RoundPlan plan;
  const std::vector<Option> options = list_options(view, seeds, uses_v4, uses_neighbors, plan);
  const size_t uncontacted_count = std::ranges::count(options, kNever, &Option::contact_time);
  if (uncontacted_count == 0 || options.size() == 1)
    return plan_contacted_round(view, seeds, uses_v4);
  const size_t witness_count = std::min({uncontacted_count, kMaxAttemptCount, options.size() - 1});
  std::vector<Option> servers(options.rbegin(), options.rend() - static_cast<int>(witness_count));
  if (servers.size() > 3)
    avoid_options(servers, [](const Option& server) { return server.is_bootstrap; });
  // An open connection saves a handshake, and an uncontacted server is lost as a witness.
  std::ranges::shuffle(servers, view.context.random);
  std::ranges::sort(servers, {}, [&](const Option& server) {
    return std::pair(!view.context.transport.is_connected(server.record->key),
                     seeds.get_call_rank(*server.record));
  });
  for (size_t index = 0; index < witness_count; ++index) {
    plan.attempts.push_back({servers[index % servers.size()].record, options[index].record});
  }
  plan.has_uncontacted_witnesses = true;
  return plan;
}

struct WitnessRounds::Round {
  RoundPlan plan;
  Endpoint endpoint;
  size_t failure_limit;
  uint64_t nonce;
  std::set<IpAddress> awaited_addresses{};
  std::set<NodeId> reporting_servers{};
  size_t started_count = 0;
  size_t finished_count = 0;
  PassEvidence evidence{};
  RoundResult result{};
};

WitnessRounds::WitnessRounds(LocalView& view, SeedList& seeds, RpcServer& server)
    : view_(view), seeds_(seeds) {
  server.add_method(this, &WitnessRounds::receive_nonce);
}

Task<RoundResult> WitnessRounds::run_round(RoundPlan plan, Endpoint endpoint,
                                           size_t failure_limit) {
  Round round{std::move(plan), endpoint, failure_limit, view_.context.random() | 1};
  round_ = &round;
  const ScopeExit end_round([this] { round_ = nullptr; });
  std::vector<Task<Result<>>> attempts;
  attempts.reserve(round.plan.attempts.size());
  for (const RoundAttempt& attempt : round.plan.attempts) attempts.push_back(run_attempt(attempt));
  // Under overload, or if one report suffices, an attempt waits for the previous dial's timeout.
  // Recent contacts are exempt from the first rule, because a round has already been inconclusive.
  const bool is_sequential =
      failure_limit == 1 || (view_.health.is_overloaded() && !round.plan.has_recent_contacts);
  const Duration hedge_delay = kSeedHedgeDelay + (is_sequential ? kWitnessDialTimeout : 0s);
  std::ignore = co_await run_hedged(view_.context.loop, hedge_delay, std::move(attempts));
  round.result.is_proven |= round.evidence.has_proof(true);
  if (!round.result.is_proven && round.evidence.has_dropped_dial()) {
    round.result.dialled_address.reset();
  }
  round.result.remembered_verdict = round.evidence.get_remembered_verdict();
  co_return round.result;
}

bool WitnessRounds::is_reserved(const IpAddress& address) const {
  return round_ != nullptr && !round_->result.is_proven &&
         round_->awaited_addresses.contains(address);
}

Task<Result<>> WitnessRounds::run_attempt(RoundAttempt attempt) {
  Round& round = *round_;
  Transport& transport = view_.context.transport;
  wire::CheckReachabilityRequest request;
  if (attempt.witness) {
    if (seeds_.get_contact_time(attempt.witness->endpoint.address)) {
      co_return make_undecided_error();
    }
    request.set_witness_record(attempt.witness->encoded);
    round.awaited_addresses.insert(attempt.witness->endpoint.address);
  }
  request.set_sender_record(view_.get_own_record()->encoded);
  if (!round.endpoint.address.is_unspecified()) {
    request.set_expected_address(round.endpoint.address.to_bytes());
  }
  request.set_port(round.endpoint.port);
  request.set_nonce(round.nonce);
  const Duration path_delay = view_.health.get_path_delay();
  request.set_path_delay_ms(static_cast<uint32_t>(path_delay / 1ms));
  const TimePoint start_time = view_.get_time();
  const size_t index = round.started_count++;
  const auto reply = co_await call_rpc(transport, get_destination(*attempt.server), request,
                                       {.timeout = 3 * (kWitnessDialTimeout + path_delay)});
  if (attempt.witness) round.awaited_addresses.erase(attempt.witness->endpoint.address);
  if (reply) round.evidence.add_remembered_verdict(reply->body.remembered_verdict());
  // Earlier attempts that are still running may be dropped dials. Where witnesses are scarce, one
  // suffices, because each dial also costs its witness an uncontacted address.
  const bool awaits_drops = index >= round.finished_count++ + PassEvidence::kDecisiveDropCount;
  if (!awaits_drops && reply && reply->body.outcome() == wire::DIAL_OUTCOME_ANSWERED) {
    round.result.is_proven |=
        round.evidence.has_proof(round.plan.attempts.size() < kMaxAttemptCount);
  }
  round.result.has_skipped_attempt = index > 0;
  if (round.result.is_proven) co_return {};
  if (reply)
    co_return apply_report(attempt, reply->body, view_.get_time() - start_time - 3 * path_delay);
  if (reply.error().code != ErrorCode::kBusy) seeds_.mark_failed(attempt.server->id);
  co_return make_undecided_error();
}

Result<> WitnessRounds::apply_report(const RoundAttempt& attempt,
                                     const wire::CheckReachabilityResponse& report,
                                     Duration duration) {
  const wire::DialOutcome outcome = report.outcome();
  spdlog::debug("self-check through {} by {}: {}", attempt.server->endpoint.to_text(),
                (attempt.witness ? attempt.witness : attempt.server)->endpoint.to_text(),
                wire::DialOutcome_Name(outcome));
  if (outcome == wire::DIAL_OUTCOME_WITNESS_SILENT && attempt.witness) {
    seeds_.mark_failed(attempt.witness->id);
  }
  const auto observed_address = IpAddress::from_bytes(report.observed_address());
  const bool counts = is_refusal(outcome) || outcome == wire::DIAL_OUTCOME_DROPPED ||
                      (is_timeout(outcome) && !view_.health.is_delayed());
  if (!counts || !observed_address) return make_undecided_error();
  if (outcome == wire::DIAL_OUTCOME_DROPPED) round_->evidence.add_dropped_dial();
  RoundResult& result = round_->result;
  result.has_stalled_dial |= outcome == wire::DIAL_OUTCOME_STALLED;
  if (round_->reporting_servers.insert(attempt.server->id).second) {
    ++result.failure_count;
    if (is_timeout(outcome) && duration > kMaxWitnessRoundTime) ++result.late_count;
  }
  result.failure = outcome;
  result.failed_witnesses.push_back(attempt.witness ? attempt.witness : attempt.server);
  result.observed_address = *observed_address;
  // After a stalled dial, the remaining witnesses may well get through.
  if (result.failure_count >= round_->failure_limit && !result.has_stalled_dial) return {};
  return make_undecided_error();
}

Task<Result<wire::DeliverNonceResponse>> WitnessRounds::receive_nonce(
    const wire::DeliverNonceRequest& request, IncomingRequest& incoming) {
  const auto address = IpAddress::from_bytes(request.dialled_address());
  // A concurrent call can open a stateful NAT to a witness after the round was planned.
  if (round_ != nullptr && request.nonce() == round_->nonce && address &&
      !(round_->plan.has_uncontacted_witnesses &&
        seeds_.has_dialled(incoming.peer_endpoint.address)) &&
      (round_->endpoint.address.is_unspecified() ? !address->is_unspecified()
                                                 : round_->endpoint.address == *address)) {
    round_->result.dialled_address = address;
    round_->result.is_proven |= !round_->plan.has_unknown_contacts;
    round_->evidence.add_pass(incoming.peer_key, request);
  }
  co_return wire::DeliverNonceResponse();
}

}  // namespace larkspur::membership
