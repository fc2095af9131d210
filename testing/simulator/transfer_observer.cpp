#include "testing/simulator/transfer_observer.hpp"

#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "common/rpc/replication_rpc.hpp"

namespace larkspur::simulator {
namespace {

constexpr MethodId kStoreMethod = Rpc<wire::StoreChunkRequest>::kMethod;

// Returns the method and the body that a relay delivers, or else the arguments.
std::pair<MethodId, std::string> unwrap_request(MethodId method, const std::string& body) {
  if (method != Rpc<wire::DeliverRequest>::kMethod) return {method, body};
  const auto delivered = parse_message<wire::DeliverRequest>(body).value();
  return {static_cast<MethodId>(delivered.method()), delivered.body()};
}

}  // namespace

void TransferObserver::observe_response(const IncomingRequest& request, const Message& response) {
  const size_t size = response.payload.get_size();
  if (request.method != Rpc<wire::DeliverRequest>::kMethod) {
    return observe_answer({request.method, request.peer_key, request.body, response.body, size});
  }
  const auto delivered = parse_message<wire::DeliverRequest>(request.body).value();
  const auto envelope = parse_message<wire::DeliverResponse>(response.body).value().answer();
  const auto answer = parse_message<wire::RelayedAnswer>(envelope.body()).value();
  if (answer.has_error_code()) return;
  observe_answer({static_cast<MethodId>(delivered.method()),
                  PublicKey::from_bytes(delivered.caller_key()).value_or(PublicKey()),
                  delivered.body(), answer.body(), size});
}

void TransferObserver::observe_answer(const AnsweredCall& call) {
  if (call.method != Rpc<wire::FetchChunkRequest>::kMethod) return;
  transfers_.push_back({parse_address<wire::FetchChunkRequest>(call.request_body), call.caller_key,
                        call.response_payload_size, true});
}

void TransferObserver::observe_ticket(const IncomingRequest& request, const PublicKey& own_key) {
  if (request.method != kStoreMethod && request.method != Rpc<wire::DeliverRequest>::kMethod)
    return;
  const auto [method, body] = unwrap_request(request.method, request.body);
  if (method != kStoreMethod) return;
  const auto store = parse_message<wire::StoreChunkRequest>(body);
  if (!store || !store->has_ticket()) return;
  transfers_.push_back(
      {parse_address<wire::StoreChunkRequest>(body), own_key, store->ticket().payload_size()});
}

void TransferObserver::observe_payload_send(const Destination& destination, MethodId outer_method,
                                            const Message& request) {
  if (outer_method == Rpc<wire::RelayRequest>::kMethod) return;
  const auto [method, body] = unwrap_request(outer_method, request.body);
  const bool is_repair = method == Rpc<wire::PushChunkRequest>::kMethod;
  const bool is_transit =
      !is_repair && parse_message<wire::StoreChunkRequest>(body).value().allows_transit();
  transfers_.push_back({is_repair ? parse_address<wire::PushChunkRequest>(body)
                                  : parse_address<wire::StoreChunkRequest>(body),
                        destination.key.value(), request.payload.get_size(), is_repair,
                        is_transit});
}

}  // namespace larkspur::simulator
