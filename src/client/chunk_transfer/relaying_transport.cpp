#include "client/chunk_transfer/relaying_transport.hpp"

#include <algorithm>

#include "common/core/async.hpp"
#include "common/rpc/rpc.hpp"

namespace larkspur::chunk_transfer {
namespace {

// The shares of the dial budget below which calls are relayed. Transfers keep dialling for longer,
// because a relayed one costs a volunteer another copy. The rest is for the calls that relays fail.
constexpr double kControlDialBudget = 0.5;
constexpr double kTransferDialBudget = 0.25;
constexpr size_t kMinRelayCount = 8;
constexpr int kMaxAttemptCount = 3;
constexpr size_t kMaxTransferCountPerRelay = 16;
constexpr Duration kRouteLifetime = 30s;

}  // namespace

struct RelayingTransport::Call : RelayedCall {
  TimePoint deadline;
};

RelayingTransport::RelayingTransport(const NetworkContext& context, ClientStatistics& statistics)
    : ForwardingTransport(context.transport),
      context_(context),
      statistics_(statistics),
      relays_(context),
      transfer_relays_(context, kMaxTransferCountPerRelay) {}

Task<Result<CallResult>> RelayingTransport::call(Destination destination, MethodId method,
                                                 Message request, CallOptions options) {
  // Most calls take this path, whose coroutine frame is a fraction of the other's.
  if (!destination.record || get_dial_budget() > kControlDialBudget)
    return send_directly(std::move(destination), method, std::move(request), options);
  return call_with_scarce_dials(
      {{std::move(destination), method, std::move(request), options}, {}});
}

Task<Result<CallResult>> RelayingTransport::call_with_scarce_dials(Call call) {
  EventLoop& loop = context_.loop;
  call.deadline = loop.get_time() + call.options.timeout;
  for (int attempt = 0; attempt < kMaxAttemptCount && should_relay(call); ++attempt) {
    const RecordPtr& target = call.destination.record;
    Delivery delivery = co_await run_with_timeout(
        loop, call.deadline - loop.get_time(),
        call.is_transfer() ? relay_transfer(call) : relay_control_call(call));
    if (delivery) {
      ++statistics_.relayed_call_count;
      co_return *std::move(delivery);
    }
    if (delivery.error().code == ErrorCode::kBusy) {
      routes_.erase(target->key);
      continue;
    }
    set_route(target->key, nullptr);
    if (loop.get_time() >= call.deadline) {
      auto error = make_error(ErrorCode::kTimeout, "the relayed request to {} timed out",
                              target->endpoint.to_text());
      error.error().timeout_phase = CallPhase::kRequest;  // No dial of the client's has failed.
      co_return error;
    }
  }
  call.options.timeout = call.deadline - loop.get_time();
  co_return co_await send_directly(std::move(call.destination), call.method,
                                   std::move(call.request), call.options);
}

bool RelayingTransport::should_relay(const Call& call) {
  const RecordPtr& target = call.destination.record;
  if (!target || is_connected(target->key) ||
      get_dial_budget() > (call.is_transfer() ? kTransferDialBudget : kControlDialBudget)) {
    return false;
  }
  const Route* route = find_route(target->key);
  return (route == nullptr || route->relay) && relays_.list_relays().size() >= kMinRelayCount;
}

Task<Delivery> RelayingTransport::relay_transfer(const Call& call) {
  PeerSelector::Lease lease = co_await transfer_relays_.acquire_peer(relays_.list_relays());
  Delivery delivery = co_await send_through(lease.get_record(), call);
  if (!delivery) {
    lease.record_error(delivery.error());
  } else if (*delivery) {
    lease.record_success();
  }
  co_return delivery;
}

Task<Delivery> RelayingTransport::relay_control_call(const Call& call) {
  // The previous relay still has a connection to the target.
  const Route* route = find_route(call.destination.record->key);
  const bool has_relay = route != nullptr && relays_.contains(route->relay->key);
  return send_through(has_relay ? route->relay : relays_.select_next_relay(), call);
}

Task<Delivery> RelayingTransport::send_through(RecordPtr relay, const Call& call) {
  RelayedCall attempt = call;
  attempt.options.timeout = call.deadline - context_.loop.get_time();
  relays_.record_call(relay->key);
  Delivery delivery =
      co_await call_through_relay(context_, get_destination(*relay), std::move(attempt));
  if (!delivery) {
    if (delivery.error().code == ErrorCode::kProtocolError) relays_.remove_relay(relay->key);
    co_return delivery;
  }
  relays_.record_delivery(relay->key);
  set_route(*call.destination.key, std::move(relay));
  co_return delivery;
}

Task<Result<CallResult>> RelayingTransport::send_directly(Destination destination, MethodId method,
                                                          Message request, CallOptions options) {
  const RecordPtr record = destination.record;
  auto result =
      co_await context_.transport.call(std::move(destination), method, std::move(request), options);
  if (result && record) {
    routes_.erase(result->peer_key);
    relays_.offer_node(record);
  }
  co_return result;
}

const RelayingTransport::Route* RelayingTransport::find_route(const PublicKey& target) const {
  const auto entry = routes_.find(target);
  const bool is_current =
      entry != routes_.end() && context_.loop.get_time() - entry->second.time < kRouteLifetime;
  return is_current ? &entry->second : nullptr;
}

void RelayingTransport::set_route(const PublicKey& target, RecordPtr relay) {
  const TimePoint now = context_.loop.get_time();
  routes_[target] = {std::move(relay), now};
  if (now - prune_time_ < kRouteLifetime) return;
  prune_time_ = now;
  std::erase_if(routes_,
                [&](const auto& entry) { return now - entry.second.time >= kRouteLifetime; });
}

}  // namespace larkspur::chunk_transfer
