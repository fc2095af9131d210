#include "node/membership/delivery_service.hpp"

#include <array>

#include "common/core/scope_exit.hpp"
#include "common/rpc/punch_rpc.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kMaxDialBackCount = 48;
// A dial-back that queues for the budget arrives after its caller has given up, and is repeated.
constexpr double kMinDialBudget = 0.125;
// It exceeds the budget that an admission needs, so that dial-backs cannot starve a join.
constexpr double kMinJoiningDialBudget = 0.75;

// These methods concern the connection on which they arrive, or would nest.
constexpr std::array kUndeliverableMethods = {Rpc<wire::ListContactsRequest>::kMethod,
                                              Rpc<wire::CheckReachabilityRequest>::kMethod,
                                              Rpc<wire::DeliverNonceRequest>::kMethod,
                                              Rpc<wire::ReserveRelayRequest>::kMethod,
                                              Rpc<wire::RequestDialBackRequest>::kMethod,
                                              Rpc<wire::DialBackRequest>::kMethod,
                                              Rpc<wire::CompleteDialBackRequest>::kMethod,
                                              Rpc<wire::RelayRequest>::kMethod,
                                              Rpc<wire::DeliverRequest>::kMethod,
                                              Rpc<wire::RequestPunchRequest>::kMethod,
                                              Rpc<wire::PunchRequest>::kMethod};

// The request inside a DeliverRequest.
class DeliveredRequest final : public IncomingRequest {
 public:
  DeliveredRequest(EventLoop& loop, IncomingRequest& outer, const wire::DeliverRequest& request,
                   const PublicKey& caller_key)
      : loop_(loop), outer_(outer), payload_digest_(request.payload_digest()) {
    method = static_cast<MethodId>(request.method());
    // An anonymous caller is a client, and must not use the repair priorities.
    priority =
        request.has_caller_proof() ? outer.priority : std::min(outer.priority, Priority::kClient);
    body = request.body();
    payload_size = outer.payload_size;
    peer_key = caller_key;
    peer_endpoint = outer.peer_endpoint;
    if (payload_size != request.payload_size()) relay_result = make_corruption_error();
  }

  Task<Result<Payload>> read_payload() override {
    Result<Payload> payload = co_await outer_.read_payload();
    if (payload) {
      const std::string digest = co_await compute_payload_digest(loop_, *payload);
      if (digest != payload_digest_) payload = make_corruption_error();
    }
    if (!payload) relay_result = std::unexpected(payload.error());
    co_return payload;
  }

  // An error here is the relay's, so it must not become the target's signed answer.
  Result<> relay_result;

 private:
  static std::unexpected<Error> make_corruption_error() {
    return make_error(ErrorCode::kHashMismatch, "the relayed payload does not match its digest");
  }

  EventLoop& loop_;
  IncomingRequest& outer_;
  std::string_view payload_digest_;
};

}  // namespace

bool is_deliverable(MethodId method) {
  return std::ranges::count(kUndeliverableMethods, method) == 0;
}

DeliveryService::DeliveryService(const LocalView& view, PeerTransport& transport, RpcServer& server)
    : view_(view), transport_(transport), server_(server) {
  server.add_method(this, &DeliveryService::deliver_request);
  server.add_method(this, &DeliveryService::get_delivery_status);
  server.add_method(this, &DeliveryService::dial_back);
  server.add_method(this, &DeliveryService::complete_dial_back);
}

Task<Result<Reply<wire::DeliverResponse>>> DeliveryService::deliver_request(
    const wire::DeliverRequest& request, IncomingRequest& incoming) {
  if (!std::in_range<MethodId>(request.method()) ||
      !is_deliverable(static_cast<MethodId>(request.method()))) {
    co_return make_error(ErrorCode::kInvalidArgument, "method {} cannot be relayed",
                         request.method());
  }
  const Digest digest = compute_request_digest(request);
  CO_ASSIGN_OR_RETURN(const PublicKey caller_key,
                      identify_caller(request, digest, incoming.peer_key));
  DeliveredRequest delivered(view_.context.loop, incoming, request, caller_key);
  CO_RETURN_IF_ERROR(delivered.relay_result);
  std::erase_if(deliveries_, [](const auto& entry) { return entry.second.expired(); });
  const auto delivery = std::make_shared<const Digest>(digest);
  deliveries_[digest] = delivery;
  Result<Message> response = co_await server_.handle_request(delivered);
  CO_RETURN_IF_ERROR(delivered.relay_result);
  Reply<wire::DeliverResponse> reply;
  wire::RelayedAnswer answer;
  answer.set_request_digest(digest.to_bytes());
  if (response) {
    answer.set_body(std::move(response->body));
    reply.payload = response->payload.attach_resource(delivery);
    answer.set_payload_digest(co_await compute_payload_digest(view_.context.loop, reply.payload));
  } else {
    answer.set_body(response.error().message);
    answer.set_error_code(std::to_underlying(response.error().code));
    answer.set_retry_delay_ms(static_cast<uint32_t>(response.error().retry_delay / 1ms));
  }
  *reply.body.mutable_answer() = view_.context.get_codec().sign(view_.own.get_key_pair(), answer);
  co_return reply;
}

