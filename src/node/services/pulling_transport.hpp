#pragma once

#include <map>

#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "node/services/service_context.hpp"

namespace larkspur::node {

// Gives StoreChunk requests to a relayed node several flows. Only that node can open a connection,
// so a request with a flow index above 0 carries a wire::PayloadTicket instead of its payload, and
// the receiver pulls the payload over a connection of its own.
class PullingTransport final : public ForwardingTransport {
 public:
  PullingTransport(ServiceContext context, RpcServer& server);

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override;

 private:
  Task<Result<CallResult>> call_with_ticket(Destination destination, Message request,
                                            CallOptions options);
  Task<Result<Reply<wire::PullPayloadResponse>>> pull_payload(
      const wire::PullPayloadRequest& request, IncomingRequest& incoming);

  ServiceContext context_;
  // By the receiver's key and the ticket's id.
  std::map<std::pair<PublicKey, uint64_t>, const Message*> requests_;
};

// The receiver's view of a request with a ticket: read_payload pulls the payload.
class PulledRequest final : public IncomingRequest {
 public:
  PulledRequest(ServiceContext context, const IncomingRequest& request, wire::PayloadTicket ticket);

  Task<Result<Payload>> read_payload() override;

 private:
  ServiceContext context_;
  wire::PayloadTicket ticket_;
};

}  // namespace larkspur::node
