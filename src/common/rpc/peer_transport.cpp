#include "common/rpc/peer_transport.hpp"

#include "common/core/async.hpp"
#include "common/core/hedge.hpp"
#include "common/core/scope_exit.hpp"
#include "common/rpc/ledger_rpc.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "common/rpc/routing_rpc.hpp"

namespace larkspur {
namespace {

constexpr Duration kMinRelayHedgeDelay = 1s;
// A probe must have time for a second relay.
constexpr Duration kMaxRelayHedgeDelay = 5s;
constexpr Duration kTransferHedgeDelay = kMaxRelayedCallTimeout / 2;
constexpr size_t kRelayHealthCapacity = 256;
constexpr size_t kMaxHiddenSourceCount = 1024;
constexpr MethodId kFirstLedgerMethod = Rpc<wire::GetBeaconRequest>::kMethod;

bool is_repair_transfer(const RelayedCall& call) {
  return call.is_transfer() && call.options.priority > Priority::kClient;
}

}  // namespace

// The attempts of one call at the relays of its destination.
struct PeerTransport::Attempts {
  TimePoint deadline;
  PendingDialBack* dial_back;
  std::vector<PublicKey> pending_relays{};  // In the order of their start.
  PublicKey working_relay{};
  TimePoint hedge_time{};  // A transfer that is known to progress is not sent again before it.
  size_t refusal_count = 0;
  size_t busy_count = 0;
  size_t restart_count = 0;      // Included in busy_count.
  size_t broken_path_count = 0;  // Failures that load does not explain.
};

PeerTransport::PeerTransport(const NetworkContext& context, std::optional<KeyPair> key_pair)
    : ForwardingTransport(context.transport),
      context_(context),
      key_pair_(key_pair),
      dial_back_ended_(context.loop),
      relay_health_(kRelayHealthCapacity, PeerHealth({1min, 10min})) {}

Task<Result<CallResult>> PeerTransport::call(Destination destination, MethodId method,
                                             Message request, CallOptions options) {
  if (destination.is_relayed()) {
    return call_relayed_node({std::move(destination), method, std::move(request), options});
  }
  if (on_call) on_call(destination.endpoint.address);
  // A node can name the ledger's key as a relay or as the caller of a dial-back, so that key alone
  // does not show that the endpoint is the ledger's.
  const bool is_from_network_file =
      !destination.key ||
      (destination.key == context_.network.ledger_key && method >= kFirstLedgerMethod);
  if (is_from_network_file || get_address_scope(destination.endpoint.address) >= network_scope_) {
    return context_.transport.call(std::move(destination), method, std::move(request), options);
  }
  return call_after_scope_check({std::move(destination), method, std::move(request), options});
}

// A hosts file or split-horizon DNS gives a bootstrap node's name a local address on its own host
// or LAN. So a name lowers the scope only if all names do.
Task<> PeerTransport::update_network_scope() {
  AddressScope literal_scope = AddressScope::kGlobal;
  std::optional<AddressScope> name_scope;
  bool is_complete = true;
  for (const HostPort& host : std::vector(context_.network.bootstrap_endpoints)) {
    const auto endpoints = co_await resolve_host(host);
    is_complete &= endpoints.has_value();
    if (!endpoints) {
      for (const RecordPtr& record : list_known_records())
        name_scope = std::max(name_scope, {get_address_scope(record->endpoint.address)});
      continue;
    }
    AddressScope scope = AddressScope::kGlobal;
    for (const Endpoint& endpoint : *endpoints)
      scope = std::min(scope, get_address_scope(endpoint.address));
    if (IpAddress::from_text(host.host)) {
      literal_scope = std::min(literal_scope, scope);
    } else {
      name_scope = std::max(name_scope.value_or(scope), scope);
    }
  }
  network_scope_ = std::min(literal_scope, name_scope.value_or(AddressScope::kGlobal));
  has_network_scope_ = is_complete;
}

Task<Result<>> PeerTransport::check_scope(Endpoint endpoint) {
  const AddressScope scope = get_address_scope(endpoint.address);
  if (scope < network_scope_ && !has_network_scope_) co_await update_network_scope();
  if (scope >= network_scope_) co_return {};
  co_return make_error(ErrorCode::kConnectionFailed,
                       "{} is a local address, but the bootstrap nodes have none like it",
                       endpoint.to_text());
}

Task<Result<>> PeerTransport::punch_hole(HolePunch punch) {
  CO_RETURN_IF_ERROR(co_await check_scope(punch.endpoint));
  if (on_call) on_call(punch.endpoint.address);
  co_return co_await context_.transport.punch_hole(punch);
}

Task<Result<CallResult>> PeerTransport::call_after_scope_check(RelayedCall call) {
  CO_RETURN_IF_ERROR(co_await check_scope(call.destination.endpoint));
  co_return co_await context_.transport.call(call.destination, call.method, std::move(call.request),
                                             call.options);
}

Task<Result<CallResult>> PeerTransport::call_relayed_node(RelayedCall call) {
  const PublicKey key = *call.destination.key;
  const TimePoint deadline = context_.loop.get_time() + call.options.timeout;
  if (!call.options.use_fresh_connection) {
    // Concurrent calls share one dial-back.
    const auto may_proceed = [&] { return is_connected(key) || !dial_backs_.contains(key); };
    co_await wait_until(context_.loop, dial_back_ended_, call.options.timeout / 2, may_proceed);
    if (is_connected(key)) {
      auto result = co_await call_connected_node(call, deadline);
      if (result || result.error().is_answer ||
          result.error().code != ErrorCode::kConnectionFailed) {
        co_return result;
      }
    }
    if (auto answer = co_await puncher_.try_transfer(call)) co_return *std::move(answer);
  }
  if (dial_back_port_ && call.options.use_fresh_connection && is_dial_back_waived(key) &&
      co_await request_dial_back(call, context_.loop.get_time() + call.options.timeout / 4))
    std::erase(waived_keys_, key);
  if (!dial_back_port_ || is_dial_back_waived(key)) {
    CO_ASSIGN_OR_RETURN(auto answer, co_await try_relays(call, deadline, nullptr));
    co_return answer;
  }
  const bool is_single_use =
      call.options.use_fresh_connection && !call.options.keeps_connection && !is_connected(key);
  CO_RETURN_IF_ERROR(co_await request_dial_back(call, deadline));
  // On a long path the dial-back can leave less than a round trip of the timeout.
  const Duration min_timeout = std::min(call.options.timeout / 4, kMaxRelayHedgeDelay);
  auto result = co_await call_connected_node(
      call, std::max(deadline, context_.loop.get_time() + min_timeout));
  if (is_single_use) release_connection(key);
  // The dial-back has shown that the node runs, so a reset now is no refusal.
  if (!result && !result.error().is_answer && result.error().code == ErrorCode::kConnectionFailed) {
    result.error().code = ErrorCode::kTimeout;
    result.error().timeout_phase = CallPhase::kHandshake;
  }
  co_return result;
}

Task<Result<CallResult>> PeerTransport::call_connected_node(const RelayedCall& call,
                                                            TimePoint deadline) {
  CallOptions options = call.options;
  if (!options.is_idle_timeout) options.timeout = deadline - context_.loop.get_time();
  options.use_fresh_connection = false;
  options.flow_index = 0;
  return context_.transport.call(call.destination, call.method, call.request, options);
}

Task<Result<>> PeerTransport::request_dial_back(const RelayedCall& call, TimePoint deadline) {
  const Destination& target = call.destination;
  PendingDialBack dial_back{context_.random(), Condition(context_.loop)};
  const auto entry = dial_backs_.emplace(*target.key, &dial_back);
  const ScopeExit remove_entry([&] {
    dial_backs_.erase(entry);
    dial_back_ended_.notify_all();
  });
  CO_RETURN_IF_ERROR(co_await try_relays(call, deadline, &dial_back));
  // No dial confirms the address in a relayed node's record, so its dial-backs must.
  const IpAddress& source = *dial_back.source_address;
  if (!call.options.use_fresh_connection ||
      context_.get_parameters().failure_domain != FailureDomain::kSubnet) {
    co_return {};
  }
  std::erase(hidden_sources_, *target.key);
  if (get_address_scope(source) < get_address_scope(target.endpoint.address)) {
    if (hidden_sources_.size() == kMaxHiddenSourceCount) hidden_sources_.pop_front();
    hidden_sources_.push_back(*target.key);
  } else if (get_failure_domain(source, target.route) !=
             get_failure_domain(target.endpoint.address, target.route)) {
    co_return make_error(ErrorCode::kWrongPeer, "the node advertises {}, but dialled back from {}",
                         target.endpoint.address.to_text(), source.to_text());
  }
  co_return {};
}

void PeerTransport::waive_dial_back(const PublicKey& key) {
  if (is_dial_back_waived(key)) return;
  if (waived_keys_.size() == kMaxHiddenSourceCount) waived_keys_.pop_front();
  waived_keys_.push_back(key);
}

void PeerTransport::accept_dial_back(uint64_t nonce, const IncomingRequest& incoming) {
  const auto [first, end] = dial_backs_.equal_range(incoming.peer_key);
  for (const auto& [key, dial_back] : std::ranges::subrange(first, end)) {
    if (dial_back->nonce != nonce) continue;
    dial_back->source_address = incoming.peer_endpoint.address;
    dial_back->arrived.notify_all();
  }
}

Task<Delivery> PeerTransport::try_relays(const RelayedCall& call, TimePoint deadline,
                                         PendingDialBack* dial_back) {
  std::vector<RelayAddress> relays = call.destination.route.relays;
  std::erase_if(relays, [&](const RelayAddress& relay) { return is_revoked(relay.key); });
  if (relays.empty())
    co_return make_error(ErrorCode::kConnectionFailed, "all relays of the node are revoked");
  std::ranges::shuffle(relays, context_.random);
  // A transport thread or the clock must not change the order during the sort.
  const TimePoint now = context_.loop.get_time();
  std::vector<PublicKey> connected_keys;
  for (const RelayAddress& relay : relays) {
    if (is_connected(relay.key)) connected_keys.push_back(relay.key);
  }
  // Repair sends many chunks over one path, so it tries each relay and then takes the fastest.
  std::ranges::sort(relays, {}, [&](const RelayAddress& relay) {
    const PeerHealth& health = relay_health_.get_health(relay.key);
    const bool is_timed =
        dial_back == nullptr && is_repair_transfer(call) && health.get_rtt().has_sample();
    return std::tuple(health.is_backing_off(now),
                      is_timed ? health.get_rtt().get_smoothed_rtt() : Duration{},
                      std::ranges::count(connected_keys, relay.key) == 0);
  });
  Attempts attempts{deadline, dial_back};
  // One stopped relay would otherwise fail the probe of a running node.
  const Duration max_hedge_delay = call.method == Rpc<wire::PingRequest>::kMethod
                                       ? call.options.timeout / 2
                                       : kMaxRelayedCallTimeout;
  const Duration hedge_delay =
      is_congested() ? max_hedge_delay
                     : delivery_duration_.get_timeout(kMinRelayHedgeDelay, kMaxRelayHedgeDelay);
  if (dial_back != nullptr || !call.is_transfer()) {
    co_return co_await run_attempts(call, relays, hedge_delay, attempts);
  }
  // The hedge of a transfer would send the payload again, so an empty call finds a working relay.
  const RelayedCall empty_call{.destination = call.destination,
                               .options = {.timeout = call.options.timeout}};
  CO_RETURN_IF_ERROR(co_await run_attempts(empty_call, relays, hedge_delay, attempts));
  std::ranges::iter_swap(relays.begin(),
                         std::ranges::find(relays, attempts.working_relay, &RelayAddress::key));
  puncher_.record_relayed_transfer(call.destination, relays.front());
  attempts = {deadline, nullptr};
  Delivery delivery = co_await run_attempts(call, relays, kTransferHedgeDelay, attempts);
  if (delivery && *delivery && (*delivery)->message.payload.get_size() > 0)
    puncher_.record_relayed_download(context_.loop.get_time() - now);
  co_return delivery;
}

Task<Delivery> PeerTransport::run_attempts(const RelayedCall& call,
                                           const std::vector<RelayAddress>& relays,
                                           Duration hedge_delay, Attempts& attempts) {
  std::vector<Task<Delivery>> tasks;
  tasks.reserve(relays.size());
  for (const RelayAddress& relay : relays) tasks.push_back(try_relay(relay, call, attempts));
  Delivery delivery = co_await run_hedged(context_.loop, hedge_delay, std::move(tasks));
  if (delivery) co_return delivery;
  // No single relay decides what the failure says about the target.
  Error error{.code = ErrorCode::kTimeout, .timeout_phase = CallPhase::kRequest};
  // A busy relay has the node's reservation, so one path may still work.
  if (2 * attempts.broken_path_count > relays.size() &&
      attempts.busy_count == attempts.restart_count)
    error.timeout_phase = CallPhase::kConnect;
  if (attempts.refusal_count == relays.size()) error.code = ErrorCode::kConnectionFailed;
  if (attempts.busy_count == relays.size()) error.code = ErrorCode::kBusy;
  // A prober would take kBusy for a sign of the target's life.
  if (attempts.restart_count == relays.size() && call.method == Rpc<wire::PingRequest>::kMethod)
    error.code = ErrorCode::kSyncing;
  error.message =
      fmt::format("no relay reached the node behind {}: {}",
                  call.destination.endpoint.address.to_text(), delivery.error().message);
  co_return std::unexpected(std::move(error));
}

Task<Delivery> PeerTransport::try_relay(RelayAddress relay, RelayedCall call, Attempts& attempts) {
  while (!attempts.pending_relays.empty() && context_.loop.get_time() < attempts.hedge_time)
    co_await sleep_for(context_.loop, kMinRelayHedgeDelay);
  call.on_progress = [&] { attempts.hedge_time = context_.loop.get_time() + kTransferHedgeDelay; };
  if (!call.options.is_idle_timeout) {
    call.options.timeout = attempts.deadline - context_.loop.get_time();
    if (call.options.timeout <= 0s) co_return make_error(ErrorCode::kTimeout, "the call timed out");
  }
  const bool is_probe = call.options.use_fresh_connection;
  const bool is_timed = attempts.dial_back == nullptr && is_repair_transfer(call);
  // The nonce makes the attempt fresh. A single-use connection only spares the NAT table.
  call.options.use_fresh_connection &= !call.options.keeps_connection && !is_connected(relay.key);
  attempts.pending_relays.push_back(relay.key);
  const Destination destination{relay.endpoint, relay.key};
  Task<Delivery> attempt =
      attempts.dial_back != nullptr
          ? send_dial_back_request(destination, std::move(call), *attempts.dial_back)
          : call_through_relay(make_context(), destination, std::move(call),
                               key_pair_ ? &*key_pair_ : nullptr);
  const TimePoint start_time = context_.loop.get_time();
  Delivery delivery = co_await attempt;
  const TimePoint now = context_.loop.get_time();
  if (delivery && is_probe) delivery_duration_.add_sample(now - start_time, now);
  if (!delivery && delivery.error().code == ErrorCode::kSyncing) {
    ++attempts.restart_count;
    delivery.error().code = ErrorCode::kBusy;
  }

  const auto record_failure = [&](const PublicKey& key) {
    relay_health_.update_health(key).record_error({.code = ErrorCode::kTimeout}, now);
  };
  const auto position = std::ranges::find(attempts.pending_relays, relay.key);
  if (delivery) {
    attempts.working_relay = relay.key;
    PeerHealth& health = relay_health_.update_health(relay.key);
    is_timed && *delivery ? health.record_success(now - start_time, now) : health.record_success();
    std::for_each(attempts.pending_relays.begin(), position, record_failure);
  } else if (const ErrorCode code = delivery.error().code; code == ErrorCode::kBusy) {
    ++attempts.busy_count;
  } else {
    record_failure(relay.key);
    // A dead relay says nothing about the target, which is about to replace it.
    if (code == ErrorCode::kConnectionFailed && delivery.error().is_answer)
      ++attempts.refusal_count;
  }
  if (!delivery && !is_caused_by_load(delivery.error())) ++attempts.broken_path_count;
  attempts.pending_relays.erase(position);
  co_return delivery;
}

// The dial-back arrives over a round trip before the relay's answer.
Task<Delivery> PeerTransport::send_dial_back_request(Destination relay, RelayedCall call,
                                                     PendingDialBack& dial_back) {
  wire::RequestDialBackRequest request;
  request.set_target_key(call.destination.key->to_bytes());
  request.set_port(dial_back_port_.value_or(0));
  request.set_nonce(dial_back.nonce);
  const CallOptions options{.timeout = call.options.timeout,
                            .use_fresh_connection = call.options.use_fresh_connection};
  std::optional<Result<Reply<wire::RequestDialBackResponse>>> reply;
  Task<> task = store_result(call_rpc(*this, relay, request, options), reply, dial_back.arrived);
  task.start();
  while (!reply && !dial_back.source_address) co_await dial_back.arrived.wait();
  if (dial_back.source_address) co_return Result<CallResult>();
  CO_RETURN_IF_ERROR(*std::move(reply));
  co_return make_error(ErrorCode::kProtocolError, "relay {} confirmed a dial-back that never came",
                       relay.endpoint.to_text());
}

}  // namespace larkspur
