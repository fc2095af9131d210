#include "common/rpc/relayed_call.hpp"

#include "common/core/async.hpp"
#include "common/rpc/peer_error.hpp"
#include "common/rpc/relay_rpc.hpp"

namespace larkspur {
namespace {

constexpr Duration kStatusInterval = kMaxRelayedCallTimeout / 6;
// Between relay and target. The connections to all its relays share the target's link.
constexpr Duration kMinIdleTimeout = 30s;

// The idle timeout of a transfer with a node behind NAT. The relay stores a payload before it
// forwards it, so the caller sees only its own part of the path, and asks the target about the
// other. Returns once neither has progressed for kMaxRelayedCallTimeout.
Task<Result<Reply<wire::RelayResponse>>> wait_for_stall(NetworkContext context, Destination relay,
                                                        const RelayedCall& call,
                                                        Digest request_digest) {
  wire::GetDeliveryStatusRequest request;
  request.set_request_digest(request_digest.to_bytes());
  const RelayedCall status_call{call.destination,
                                Rpc<wire::GetDeliveryStatusRequest>::kMethod,
                                {request.SerializeAsString(), {}},
                                {.timeout = kMaxRelayedCallTimeout - kStatusInterval,
                                 .flow_index = call.options.flow_index,
                                 .is_idle_timeout = true}};
  for (TimePoint progress_time = context.loop.get_time();
       context.loop.get_time() - progress_time < kMaxRelayedCallTimeout;) {
    const uint64_t progress_count = *call.request.progress_count;
    co_await sleep_for(context.loop, kStatusInterval);
    const Delivery status = co_await call_through_relay(context, relay, status_call);
    if (!status && !status.error().is_answer && status.error().code == ErrorCode::kTimeout)
      co_return std::unexpected(status.error());
    const bool is_running = status && *status &&
                            parse_message<wire::GetDeliveryStatusResponse>((*status)->message.body)
                                .value_or(wire::GetDeliveryStatusResponse())
                                .is_running();
    if (is_running) call.on_progress();
    if (is_running || *call.request.progress_count != progress_count)
      progress_time = context.loop.get_time();
  }
  auto error = make_error(ErrorCode::kTimeout, "the transfer through relay {} has stalled",
                          relay.endpoint.to_text());
  error.error().timeout_phase = CallPhase::kRequest;
  co_return error;
}

}  // namespace

Task<std::string> compute_payload_digest(EventLoop& loop, Payload payload) {
  if (payload.get_size() == 0) co_return std::string();
  auto compute = [payload] { return compute_sha256({payload.get_bytes()}).to_bytes(); };
  co_return co_await run_offloaded(loop, WorkKind::kCompute, std::move(compute));
}

Task<Delivery> call_through_relay(NetworkContext context, Destination relay, RelayedCall call,
                                  const KeyPair* caller_key_pair) {
  const PublicKey target_key = *call.destination.key;
  wire::RelayRequest request;
  if (call.destination.is_relayed()) {
    request.set_target_key(target_key.to_bytes());
  } else {
    request.set_target_record(call.destination.record->encoded);
  }
  request.set_is_idle_timeout(call.options.is_idle_timeout && call.destination.is_relayed());
  const bool has_hidden_progress = request.is_idle_timeout() && call.is_transfer();
  if (has_hidden_progress) call.options.timeout = std::max(call.options.timeout, kMinIdleTimeout);
  request.set_timeout_ms(static_cast<uint32_t>(call.options.timeout / 1ms));
  if (request.is_idle_timeout())
    call.options.timeout = has_hidden_progress ? kMaxCallDuration : kMaxRelayedCallTimeout;
  request.set_expects_payload(call.options.max_response_payload_size > 0);
  wire::DeliverRequest& inner = *request.mutable_request();
  inner.set_method(call.method);
  inner.set_body(std::move(call.request.body));
  inner.set_nonce(context.random.generate_bytes(kRelayNonceSize));
  inner.set_payload_digest(co_await compute_payload_digest(context.loop, call.request.payload));
  inner.set_payload_size(call.request.payload.get_size());
  if (caller_key_pair != nullptr) inner.set_caller_key(caller_key_pair->public_key.to_bytes());
  const Digest request_digest = compute_request_digest(inner);
  if (caller_key_pair != nullptr) {
    wire::RelayedCaller proof;
    proof.set_request_digest(request_digest.to_bytes());
    proof.set_target_key(target_key.to_bytes());
    *inner.mutable_caller_proof() = context.get_codec().sign(*caller_key_pair, proof);
  }

  if (has_hidden_progress) call.request.progress_count = std::make_shared<std::atomic<uint64_t>>();
  auto relayed = detail::parse_reply<wire::RelayResponse>(context.transport.call(
      relay, Rpc<wire::RelayRequest>::kMethod,
      {request.SerializeAsString(), std::move(call.request.payload), call.request.progress_count},
      call.options));
  if (has_hidden_progress) {
    relayed = race(context.loop, std::move(relayed),
                   wait_for_stall(context, relay, call, request_digest));
  }
  CO_ASSIGN_OR_RETURN(auto reply, co_await relayed);
  auto answer = context.get_codec().verify<wire::RelayedAnswer>(target_key, reply.body.answer());
  const std::string payload_digest = co_await compute_payload_digest(context.loop, reply.payload);
  if (!answer || answer->request_digest() != request_digest.get_view() ||
      answer->payload_digest() != payload_digest) {
    co_return make_error(ErrorCode::kProtocolError, "node {} did not sign the relayed answer",
                         call.destination.endpoint.to_text());
  }
  std::string body = std::move(*answer->mutable_body());
  if (!answer->has_error_code()) {
    co_return Result<CallResult>({{std::move(body), std::move(reply.payload)}, target_key});
  }
  co_return Result<CallResult>(make_peer_error(decode_error_code(answer->error_code()), body,
                                               answer->retry_delay_ms() * 1ms));
}

}  // namespace larkspur
