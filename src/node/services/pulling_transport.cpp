#include "node/services/pulling_transport.hpp"

#include "common/block_transfer/flow_table.hpp"
#include "common/core/coverage_probe.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::node {
namespace {

constexpr MethodId kStoreMethod = Rpc<wire::StoreChunkRequest>::kMethod;
// The sender does not see the progress of a pull, so this covers the whole transfer.
constexpr Duration kTicketTimeout = 90s;
constexpr Duration kPullIdleTimeout = 20s;
// As the flow_index of a ticket, it asks for a connection for this payload alone.
constexpr uint32_t kNewConnectionIndex = 255;

}  // namespace

PullingTransport::PullingTransport(ServiceContext context, RpcServer& server)
    : ForwardingTransport(context.transport), context_(context) {
  server.add_method(this, &PullingTransport::pull_payload);
}

Task<Result<CallResult>> PullingTransport::call(Destination destination, MethodId method,
                                                Message request, CallOptions options) {
  if (method == kStoreMethod && (options.flow_index > 0 || options.use_fresh_connection) &&
      destination.is_relayed() && !context_.membership.get_own_record()->is_relayed()) {
    return call_with_ticket(std::move(destination), std::move(request), options);
  }
  return ForwardingTransport::call(std::move(destination), method, std::move(request), options);
}

Task<Result<CallResult>> PullingTransport::call_with_ticket(Destination destination,
                                                            Message request, CallOptions options) {
  CO_ASSIGN_OR_RETURN(auto store, parse_message<wire::StoreChunkRequest>(request.body));
  wire::PayloadTicket& ticket = *store.mutable_ticket();
  ticket.set_id(context_.random());
  ticket.set_sender_id(context_.identity.id.to_bytes());
  ticket.set_payload_size(static_cast<uint32_t>(request.payload.get_size()));
  ticket.set_flow_index(options.use_fresh_connection ? kNewConnectionIndex : options.flow_index);
  const std::pair key(*destination.key, ticket.id());
  requests_[key] = &request;
  const ScopeExit remove_request([&] { requests_.erase(key); });
  auto result =
      co_await ForwardingTransport::call(destination, kStoreMethod, {store.SerializeAsString(), {}},
                                         {.timeout = kTicketTimeout, .priority = options.priority});
  if (result || !result.error().is_answer) co_return result;
  // The pull has failed, or a node of release 0.3.0 has rejected the empty payload.
  const ErrorCode code = result.error().code;
  if (code != ErrorCode::kProtocolError && code != ErrorCode::kHashMismatch) co_return result;
  record_coverage<"forward.pushed_after_pull">();
  co_return co_await ForwardingTransport::call(std::move(destination), kStoreMethod,
                                               std::move(request), options);
}

Task<Result<Reply<wire::PullPayloadResponse>>> PullingTransport::pull_payload(
    const wire::PullPayloadRequest& request, IncomingRequest& incoming) {
  const auto entry = requests_.extract({incoming.peer_key, request.ticket_id()});
  if (!entry) {
    co_return make_error(ErrorCode::kNotFound, "the caller has no payload with ticket_id {}",
                         request.ticket_id());
  }
  record_coverage<"forward.pulled">();
  const Message& message = *entry.mapped();
  if (message.progress_count) ++*message.progress_count;
  co_return Reply<wire::PullPayloadResponse>{{}, message.payload};
}

PulledRequest::PulledRequest(ServiceContext context, const IncomingRequest& request,
                             wire::PayloadTicket ticket)
    : context_(context), ticket_(std::move(ticket)) {
  payload_size = std::min<size_t>(ticket_.payload_size(), kMaxPayloadSize);
  peer_key = request.peer_key;
  peer_endpoint = request.peer_endpoint;
}

Task<Result<Payload>> PulledRequest::read_payload() {
  CO_ASSIGN_OR_RETURN(const auto sender_id, parse_id<NodeId>(ticket_.sender_id(), "sender_id"));
  // Only the verified endpoint of the caller is dialled.
  const RecordPtr sender = context_.membership.find_peer(sender_id);
  if (!sender || sender->key != peer_key || sender->is_relayed()) {
    co_return make_error(ErrorCode::kProtocolError,
                         "sender_id {} is not the caller, or no dialable peer", sender_id.to_hex());
  }
  wire::PullPayloadRequest request;
  request.set_ticket_id(ticket_.id());
  const bool may_dial =
      context_.transport.get_dial_budget() >= block_transfer::FlowTable::kMinDialBudget;
  const auto flow_index = static_cast<uint8_t>(
      may_dial ? ticket_.flow_index() % block_transfer::FlowTable::kMaxFlowCountPerPeer : 0);
  auto reply =
      co_await call_rpc(context_.transport, get_destination(*sender), request,
                        {.timeout = kPullIdleTimeout,
                         .priority = Priority::kClient,
                         .max_response_payload_size = payload_size,
                         .use_fresh_connection = ticket_.flow_index() == kNewConnectionIndex &&
                                                 context_.transport.get_dial_budget() >=
                                                     block_transfer::FlowTable::kAmpleDialBudget,
                         .flow_index = flow_index,
                         .is_idle_timeout = true});
  if (reply && reply->payload.get_size() == payload_size) co_return std::move(reply->payload);
  co_return make_error(ErrorCode::kProtocolError, "cannot pull {} bytes from {}: {}", payload_size,
                       sender->endpoint.to_text(),
                       reply ? "the payload has another size" : reply.error().message);
}

}  // namespace larkspur::node
