#include "node/membership/relay_links.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"
#include "common/core/hedge.hpp"
#include "common/rpc/address_scope.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "common/rpc/relayed_call.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kOptionCount = 16;
constexpr size_t kRelayHealthCapacity = 64;

}  // namespace

RelayLinks::RelayLinks(LocalView& view, Discovery& discovery, const SeedList& seeds)
    : view_(view),
      discovery_(discovery),
      seeds_(seeds),
      relay_health_(kRelayHealthCapacity, PeerHealth(kCandidateBackoff)),
      expedited_(view.context.loop),
      scope_(view.context.loop) {}

void RelayLinks::set_enabled(bool is_enabled) {
  if (std::exchange(is_enabled_, is_enabled) == is_enabled) return;
  is_searching_ = is_enabled;
  scope_.cancel_all();
  links_.clear();
  former_relays_ = std::exchange(route_, {}).relays;
  scope_.spawn(is_enabled ? run_renewals() : keep_former_relays());
  if (is_enabled) scope_.spawn(check_handshakes());
}

bool RelayLinks::is_relay(const PublicKey& key) const {
  return has_relay(*view_.get_own_record(), key) ||
         std::ranges::count(former_relays_, key, &RelayAddress::key) > 0;
}

Task<> RelayLinks::keep_former_relays() {
  const TimePoint end_time = view_.get_time() + kMaxGracePeriod;
  while (!former_relays_.empty() && view_.get_time() < end_time) {
    std::vector<Task<Result<IpAddress>>> requests;
    requests.reserve(former_relays_.size());
    for (const RelayAddress& relay : former_relays_)
      requests.push_back(request_reservation({relay.endpoint, relay.key}, false));
    co_await gather(view_.context.loop, std::move(requests));
    co_await sleep_for(view_.context.loop, kRelayRenewalInterval);
  }
  former_relays_.clear();
}

Task<> RelayLinks::run_renewals() {
  Random& random = view_.context.random;
  Backoff backoff(kSeedHedgeDelay, kRelayRenewalInterval);
  while (true) {
    const bool are_replaced =
        co_await race(view_.context.loop, renew_links(), replace_silent_relays());
    if (!are_replaced && links_.size() < kMaxRelayCount) {
      std::ignore =
          co_await run_with_timeout(view_.context.loop, 2 * kProbeTimeout, replace_lost_relays());
    }
    if (links_.size() < route_.relays.size()) backoff.reset();
    is_searching_ = false;
    update_route();
    on_renewal();
    const bool is_complete = links_.size() == kMaxRelayCount;
    co_await sleep_for(view_.context.loop, kSeedHedgeDelay);
    co_await expedited_.wait_for(random.add_jitter(
        (is_complete ? kRelayRenewalInterval : backoff.take_delay()) - kSeedHedgeDelay));
  }
}

// The whole section must learn of each new relay, which would add to the load that made one slow.
Task<bool> RelayLinks::renew_links() {
  std::vector<Link> slow_links;
  TaskScope renewals(view_.context.loop);
  std::erase_if(links_,
                [&](const Link& link) { return view_.revocations.is_revoked(link.relay->id); });
  for (Link& link : std::exchange(links_, {}))
    renewals.spawn(renew_link(std::move(link), slow_links));
  co_await renewals.wait_for_all();
  if (links_.empty() && (!view_.health.is_overloaded() || needs_dial())) co_return false;
  for (Link& link : slow_links) {
    if (view_.suspects_overload(link.relay->id.get_prefix())) link.renewal_time = view_.get_time();
    if (view_.get_time() - link.renewal_time > kSlowRelayGracePeriod ||
        links_.size() == kMaxRelayCount || has_link_in_domain_of(*link.relay)) {
      continue;
    }
    record_coverage<"relay_links.slow_relay_kept">();
    links_.push_back(std::move(link));
  }
  co_return false;
}

// While no relay works, the monitors' probes fail. So the search awaits no timeout of a renewal,
// and its first results are published.
Task<bool> RelayLinks::replace_silent_relays() {
  const Duration delay = view_.health.get_hedge_delay() + kSeedHedgeDelay;
  co_await sleep_for(view_.context.loop, delay);
  if (links_.empty() && !view_.health.is_near_overload()) {
    std::ignore = co_await run_with_timeout(view_.context.loop, delay, replace_lost_relays());
    const auto is_new = [&](const Link& link) { return !is_relay(link.relay->key); };
    if (std::ranges::any_of(links_, is_new)) co_return true;
  }
  co_await std::suspend_always();
  co_return false;
}

