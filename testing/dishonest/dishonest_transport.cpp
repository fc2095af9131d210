#include "testing/dishonest/dishonest_transport.hpp"

#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "common/rpc/replication_rpc.hpp"
#include "common/rpc/routing_rpc.hpp"

namespace larkspur::dishonest {
namespace {

constexpr MethodId kFetchChunk = Rpc<wire::FetchChunkRequest>::kMethod;
constexpr MethodId kGetAttestation = Rpc<wire::GetAttestationRequest>::kMethod;
constexpr MethodId kCollectAttestations = Rpc<wire::CollectAttestationsRequest>::kMethod;
constexpr MethodId kStoreChunk = Rpc<wire::StoreChunkRequest>::kMethod;
constexpr MethodId kCollectReceipts = Rpc<wire::CollectReceiptsRequest>::kMethod;
constexpr MethodId kPushChunk = Rpc<wire::PushChunkRequest>::kMethod;
constexpr MethodId kFindNodes = Rpc<wire::FindNodesRequest>::kMethod;
constexpr MethodId kDeliver = Rpc<wire::DeliverRequest>::kMethod;
constexpr Duration kForever = 24h;

bool is_chunk_method(MethodId method) {
  return (kFetchChunk <= method && method <= kCollectReceipts) ||
         method == Rpc<wire::ProveChunksRequest>::kMethod ||
         method == Rpc<wire::ForwardChunkRequest>::kMethod ||
         method == Rpc<wire::ReserveUplinkRequest>::kMethod;
}

Duration compute_trickle_duration(size_t byte_count) {
  return from_seconds(static_cast<double>(byte_count) / (2 * kKiB));
}

Payload flip_first_bit(const Payload& payload) {
  std::string bytes(payload.get_bytes());
  bytes[0] ^= 1;
  return Payload::make_size_only(bytes, payload.get_size());
}

class DishonestTransport final : public ForwardingTransport, private RequestHandler {
 public:
  DishonestTransport(NetworkContext context, NodeIdentity identity, Behavior behavior)
      : ForwardingTransport(context.transport),
        context_(context),
        identity_(std::move(identity)),
        behavior_(behavior) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if ((behavior_ == Behavior::kWithheldForwards && method == kStoreChunk) ||
        (behavior_ == Behavior::kReceiptWithoutStoring && method != kDeliver &&
         unwrap_request(method, request.body).first == kFetchChunk)) {
      co_return make_error(ErrorCode::kUnavailable, "the request was withheld");
    }
    if (behavior_ == Behavior::kTrickledBytes) {
      co_await sleep_for(context_.loop, compute_trickle_duration(request.payload.get_size()));
    }
    co_return co_await context_.transport.call(destination, method, std::move(request), options);
  }

  void set_handler(RequestHandler* handler) override {
    context_.transport.set_handler(handler != nullptr ? this : nullptr);
    handler_ = handler;
  }

 private:
  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    if (behavior_ == Behavior::kFalseNeighbors && request.method == kFindNodes) {
      CO_ASSIGN_OR_RETURN(auto query, parse_message<wire::FindNodesRequest>(request.body));
      for (Position& target : *query.mutable_targets()) target = ~target;
      request.body = query.SerializeAsString();
      CO_ASSIGN_OR_RETURN(const Message honest, co_await handler_->handle_request(request));
      CO_ASSIGN_OR_RETURN(auto listing, parse_message<wire::FindNodesResponse>(honest.body));
      for (wire::NodeListing& entry : *listing.mutable_listings()) entry.set_is_authoritative(true);
      co_return Message{listing.SerializeAsString(), {}};
    }
    if (behavior_ == Behavior::kReceiptWithoutStoring && request.method == kPushChunk) {
      co_return Message{wire::PushChunkResponse().SerializeAsString(), {}};
    }
    const MethodId own_method =
        request.method == kDeliver ? unwrap_request(kDeliver, request.body).first : request.method;
    if (behavior_ == Behavior::kEndlessBusy && is_chunk_method(own_method)) {
      co_return make_busy_error("the node is busy", 100ms);
    }
    if (!is_chunk_method(request.method)) co_return co_await handler_->handle_request(request);
    co_await sleep_for(context_.loop, compute_request_delay(request));
    if (behavior_ == Behavior::kReceiptWithoutStoring && request.method == kStoreChunk) {
      co_return co_await forge_receipt(request);
    }
    CO_ASSIGN_OR_RETURN(Message response, co_await handler_->handle_request(request));
    if (behavior_ == Behavior::kTrickledBytes) {
      co_await sleep_for(context_.loop, compute_trickle_duration(response.payload.get_size()));
    }
    co_return falsify_response(request.method, std::move(response));
  }

  Duration compute_request_delay(const IncomingRequest& request) const {
    if (behavior_ == Behavior::kTrickledBytes)
      return compute_trickle_duration(request.payload_size);
    const bool is_ignored =
        behavior_ == Behavior::kSilence ||
        (behavior_ == Behavior::kWithheldQuotes && request.method == kGetAttestation);
    return is_ignored ? kForever : 0s;
  }

