#include "client/chunk_transfer/fallback_transport.hpp"

#include "client/chunk_transfer/read_timers.hpp"
#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"
#include "common/rpc/error_class.hpp"
#include "common/rpc/replication_rpc.hpp"

namespace larkspur::chunk_transfer {
namespace {

// Of a dial before the search starts, and of the search.
constexpr Duration kStallTimeout = 3s;
static_assert(2 * kStallTimeout < kProbeCallTimeout, "a challenge has time left for the relay");
constexpr int kMaxBusyRelayCount = 3;
// A relay reserves memory for a whole chunk even for a block, and refuses a burst of them.
constexpr uint64_t kMaxTransferCount = 2;

}  // namespace

FallbackTransport::FallbackTransport(const NetworkContext& context)
    : ForwardingTransport(context.transport),
      context_(context),
      relays_(context),
      transfer_slots_(context.loop, kMaxTransferCount),
      tasks_(context.loop) {}

Task<Result<CallResult>> FallbackTransport::call(Destination destination, MethodId method,
                                                 Message request, CallOptions options) {
  if (destination.record) {
    if (!is_connected(destination.record->key))
      return call_unconnected({std::move(destination), method, std::move(request), options});
    relays_.offer_node(destination.record);
  }
  return context_.transport.call(std::move(destination), method, std::move(request), options);
}

Task<Result<CallResult>> FallbackTransport::call_unconnected(RelayedCall call) {
  const RecordPtr target = call.destination.record;
  if (!find_known_relay(target->key)) {
    const TimePoint start_time = context_.loop.get_time();
    auto attempt = call_directly(call);
    // Transfers fill the client's link, and so stall their own dials.
    if (!call.is_transfer())
      attempt = race(context_.loop, std::move(attempt), wait_for_stalled_dial(target));
    auto result = co_await attempt;
    if (result) co_return *std::move(result);
    call.options.timeout -= context_.loop.get_time() - start_time;
  }
  Semaphore::Permit slot;
  if (call.is_transfer()) slot = co_await transfer_slots_.acquire();
  const RecordPtr relay = find_known_relay(target->key);
  Delivery delivery = make_error(ErrorCode::kConnectionFailed, "it has failed");
  if (relay)
    delivery = co_await call_through_relay(context_, get_destination(*relay), std::move(call));
  if (delivery) {
    record_coverage<"client.relayed_for_lack_of_path">();
    co_return *std::move(delivery);
  }
  if (delivery.error().code == ErrorCode::kBusy) co_return std::unexpected(delivery.error());
  if (relay && find_known_relay(target->key) == relay) searches_.erase(target->key);
  co_return make_error(ErrorCode::kConnectionFailed,
                       "cannot dial {}, or reach it through a relay: {}",
                       target->endpoint.to_text(), delivery.error().message);
}

Task<std::optional<Result<CallResult>>> FallbackTransport::call_directly(const RelayedCall& call) {
  const TimePoint deadline = context_.loop.get_time() + call.options.timeout;
  auto result =
      co_await context_.transport.call(call.destination, call.method, call.request, call.options);
  if (result || result.error().is_answer) relays_.offer_node(call.destination.record);
  if (result || classify_error(result.error()) != ErrorClass::kUnreachable) co_return result;
  // If this call has no time left, the search serves the next one.
  const SharedResult<void> search = start_search(call.destination.record);
  if (context_.loop.get_time() + kStallTimeout < deadline && co_await search.wait_for_result())
    co_return std::nullopt;
  co_return result;
}

Task<std::optional<Result<CallResult>>> FallbackTransport::wait_for_stalled_dial(RecordPtr target) {
  co_await sleep_for(context_.loop, kStallTimeout);
  // Once the dial has succeeded, the request is on its way.
  if (is_connected(target->key) || !co_await start_search(target).wait_for_result() ||
      is_connected(target->key)) {
    Condition cancelled(context_.loop);
    co_await cancelled.wait();
  }
  co_return std::nullopt;
}

RecordPtr FallbackTransport::find_known_relay(const PublicKey& target_key) const {
  const auto search = searches_.find(target_key);
  const bool is_current =
      search != searches_.end() && context_.loop.get_time() < search->second.expiry_time;
  return is_current ? search->second.relay : nullptr;
}

SharedResult<void> FallbackTransport::start_search(const RecordPtr& target) {
  const TimePoint now = context_.loop.get_time();
  std::erase_if(searches_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  const Duration lifetime = relays_.list_relays().empty() ? 0s : kConditionLifetime;
  const auto [search, is_new] = searches_.try_emplace(
      target->key, SharedResult<void>(context_.loop), nullptr, now + lifetime);
  if (is_new) {
    tasks_.spawn(
        forward_result(run_with_timeout(context_.loop, kStallTimeout, search_relays(target)),
                       search->second.result));
  }
  return search->second.result;
}

// A small request comes first, or a chunk for a stopped node would cross the client's link in vain.
Task<Result<>> FallbackTransport::search_relays(RecordPtr target) {
  const RelayedCall probe{get_relayable_destination(target),
                          Rpc<wire::GetRepairStatusRequest>::kMethod,
                          {},
                          {.timeout = kStallTimeout}};
  for (int count = 0; count < kMaxBusyRelayCount && !relays_.list_relays().empty(); ++count) {
    const RecordPtr relay = relays_.select_next_relay();
    const Delivery delivery = co_await call_through_relay(context_, get_destination(*relay), probe);
    if (!delivery && delivery.error().code == ErrorCode::kBusy) continue;
    CO_RETURN_IF_ERROR(delivery);
    if (const auto search = searches_.find(target->key); search != searches_.end())
      search->second.relay = relay;
    co_return {};
  }
  co_return make_busy_error("no connected node has room for a relayed call");
}

}  // namespace larkspur::chunk_transfer