Task<> RelayLinks::renew_link(Link link, std::vector<Link>& slow_links) {
  // A connection to a relay's new address would otherwise renew a route that names its old one.
  if (RecordPtr peer = view_.find_peer(link.relay->id);
      peer && !peer->is_relayed() && peer->sequence > link.relay->sequence) {
    link.relay = std::move(peer);
  }
  const Result<> result = co_await add_link(link.relay);
  if (result) co_return;
  const bool is_slow =
      view_.context.transport.is_connected(link.relay->key)
          ? result.error().code == ErrorCode::kTimeout || result.error().code == ErrorCode::kBusy
          : view_.health.is_near_overload() && is_caused_by_load(result.error());
  if (is_slow) slow_links.push_back(std::move(link));
}

// After a mass failure most options are dead, so none is awaited.
Task<Result<>> RelayLinks::try_options(std::vector<RecordPtr> options) {
  std::vector<Task<Result<>>> attempts;
  for (RecordPtr& relay : select_relays(std::move(options)))
    attempts.push_back(add_link(std::move(relay)));
  if (attempts.empty()) co_return make_error(ErrorCode::kUnavailable, "no node can be a relay");
  const Duration hedge_delay = view_.health.is_overloaded()
                                   ? view_.health.get_hedge_delay()
                                   : kRedialDelay + view_.health.get_path_delay() / 4;
  co_return co_await run_hedged(view_.context.loop, hedge_delay, std::move(attempts));
}

Task<Result<>> RelayLinks::add_link(RecordPtr relay) {
  std::vector<Task<Result<Link>>> attempts;
  attempts.push_back(reserve_relay(relay, needs_dial()));
  if (!view_.health.is_near_overload()) attempts.push_back(reserve_relay(relay, true));
  const Duration hedge_delay = view_.health.get_hedge_delay();
  const Duration timeout = kProbeTimeout + view_.health.get_path_delay();
  auto link =
      co_await run_with_timeout(view_.context.loop, timeout,
                                run_hedged(view_.context.loop, hedge_delay, std::move(attempts)));
  if (link) {
    record_observed_address(link->observed_address);
    if (links_.size() < kMaxRelayCount && !has_link_in_domain_of(*relay))
      links_.push_back(*std::move(link));
    if (links_.size() == kMaxRelayCount) co_return {};
    co_return make_error(ErrorCode::kUnavailable, "the node has only {} relays", links_.size());
  }
  record_coverage<"relay_links.relay_failed">();
  spdlog::debug("cannot use relay {}: {}", relay->endpoint.to_text(), link.error().message);
  relay_health_.update_health(relay->key)
      .record_error({.code = ErrorCode::kConnectionFailed}, view_.get_time());
  co_return std::unexpected(link.error());
}

// A member's table has verified relays. A joining node looks some up in its section, whose nodes
// make most of the calls to it.
Task<Result<>> RelayLinks::replace_lost_relays() {
  Random& random = view_.context.random;
  if (co_await try_options(view_.table.get_index().sample_dialable(random, kOptionCount)))
    co_return {};
  const AddressRange section =
      view_.table.get_own_subtree(view_.context.get_parameters().section_depth);
  const Position target = section.first | (random() & (section.get_last() ^ section.first));
  if (const auto state = co_await discovery_.find_members(target)) {
    if (co_await try_options(state->get_ranking())) co_return {};
  }
  co_return co_await try_options(seeds_.list_usable_records());
}

// Dial-backs need new connections, so the open ones keep a node relayed only while it can dial.
Task<> RelayLinks::check_handshakes() {
  EventLoop& loop = view_.context.loop;
  for (size_t index = 0;; ++index) {
    co_await sleep_for(loop, view_.context.random.add_jitter(kSelfCheckInterval));
    if (route_.relays.empty() || view_.health.is_overload_corroborated()) continue;
    const RelayAddress relay = route_.relays[index % route_.relays.size()];
    has_failed_dial_ =
        !co_await run_with_timeout(loop, view_.health.get_hedge_delay(),
                                   request_reservation({relay.endpoint, relay.key}, true, true));
    if (has_failed_dial_) expedite_renewal();
  }
}

bool RelayLinks::needs_dial() const {
  return has_failed_dial_ && !view_.health.is_overload_corroborated();
}

bool RelayLinks::share_failure_domain(const NodeRecord& left, const NodeRecord& right) const {
  return view_.context.get_parameters().failure_domain == FailureDomain::kSubnet
             ? get_failure_domain(left) == get_failure_domain(right)
             : left.id == right.id;
}

