#pragma once

#include "core/semaphore.hpp"
#include "core/token_bucket.hpp"
#include "node/service_context.hpp"
#include "rpc/relay_rpc.hpp"

namespace larkspur::node {

// Carries requests to other nodes for a client whose router has no room for more connections, and
// serves the requests that arrive that way.
class RelayService {
 public:
  RelayService(ServiceContext context, RpcServer& server);

 private:
  Task<Result<Reply<wire::RelayResponse>>> relay_request(const wire::RelayRequest& request,
                                                         IncomingRequest& incoming);
  Task<Result<Reply<wire::DeliverResponse>>> deliver_request(const wire::DeliverRequest& request,
                                                             IncomingRequest& incoming);
  // Fails with kBusy if `target` needs a dial and too many were made recently.
  Result<> admit_dial(const NodeRecord& target);
  // Reads the payload of `incoming` and dials `target` meanwhile.
  Task<Result<Payload>> read_payload(IncomingRequest& incoming, RecordPtr target);

  ServiceContext context_;
  RpcServer& server_;
  Semaphore call_slots_;
  TokenBucket dial_bucket_;
};

}  // namespace larkspur::node
