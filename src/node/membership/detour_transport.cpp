#include "node/membership/detour_transport.hpp"

#include "common/core/async.hpp"
#include "common/core/hedge.hpp"
#include "common/rpc/routing_rpc.hpp"
#include "node/membership/delivery_service.hpp"

namespace larkspur::membership {
namespace {

// One dishonest sibling must not keep a closed port in the table.
constexpr size_t kConfirmerCount = 2;
constexpr size_t kMaxRelayAttemptCount = 3 * kConfirmerCount;

}  // namespace

Task<Result<CallResult>> DetourTransport::call(Destination destination, MethodId method,
                                               Message request, CallOptions options) {
  auto entry = destination.key ? detours_.find(*destination.key) : detours_.end();
  const bool is_probe = options.use_fresh_connection && method == Rpc<wire::PingRequest>::kMethod;
  if (entry != detours_.end() &&
      (destination.is_relayed() || destination.endpoint != entry->second.target->endpoint)) {
    if (is_probe) detours_.erase(entry);
    entry = detours_.end();
  }
  if (entry == detours_.end() || !destination.may_dial || !is_deliverable(method) ||
      (!is_probe && (options.use_fresh_connection || is_connected(entry->first) ||
                     entry->second.relays.empty()))) {
    return ForwardingTransport::call(std::move(destination), method, std::move(request), options);
  }
  destination.record = entry->second.target;
  RelayedCall call{std::move(destination), method, std::move(request), options};
  return is_probe ? probe_target(std::move(call))
                  : call_through_relays(entry->second.relays, std::move(call));
}

bool DetourTransport::permit_detour(const RecordPtr& candidate) {
  if (candidate->is_relayed() || !view_.table.is_sibling(*candidate) ||
      view_.health.is_overloaded() || view_.is_outbound_blocked || has_detour(candidate->key) ||
      !may_be_running(*candidate)) {
    return false;
  }
  std::erase_if(detours_, [&](const auto& entry) { return !may_be_running(*entry.second.target); });
  return detours_.insert_or_assign(candidate->key, Detour{candidate}).second;
}

bool DetourTransport::may_be_running(const NodeRecord& target) const {
  return view_.find_peer(target.id) || view_.has_sign_of_life(target) ||
         view_.undialable_peers.has_lasting_failure(target);
}

// A failure has the error of the direct dial, which is what the failure detector judges.
Task<Result<CallResult>> DetourTransport::probe_target(RelayedCall call) {
  const RecordPtr target = call.destination.record;
  call.options.timeout /= 2;
  auto direct_result =
      co_await ForwardingTransport::call(call.destination, call.method, call.request, call.options);
  if (!direct_result) {
    // The relays are dialled too, so a node that can dial nobody takes no detour.
    std::vector<RecordPtr> confirmers;
    std::vector<Task<Result<CallResult>>> attempts;
    for (RecordPtr& relay : view_.table.get_index().sample_dialable(
             view_.context.random, kMaxRelayAttemptCount + detours_.size(),
             view_.table.get_sibling_range())) {
      if (!detours_.contains(relay->key) && attempts.size() < kMaxRelayAttemptCount)
        attempts.push_back(probe_through_relay(std::move(relay), call, confirmers));
    }
    if (attempts.size() >= kConfirmerCount) {
      EventLoop& loop = view_.context.loop;
      auto result = co_await run_with_timeout(loop, call.options.timeout,
                                              run_hedged(loop, kRedialDelay, std::move(attempts)));
      if (result) {
        detours_[target->key] = {target, std::move(confirmers)};
        co_return result;
      }
    }
  }
  if (direct_result || !view_.find_peer(target->id)) detours_.erase(target->key);
  co_return direct_result;
}

Task<Result<CallResult>> DetourTransport::probe_through_relay(RecordPtr relay, RelayedCall call,
                                                              std::vector<RecordPtr>& confirmers) {
  CO_ASSIGN_OR_RETURN(CallResult answer,
                      co_await call_through_relays(std::vector(1, relay), std::move(call)));
  confirmers.push_back(std::move(relay));
  if (confirmers.size() >= kConfirmerCount) co_return answer;
  co_return make_error(ErrorCode::kUnavailable, "only one sibling has dialled the node");
}

Task<Result<CallResult>> DetourTransport::call_through_relays(std::vector<RecordPtr> relays,
                                                              RelayedCall call) {
  Delivery delivery = make_error(ErrorCode::kConnectionFailed, "no sibling has dialled {}",
                                 call.destination.endpoint.to_text());
  for (const RecordPtr& relay : relays) {
    if (!view_.find_peer(relay->id)) continue;
    delivery = co_await call_through_relay(view_.context, get_destination(*relay), call,
                                           &view_.own.get_key_pair());
    if (delivery) co_return *std::move(delivery);
    if (delivery.error().code == ErrorCode::kTimeout) break;
  }
  delivery.error().is_answer = false;
  co_return std::unexpected(std::move(delivery.error()));
}

}  // namespace larkspur::membership