Task<Result<wire::GetDeliveryStatusResponse>> DeliveryService::get_delivery_status(
    const wire::GetDeliveryStatusRequest& request, IncomingRequest& /*incoming*/) {
  CO_ASSIGN_OR_RETURN(const auto digest,
                      parse_id<Digest>(request.request_digest(), "request_digest"));
  const auto entry = deliveries_.find(digest);
  wire::GetDeliveryStatusResponse response;
  response.set_is_running(entry != deliveries_.end() && !entry->second.expired());
  co_return response;
}

// The anonymous callers of one relay share a key for their limits. It is not the relay's own, which
// has the rights of a peer.
Result<PublicKey> DeliveryService::identify_caller(const wire::DeliverRequest& request,
                                                   const Digest& digest,
                                                   const PublicKey& relay_key) const {
  if (request.caller_key().empty() && !request.has_caller_proof()) {
    return PublicKey{compute_sha256({relay_key.get_view()}).bytes};
  }
  ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(request.caller_key(), "caller_key"));
  ASSIGN_OR_RETURN(const auto proof, view_.context.get_codec().verify<wire::RelayedCaller>(
                                         key, request.caller_proof()));
  if (proof.request_digest() == digest.get_view() &&
      proof.target_key() == view_.get_own_record()->key.get_view()) {
    return key;
  }
  return make_error(ErrorCode::kPermissionDenied, "caller_proof is for another request or target");
}

Task<Result<wire::DialBackResponse>> DeliveryService::dial_back(
    const wire::DialBackRequest& request, IncomingRequest& incoming) {
  if (!is_relay(incoming.peer_key)) {
    co_return make_error(ErrorCode::kConnectionFailed, "the caller is not a relay of this node");
  }
  CO_ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(request.caller_key(), "caller_key"));
  CO_ASSIGN_OR_RETURN(const Endpoint endpoint,
                      decode_endpoint(request.ip_address(), request.port()));
  const RecordPtr peer = view_.find_sibling(key);
  // The connection on which this node has just admitted the caller is as good as a new one.
  const bool has_just_dialled =
      peer && transport_.is_connected(key) && view_.was_admitted_recently(peer->id.get_prefix());
  const bool has_budget =
      has_just_dialled ||
      transport_.get_dial_budget() >= (view_.known_depth ? kMinDialBudget : kMinJoiningDialBudget);
  // The caller's hedges bring one nonce through several relays.
  const std::pair dial_back(key, request.nonce());
  if (dial_backs_.size() == kMaxDialBackCount || !has_budget ||
      !dial_backs_.insert(dial_back).second) {
    co_return make_busy_error("this dial-back, or too many others, are running");
  }
  const ScopeExit remove_entry([&] { dial_backs_.erase(dial_back); });
  wire::CompleteDialBackRequest completion;
  completion.set_nonce(request.nonce());
  const Destination caller{endpoint, key};
  const auto send_nonce = [&](bool is_reused) {
    completion.set_is_reused(is_reused);
    return call_rpc(
        transport_, caller, completion,
        {.timeout = kProbeTimeout, .use_fresh_connection = !is_reused, .keeps_connection = true});
  };
  auto reply = co_await send_nonce(has_just_dialled);
  if (!reply && has_just_dialled && !is_caused_by_load(reply.error()))
    reply = co_await send_nonce(false);
  if (reply) co_return wire::DialBackResponse();
  // The caller's own port may be closed, so this must not look like a dead target.
  co_return make_error(
      is_caused_by_load(reply.error()) ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
      "the dial-back failed: {}", reply.error().message);
}

Task<Result<wire::CompleteDialBackResponse>> DeliveryService::complete_dial_back(
    const wire::CompleteDialBackRequest& request, IncomingRequest& incoming) {
  if (request.is_reused() && !transport_.is_connected(incoming.peer_key))
    co_return make_error(ErrorCode::kConnectionFailed, "this node is closing the connection");
  transport_.accept_dial_back(request.nonce(), incoming);
  co_return wire::CompleteDialBackResponse();
}

}  // namespace larkspur::membership
