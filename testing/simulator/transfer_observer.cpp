#include "testing/simulator/transfer_observer.hpp"

#include "rpc/chunk_rpc.hpp"
#include "rpc/replication_rpc.hpp"

namespace larkspur::simulator {

void TransferObserver::observe_response(const IncomingRequest& request, const Message& response) {
  if (request.method != Rpc<wire::FetchChunkRequest>::kMethod) return;
  transfers_.push_back({parse_address<wire::FetchChunkRequest>(request.body), request.peer_key,
                        response.payload.get_size(), true});
}

void TransferObserver::observe_payload_send(const Destination& destination, MethodId method,
                                            const Message& request) {
  const bool is_repair = method == Rpc<wire::PushChunkRequest>::kMethod;
  transfers_.push_back({is_repair ? parse_address<wire::PushChunkRequest>(request.body)
                                  : parse_address<wire::StoreChunkRequest>(request.body),
                        destination.key.value(), request.payload.get_size(), is_repair});
}

}  // namespace larkspur::simulator
