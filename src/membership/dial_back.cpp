#include "membership/dial_back.hpp"

#include <spdlog/spdlog.h>

#include "core/scope_exit.hpp"
#include "dht/staggered.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kMaxAttemptCount = 6;
constexpr size_t kPeerSampleSize = 8;
constexpr Duration kRequestTimeout = kRelayTimeout + 5s;
constexpr Duration kStaggerDelay = 1s;
// When one report suffices, the next attempt waits until a dropped dial has timed out.
constexpr Duration kSingleStaggerDelay = 6s;
// For the two handshakes and requests that lead to the witness.
constexpr Duration kMaxReportDelay = 3s;

constexpr TimePoint kNever = TimePoint::min();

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

// Returns the usable nodes, the least recently contacted first.
std::vector<Option> list_options(const LocalView& view, const SeedList& contacts) {
  Random& random = view.context.random;
  std::vector<Option> options;
  for (const SeedList::Contact& contact : contacts.get_contacts()) {
    if (contact.has_failed) continue;
    const RecordPtr peer = view.find_peer(contact.record->id);
    options.push_back({peer ? peer : contact.record, contact.is_bootstrap});
  }
  for (RecordPtr& peer : view.table.get_index().sample_records(random, kPeerSampleSize)) {
    if (std::ranges::find(options, peer, &Option::record) == options.end()) {
      options.push_back({std::move(peer)});
    }
  }
  const IpAddress own_address = view.get_own_record()->endpoint.address;
  avoid_options(options, [&](const Option& option) {
    return option.record->endpoint.address.is_v4() != own_address.is_v4();
  });
  avoid_options(options, [&](const Option& option) {
    return option.record->endpoint.address == own_address;
  });
  for (Option& option : options) {
    option.contact_time =
        view.context.transport.get_last_contact_time(option.record->endpoint.address)
            .value_or(kNever);
  }
  std::ranges::shuffle(options, random);
  std::ranges::sort(options, {}, &Option::contact_time);
  return options;
}

}  // namespace

bool DialBackPlan::is_full() const {
  std::set<NodeId> relay_ids;
  for (const DialBackAttempt& attempt : attempts) relay_ids.insert(attempt.relay->id);
  return relay_ids.size() == kMaxAttemptCount;
}

DialBackPlan plan_direct_dial_back(const LocalView& view, const SeedList& contacts) {
  std::vector<Option> options = list_options(view, contacts);
  avoid_options(options, [](const Option& option) { return option.contact_time == kNever; });
  options.resize(std::min(options.size(), kMaxAttemptCount));
  DialBackPlan plan;
  for (const Option& option : options) plan.attempts.push_back({option.record, nullptr});
  return plan;
}

DialBackPlan plan_dial_back(const LocalView& view, const SeedList& contacts) {
  const std::vector<Option> options = list_options(view, contacts);
  const size_t uncontacted_count = std::ranges::count(options, kNever, &Option::contact_time);
  if (uncontacted_count == 0 || options.size() == 1) return plan_direct_dial_back(view, contacts);
  DialBackPlan plan;
  const size_t witness_count = std::min({uncontacted_count, kMaxAttemptCount, options.size() - 1});
  // The most recently contacted nodes relay, which keeps the others usable as witnesses.
  std::vector<Option> relays(options.rbegin(), options.rend() - static_cast<int>(witness_count));
  if (relays.size() > 3)
    avoid_options(relays, [](const Option& relay) { return relay.is_bootstrap; });
  relays.resize(std::min(relays.size(), kMaxAttemptCount));
  // Relays that were never contacted may be undialable initial nodes, so they come last.
  const auto contacted_end = std::ranges::find(relays, kNever, &Option::contact_time);
  std::shuffle(relays.begin(), contacted_end, view.context.random);
  for (size_t index = 0; index < witness_count; ++index) {
    plan.attempts.push_back({relays[index % relays.size()].record, options[index].record});
  }
  plan.has_uncontacted_witnesses = true;
  return plan;
}

struct DialBack::Round {
  DialBackPlan plan;
  Endpoint endpoint;
  size_t failure_limit;
  uint64_t nonce;
  std::set<IpAddress> awaited_addresses{};
  std::set<NodeId> reporting_relays{};
  std::optional<PublicKey> nonce_sender{};
  DialBackResult result{};
};

DialBack::DialBack(LocalView& view, SeedList& contacts, RpcServer& server)
    : view_(view), contacts_(contacts) {
  server.add_method(this, &DialBack::receive_nonce);
}

