#include "node/relay_service.hpp"

#include <algorithm>
#include <array>

#include "rpc/chunk_rpc.hpp"
#include "rpc/replication_rpc.hpp"
#include "rpc/routing_rpc.hpp"

namespace larkspur::node {
namespace {

// Half of the node's concurrent dials, so that relayed calls to dead nodes cannot block its own.
constexpr size_t kMaxCallCount = 32;
// A relay may be behind a home router too: this is about 1,200 NAT entries.
constexpr double kDialsPerSecond = 10;
constexpr double kDialBurstCount = 30;
constexpr Duration kMaxCallTimeout = 1min;

// The target sees the relay's key and address, so no method that trusts those is among these.
constexpr std::array kDeliverableMethods = {
    Rpc<wire::FindNodesRequest>::kMethod,           Rpc<wire::GetAttestationRequest>::kMethod,
    Rpc<wire::CollectAttestationsRequest>::kMethod, Rpc<wire::StoreChunkRequest>::kMethod,
    Rpc<wire::CollectReceiptsRequest>::kMethod,     Rpc<wire::FetchChunkRequest>::kMethod,
    Rpc<wire::ProvePossessionRequest>::kMethod,     Rpc<wire::GetRepairStatusRequest>::kMethod};

// Only repair may use the repair priorities.
Priority limit_priority(Priority priority) { return std::min(priority, Priority::kClient); }

// The request inside a DeliverRequest.
class DeliveredRequest final : public IncomingRequest {
 public:
  DeliveredRequest(IncomingRequest& outer, const wire::DeliverRequest& request) : outer_(outer) {
    method = static_cast<MethodId>(request.method());
    priority = limit_priority(outer.priority);
    body = request.body();
    payload_size = outer.payload_size;
    peer_key = outer.peer_key;
    peer_endpoint = outer.peer_endpoint;
  }

  Task<Result<Payload>> read_payload() override { return outer_.read_payload(); }

 private:
  IncomingRequest& outer_;
};

}  // namespace

RelayService::RelayService(ServiceContext context, RpcServer& server)
    : context_(context),
      server_(server),
      call_slots_(context.loop, kMaxCallCount),
      dial_bucket_(kDialsPerSecond, kDialBurstCount, context.loop.get_time()) {
  server.add_method(this, &RelayService::relay_request);
  server.add_method(this, &RelayService::deliver_request);
}

Task<Result<Reply<wire::RelayResponse>>> RelayService::relay_request(
    const wire::RelayRequest& request, IncomingRequest& incoming) {
  const TimePoint deadline =
      context_.loop.get_time() + std::min<Duration>(request.timeout_ms() * 1ms, kMaxCallTimeout);
  const auto slot = call_slots_.try_acquire();
  if (!slot) co_return make_busy_error("too many calls are being relayed");
  // Only a signed record names the target, so a client cannot choose an arbitrary endpoint.
  CO_ASSIGN_OR_RETURN(const RecordPtr target,
                      context_.records.verify_record(request.target_record()));
  const size_t response_payload_size = request.expects_payload() ? kMaxPayloadSize : 0;
  std::shared_ptr<const void> permit;
  if (const size_t size = incoming.payload_size + response_payload_size; size > 0) {
    permit = context_.replicator.try_reserve_transit(incoming.peer_key, size);
    if (!permit) co_return make_busy_error("too many payloads are being relayed");
  }
  CO_RETURN_IF_ERROR(admit_dial(*target));
  CO_ASSIGN_OR_RETURN(Payload payload, co_await read_payload(incoming, target));

  const TimePoint start_time = context_.loop.get_time();
  CO_ASSIGN_OR_RETURN(
      auto delivered,
      co_await call_rpc(context_.transport, get_destination(*target), request.request(),
                        {.timeout = deadline - start_time,
                         .priority = limit_priority(incoming.priority),
                         .max_response_payload_size = response_payload_size},
                        std::move(payload)));
  Reply<wire::RelayResponse> reply{.payload = delivered.payload.attach_resource(std::move(permit))};
  *reply.body.mutable_answer() = std::move(*delivered.body.mutable_answer());
  reply.body.set_call_duration_ms(
      static_cast<uint32_t>((context_.loop.get_time() - start_time) / 1ms));
  if (reply.body.ByteSizeLong() > kMaxRelayedBodySize) {
    co_return make_error(ErrorCode::kProtocolError, "the answer has {} bytes, the limit is {}",
                         reply.body.ByteSizeLong(), kMaxRelayedBodySize);
  }
  co_return reply;
}

Result<> RelayService::admit_dial(const NodeRecord& target) {
  if (context_.transport.is_connected(target.key)) return {};
  const TimePoint now = context_.loop.get_time();
  if (dial_bucket_.count_tokens(now) < 1) return make_busy_error("too many relayed dials");
  dial_bucket_.remove_tokens(1, now);
  return {};
}

Task<Result<Payload>> RelayService::read_payload(IncomingRequest& incoming, RecordPtr target) {
  if (incoming.payload_size == 0) co_return Payload();
  // The target refuses the empty request, and the connection stays open.
  auto dial = call_rpc(context_.transport, get_destination(*target), wire::DeliverRequest());
  if (!context_.transport.is_connected(target->key)) dial.start();
  co_return co_await incoming.read_payload();
}

Task<Result<Reply<wire::DeliverResponse>>> RelayService::deliver_request(
    const wire::DeliverRequest& request, IncomingRequest& incoming) {
  if (std::ranges::count(kDeliverableMethods, request.method()) == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "method {} cannot be relayed",
                         request.method());
  }
  DeliveredRequest delivered(incoming, request);
  Result<Message> response = co_await server_.handle_request(delivered);
  Reply<wire::DeliverResponse> reply;
  wire::RelayedAnswer answer;
  answer.set_request_digest(compute_request_digest(request).to_bytes());
  if (response) {
    answer.set_body(std::move(response->body));
    reply.payload = std::move(response->payload);
  } else {
    answer.set_body(response.error().message);
    answer.set_error_code(std::to_underlying(response.error().code));
    answer.set_retry_delay_ms(static_cast<uint32_t>(response.error().retry_delay / 1ms));
  }
  *reply.body.mutable_answer() = context_.get_codec().sign(context_.identity.key_pair, answer);
  co_return reply;
}

}  // namespace larkspur::node