  // Asks the honest node for a quote, only to get its current record.
  Task<Result<Message>> forge_receipt(IncomingRequest& request) {
    CO_ASSIGN_OR_RETURN(const auto store, parse_message<wire::StoreChunkRequest>(request.body));
    CO_ASSIGN_OR_RETURN(const auto proof, parse_message<wire::PaymentProof>(store.proof().body()));
    wire::GetAttestationRequest attestation_request;
    attestation_request.set_address(store.address());
    *attestation_request.mutable_beacon() = store.beacon();
    request.method = kGetAttestation;
    request.body = attestation_request.SerializeAsString();
    CO_ASSIGN_OR_RETURN(const Message honest, co_await handler_->handle_request(request));
    CO_ASSIGN_OR_RETURN(const auto answer,
                        parse_message<wire::GetAttestationResponse>(honest.body));

    wire::Receipt receipt;
    receipt.set_address(store.address());
    receipt.set_node_id(identity_.id.to_bytes());
    receipt.set_price(proof.price());
    receipt.set_nonce(store.nonce());
    wire::StoreChunkResponse response;
    response.set_is_complete(true);
    response.mutable_attestation()->set_record(answer.attestation().record());
    *response.mutable_attestation()->mutable_receipt() =
        context_.get_codec().sign(identity_.key_pair, receipt);
    co_return Message{response.SerializeAsString(), {}};
  }

  Result<Message> falsify_response(MethodId method, Message response) const {
    if (behavior_ == Behavior::kWrongBytes && !response.payload.get_bytes().empty()) {
      response.payload = flip_first_bit(response.payload);
    } else if (method == kGetAttestation) {
      ASSIGN_OR_RETURN(auto body, parse_message<wire::GetAttestationResponse>(response.body));
      RETURN_IF_ERROR(falsify_own_quote(*body.mutable_attestation()));
      response.body = body.SerializeAsString();
    } else if (method == kCollectAttestations) {
      ASSIGN_OR_RETURN(auto body, parse_message<wire::CollectAttestationsResponse>(response.body));
      wire::CollectAttestationsResponse relayed;
      for (wire::Attestation& attestation : *body.mutable_attestations()) {
        if (behavior_ != Behavior::kWithheldQuotes && falsify_own_quote(attestation)) {
          *relayed.add_attestations() = attestation;
        }
      }
      response.body = relayed.SerializeAsString();
    }
    return response;
  }

  // Leaves an attestation unchanged unless it is this node's quote.
  Result<> falsify_own_quote(wire::Attestation& attestation) const {
    ASSIGN_OR_RETURN(auto quote, parse_message<wire::Quote>(attestation.quote().body()));
    if (quote.node_id() != identity_.id.get_view()) return {};
    if (behavior_ == Behavior::kRefusedQuotes) {
      return make_error(ErrorCode::kNetworkFull, "the node refuses to quote");
    }
    if (behavior_ == Behavior::kExtremeQuotes) {
      // Depends on the address alone, so that several such nodes push the same way.
      const bool is_low = (quote.address().back() & 3) == 0;
      const NetworkParameters& parameters = context_.get_parameters();
      quote.set_price((is_low ? parameters.price_floor : parameters.price_ceiling).value);
    } else if (behavior_ == Behavior::kFalseNeighbors) {
      quote.clear_group();
      quote.add_group(quote.node_id());
    }
    *attestation.mutable_quote() = context_.get_codec().sign(identity_.key_pair, quote);
    return {};
  }

  NetworkContext context_;
  NodeIdentity identity_;
  Behavior behavior_;
  RequestHandler* handler_ = nullptr;
};

}  // namespace

const std::map<std::string, Behavior>& get_behaviors_by_name() {
  static const std::map<std::string, Behavior> behaviors = {
      {"wrong-bytes", Behavior::kWrongBytes},
      {"receipt-without-storing", Behavior::kReceiptWithoutStoring},
      {"extreme-quotes", Behavior::kExtremeQuotes},
      {"withheld-quotes", Behavior::kWithheldQuotes},
      {"refused-quotes", Behavior::kRefusedQuotes},
      {"withheld-forwards", Behavior::kWithheldForwards},
      {"false-neighbors", Behavior::kFalseNeighbors},
      {"endless-busy", Behavior::kEndlessBusy},
      {"trickled-bytes", Behavior::kTrickledBytes},
      {"silence", Behavior::kSilence}};
  return behaviors;
}

std::pair<MethodId, std::string> unwrap_request(MethodId method, const std::string& body) {
  wire::RelayRequest relayed;
  const bool is_carried =
      (method == Rpc<wire::RelayRequest>::kMethod && relayed.ParseFromString(body)) ||
      (method == kDeliver && relayed.mutable_request()->ParseFromString(body));
  if (!is_carried) return {method, body};
  return {static_cast<MethodId>(relayed.request().method()), relayed.request().body()};
}

std::unique_ptr<Transport> make_transport(NetworkContext context, const NodeIdentity& identity,
                                          Behavior behavior) {
  return std::make_unique<DishonestTransport>(context, identity, behavior);
}

}  // namespace larkspur::dishonest