Task<DialBackResult> DialBack::run_round(DialBackPlan plan, Endpoint endpoint,
                                         size_t failure_limit) {
  Round round{std::move(plan), endpoint, failure_limit, view_.context.random() | 1};
  round_ = &round;
  const ScopeExit end_round([this] { round_ = nullptr; });
  std::vector<Task<bool>> attempts;
  attempts.reserve(round.plan.attempts.size());
  for (const DialBackAttempt& attempt : round.plan.attempts) {
    attempts.push_back(run_attempt(attempt));
  }
  co_await dht::run_staggered(view_.context.loop,
                              failure_limit == 1 ? kSingleStaggerDelay : kStaggerDelay,
                              std::move(attempts));
  // A concurrent lookup may have dialled the witness just before the witness dialled this node.
  if (round.nonce_sender && round.plan.has_uncontacted_witnesses &&
      view_.context.transport.is_connected(*round.nonce_sender)) {
    round.result.dialled_address.reset();
  }
  co_return round.result;
}

bool DialBack::is_reserved(const IpAddress& address) const {
  return round_ != nullptr && !round_->result.dialled_address &&
         round_->awaited_addresses.contains(address);
}

Task<bool> DialBack::run_attempt(DialBackAttempt attempt) {
  Round& round = *round_;
  Transport& transport = view_.context.transport;
  wire::CheckReachabilityRequest request;
  if (attempt.witness) {
    if (transport.get_last_contact_time(attempt.witness->endpoint.address)) co_return false;
    request.set_witness_record(attempt.witness->encoded);
    round.awaited_addresses.insert(attempt.witness->endpoint.address);
  }
  request.set_sender_record(view_.get_own_record()->encoded);
  if (!round.endpoint.address.is_unspecified()) {
    request.set_expected_address(round.endpoint.address.to_bytes());
  }
  request.set_port(round.endpoint.port);
  request.set_nonce(round.nonce);
  contacts_.record_dial(attempt.relay->endpoint.address);
  const TimePoint start_time = view_.get_time();
  const auto reply = co_await call_rpc(transport, get_destination(*attempt.relay), request,
                                       {.timeout = kRequestTimeout});
  if (attempt.witness) round.awaited_addresses.erase(attempt.witness->endpoint.address);
  if (round.result.dialled_address) co_return true;
  if (!reply) {
    if (!dht::is_busy(reply.error())) contacts_.mark_failed(attempt.relay->id);
    co_return false;
  }
  const wire::DialOutcome outcome = reply->body.outcome();
  spdlog::debug("dial-back through {} by {}: {}", attempt.relay->endpoint.to_text(),
                (attempt.witness ? attempt.witness : attempt.relay)->endpoint.to_text(),
                wire::DialOutcome_Name(outcome));
  const auto observed_address = IpAddress::from_bytes(reply->body.observed_address());
  if (outcome == wire::DIAL_OUTCOME_WITNESS_SILENT && attempt.witness) {
    contacts_.mark_failed(attempt.witness->id);
  }
  if (!is_failure_report(outcome) || !observed_address) co_return false;
  DialBackResult& result = round.result;
  if (is_timeout_report(outcome)) {
    if (view_.health.is_slow()) co_return false;
    result.has_stalled_dial |= outcome == wire::DIAL_OUTCOME_STALLED;
    result.has_late_report |= view_.get_time() - start_time > kWitnessDialTimeout + kMaxReportDelay;
  }
  round.reporting_relays.insert(attempt.relay->id);
  result.failure_count = round.reporting_relays.size();
  result.failure = outcome;
  result.observed_address = *observed_address;
  // After a stalled dial, the remaining witnesses may well get through.
  co_return result.failure_count >= round.failure_limit && !result.has_stalled_dial;
}

// An indirect probe carries no valid nonce, and needs only the answer.
Task<Result<wire::DeliverNonceResponse>> DialBack::receive_nonce(
    const wire::DeliverNonceRequest& request, IncomingRequest& incoming) {
  const auto address = IpAddress::from_bytes(request.dialled_address());
  if (round_ != nullptr && request.nonce() == round_->nonce && address &&
      (round_->endpoint.address.is_unspecified() ? !address->is_unspecified()
                                                 : round_->endpoint.address == *address)) {
    round_->result.dialled_address = address;
    round_->nonce_sender = incoming.peer_key;
  }
  co_return wire::DeliverNonceResponse();
}

}  // namespace larkspur::membership
