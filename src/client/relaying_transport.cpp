#include "client/relaying_transport.hpp"

#include <algorithm>

#include "core/async.hpp"
#include "rpc/peer_error.hpp"

namespace larkspur::client {
namespace {

// The shares of the dial budget below which calls are relayed. Transfers keep dialling for longer,
// because a relayed one costs a volunteer another copy. The rest is for the calls that relays fail.
constexpr double kControlDialBudget = 0.5;
constexpr double kTransferDialBudget = 0.25;
constexpr size_t kMinRelayCount = 8;
constexpr int kMaxAttemptCount = 3;
constexpr size_t kMaxTransferCountPerRelay = 16;
constexpr Duration kRouteLifetime = 30s;
// Bounds what a relay's unsigned claim can do to the transfer window.
constexpr Duration kMaxRelayDelay = 3s;
constexpr int kDelayWindowSize = 64;

Result<Result<CallResult>> open_answer(const StatementCodec& codec, const NodeRecord& target,
                                       const wire::DeliverRequest& request,
                                       Reply<wire::RelayResponse> reply) {
  auto answer = codec.verify<wire::RelayedAnswer>(target.key, reply.body.answer());
  if (!answer || answer->request_digest() != compute_request_digest(request).get_view()) {
    return make_error(ErrorCode::kProtocolError, "node {} did not sign the relayed answer",
                      target.endpoint.to_text());
  }
  std::string body = std::move(*answer->mutable_body());
  if (!answer->has_error_code()) {
    return Result<CallResult>({{std::move(body), std::move(reply.payload)}, target.key});
  }
  return Result<CallResult>(make_peer_error(decode_error_code(answer->error_code()), body,
                                            answer->retry_delay_ms() * 1ms));
}

}  // namespace

struct RelayingTransport::Call {
  bool is_transfer() const {
    return request.payload.get_size() > 0 || options.max_response_payload_size > 0;
  }

  Destination destination;
  MethodId method;
  Message request;
  CallOptions options;
  TimePoint deadline;
};

RelayingTransport::RelayingTransport(const NetworkContext& context, ClientStatistics& statistics)
    : ForwardingTransport(context.transport),
      context_(context),
      statistics_(statistics),
      relays_(context),
      transfer_relays_(context, kMaxTransferCountPerRelay),
      relay_delay_(0s, kDelayWindowSize) {}

Task<Result<CallResult>> RelayingTransport::call(Destination destination, MethodId method,
                                                 Message request, CallOptions options) {
  EventLoop& loop = context_.loop;
  Call call{std::move(destination), method, std::move(request), options,
            loop.get_time() + options.timeout};
  for (int attempt = 0; attempt < kMaxAttemptCount && should_relay(call); ++attempt) {
    const RecordPtr& target = call.destination.record;
    Delivery delivery = co_await run_with_timeout(
        loop, call.deadline - loop.get_time(),
        call.is_transfer() ? relay_transfer(call) : relay_control_call(call));
    if (delivery) {
      ++statistics_.relayed_call_count;
      if (!*delivery && delivery->error().code == ErrorCode::kHashMismatch) {
        report_corrupt_payload(target->key);
      }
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
  co_return co_await send_directly(std::move(call));
}

void RelayingTransport::report_corrupt_payload(const PublicKey& target) {
  const Route* route = find_route(target);
  if (route == nullptr || !route->relay) return;
  relays_.remove_relay(route->relay->key);
  set_route(target, nullptr);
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

Task<RelayingTransport::Delivery> RelayingTransport::relay_transfer(const Call& call) {
  PeerSelector::Lease lease = co_await transfer_relays_.acquire_peer(relays_.list_relays());
  Delivery delivery = co_await send_through(lease.get_record(), call);
  if (!delivery) {
    lease.record_error(delivery.error());
  } else if (*delivery) {
    lease.record_success();
  }
  co_return delivery;
}

Task<RelayingTransport::Delivery> RelayingTransport::relay_control_call(const Call& call) {
  // The previous relay still has a connection to the target.
  const Route* route = find_route(call.destination.record->key);
  const bool has_relay = route != nullptr && relays_.contains(route->relay->key);
  return send_through(has_relay ? route->relay : relays_.select_next_relay(), call);
}

Task<RelayingTransport::Delivery> RelayingTransport::send_through(RecordPtr relay,
                                                                  const Call& call) {
  const NodeRecord& target = *call.destination.record;
  CallOptions options = call.options;
  options.timeout = call.deadline - context_.loop.get_time();
  wire::RelayRequest request;
  request.set_target_record(target.encoded);
  request.mutable_request()->set_method(call.method);
  request.mutable_request()->set_body(call.request.body);
  request.mutable_request()->set_nonce(context_.random.generate_bytes(kRelayNonceSize));
  request.set_timeout_ms(static_cast<uint32_t>(options.timeout / 1ms));
  request.set_expects_payload(options.max_response_payload_size > 0);

  relays_.record_call(relay->key);
  CO_ASSIGN_OR_RETURN(auto reply, co_await call_rpc(context_.transport, get_destination(*relay),
                                                    request, options, call.request.payload));
  const Duration delay = std::min<Duration>(reply.body.call_duration_ms() * 1ms, kMaxRelayDelay);
  Delivery delivery =
      open_answer(context_.get_codec(), target, request.request(), std::move(reply));
  if (!delivery) {
    relays_.remove_relay(relay->key);
    co_return delivery;
  }
  if (call.is_transfer()) relay_delay_.add_sample(delay);
  relays_.record_delivery(relay->key);
  set_route(target.key, std::move(relay));
  co_return delivery;
}

Task<Result<CallResult>> RelayingTransport::send_directly(Call call) {
  if (call.is_transfer()) relay_delay_.add_sample(0s);
  call.options.timeout = call.deadline - context_.loop.get_time();
  auto result = co_await context_.transport.call(call.destination, call.method,
                                                 std::move(call.request), call.options);
  if (result && call.destination.record) {
    routes_.erase(result->peer_key);
    relays_.offer_node(call.destination.record);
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

}  // namespace larkspur::client
