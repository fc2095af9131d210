#include "rpc/relayed_call.hpp"

#include "core/async.hpp"
#include "rpc/peer_error.hpp"
#include "rpc/relay_rpc.hpp"

namespace larkspur {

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
  request.set_timeout_ms(static_cast<uint32_t>(call.options.timeout / 1ms));
  if (call.options.is_idle_timeout && call.destination.is_relayed()) {
    // The relay stores a payload before it forwards it, so only the relay sees the progress.
    request.set_is_idle_timeout(true);
    call.options.timeout = kMaxRelayedCallTimeout;
  }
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

  CO_ASSIGN_OR_RETURN(auto reply, co_await call_rpc(context.transport, relay, request, call.options,
                                                    std::move(call.request.payload)));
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