bool RelayLinks::has_link_in_domain_of(const NodeRecord& relay) const {
  return std::ranges::any_of(
      links_, [&](const Link& link) { return share_failure_domain(*link.relay, relay); });
}

std::vector<RecordPtr> RelayLinks::select_relays(std::vector<RecordPtr> options) const {
  std::ranges::shuffle(options, view_.context.random);
  std::ranges::partition(options,
                         [](const RecordPtr& node) { return node->endpoint.address.is_v4(); });
  std::vector<RecordPtr> selected;
  for (RecordPtr& option : options) {
    const auto fails_together = [&](const RecordPtr& other) {
      return share_failure_domain(*other, *option);
    };
    if (selected.size() < kOptionCount && !option->is_relayed() &&
        is_valid_destination(option->endpoint) && option->id != view_.get_own_record()->id &&
        !view_.revocations.is_revoked(option->id) &&
        !relay_health_.get_health(option->key).is_backing_off(view_.get_time()) &&
        !has_link_in_domain_of(*option) && std::ranges::none_of(selected, fails_together)) {
      selected.push_back(std::move(option));
    }
  }
  return selected;
}

Task<Result<IpAddress>> RelayLinks::request_reservation(Destination destination,
                                                        bool use_fresh_connection,
                                                        bool needs_handshake) {
  wire::ReserveRelayRequest request;
  request.set_sender_record(view_.get_own_record()->encoded);
  const CallOptions options{
      .timeout = kProbeTimeout,
      .use_fresh_connection = use_fresh_connection,
      .keeps_connection =
          !needs_handshake || !view_.context.transport.is_connected(*destination.key)};
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await call_rpc(view_.context.transport, destination, request, options));
  CO_ASSIGN_OR_RETURN(const Endpoint observed, decode_endpoint(reply.body.observed_address(), 1));
  // It would also give this node the gateway's address for each dial-back and hole punch.
  if (is_rewritten_source(observed.address, destination.endpoint.address))
    co_return make_error(ErrorCode::kUnavailable, "it does not see the addresses of its callers");
  co_return observed.address;
}

// A new connection shows that callers can dial the relay, and the call through it that it
// delivers.
Task<Result<RelayLinks::Link>> RelayLinks::reserve_relay(RecordPtr relay,
                                                         bool use_fresh_connection) {
  const Destination destination = get_destination(*relay);
  const bool needs_handshake = use_fresh_connection && needs_dial();
  CO_ASSIGN_OR_RETURN(
      const IpAddress observed_address,
      co_await request_reservation(destination, use_fresh_connection, needs_handshake));
  if (needs_handshake) has_failed_dial_ = false;
  // Any signed answer will do, so the call has no valid method.
  RelayedCall call{.options = {.timeout = kProbeTimeout}};
  call.destination.key = view_.get_own_record()->key;
  call.destination.route.relays.push_back({relay->endpoint, relay->key});
  CO_RETURN_IF_ERROR(co_await call_through_relay(view_.context, destination, std::move(call)));
  co_return Link{std::move(relay), observed_address, view_.get_time()};
}

void RelayLinks::record_observed_address(const IpAddress& address) {
  const IpAddress previous = std::exchange(last_observed_address_, address);
  if (address.get_subnet() != previous.get_subnet() &&
      get_address_pool(address) == get_address_pool(previous)) {
    address_pool_end_time_ = view_.get_time() + kHistoryLifetime;
  }
  if (get_failure_domain(address, route_) != get_failure_domain(address_, route_) ||
      (previous == address_ && address != address_ && !route_.has_address_pool))
    expedite_renewal();
}

void RelayLinks::update_route() {
  std::ranges::sort(links_, {}, [](const Link& link) { return link.relay->id; });
  route_ = {.has_address_pool = !links_.empty() && view_.get_time() < address_pool_end_time_};
  const auto count_observers = [&](const IpAddress& address) {
    return std::ranges::count(links_, get_failure_domain(address, route_), [&](const Link& link) {
      return get_failure_domain(link.observed_address, route_);
    });
  };
  for (const Link& link : links_) {
    route_.relays.push_back({link.relay->endpoint, link.relay->key});
    if (count_observers(link.observed_address) > count_observers(address_)) {
      address_ = link.observed_address;
    }
  }
  // Hole punches dial the exact address. Behind a NAT that changes it with each connection, the
  // relays disagree, and the record stays as it is.
  const auto has_first_address = [&](const Link& link) {
    return link.observed_address == links_.front().observed_address;
  };
  if (!links_.empty() && !route_.has_address_pool && std::ranges::all_of(links_, has_first_address))
    address_ = links_.front().observed_address;
}

}  // namespace larkspur::membership
