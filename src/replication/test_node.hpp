#pragma once

#include <map>

#include "membership/router.hpp"
#include "node/replicator.hpp"
#include "rpc/chunk_rpc.hpp"
#include "rpc/possession.hpp"
#include "rpc/replication_rpc.hpp"
#include "testing/world/world.hpp"

namespace larkspur::replication {

// How a dishonest node answers the requests of repair. Its routing stays honest.
enum class Misbehavior {
  kNone,
  kWrongBytes,
  kRefusal,
  kEndlessBusy,
  kSilentFetch,
  kSilence,
  kFalseKeys,      // Lists one chunk that does not exist in every pattern, and refuses it.
  kFalseKeysBusy,  // The same, but answers kBusy for it.
  kHugeCounts,
  kFalsePossession,
};

// A Router and a Replicator with the least chunk service that repair needs.
class TestNode final : public RequestHandler {
 public:
  // Passes the payload to Replicator::write_chunk. The body is a PushChunkRequest.
  static constexpr MethodId kStoreMethod = 39;

  TestNode(sim::World& world, sim::Host& host, const NodeIdentity& identity)
      : process(world, host, identity.key_pair.public_key),
        router(process.context, identity, process.store, server,
               {.listen_endpoint = sim::get_endpoint(host)}),
        replicator(process.context, router, process.store, process.store, server,
                   {.position_count = world.get_config().parameters.position_count}) {
    server.add_method(this, &TestNode::fetch_chunk);
    server.add_method(this, &TestNode::prove_possession);
    process.transport.set_handler(this);
  }
  ~TestNode() override { process.transport.set_handler(nullptr); }

  RecordPtr get_record() const { return router.get_own_record(); }

  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    ++request_counts[request.method];
    if (request.method == kStoreMethod) return store_chunk(request);
    const bool is_repair_request = request.method >= Rpc<wire::FetchChunkRequest>::kMethod;
    return is_repair_request && misbehavior != Misbehavior::kNone ? misbehave(request)
                                                                  : server.handle_request(request);
  }

  Misbehavior misbehavior = Misbehavior::kNone;
  std::map<MethodId, size_t> request_counts;
  sim::Process process;
  RpcServer server;
  Router router;
  Replicator replicator;

 private:
  Task<Result<Message>> store_chunk(IncomingRequest& incoming) {
    const auto request = *parse_message<wire::PushChunkRequest>(incoming.body);
    CO_RETURN_IF_ERROR(co_await replicator.write_chunk(*ChunkAddress::from_bytes(request.address()),
                                                       request.proof(), incoming));
    co_return Message{};
  }

  Task<Result<Reply<wire::FetchChunkResponse>>> fetch_chunk(const wire::FetchChunkRequest& request,
                                                            IncomingRequest& incoming) {
    CO_ASSIGN_OR_RETURN(StoredChunk chunk,
                        co_await replicator.read_chunk(*ChunkAddress::from_bytes(request.address()),
                                                       incoming.peer_key, incoming.priority,
                                                       request.repair_rank()));
    Reply<wire::FetchChunkResponse> reply{.payload = std::move(chunk.payload)};
    reply.body.mutable_proof()->ParseFromString(chunk.proof);
    co_return reply;
  }

  Task<Result<wire::ProvePossessionResponse>> prove_possession(
      const wire::ProvePossessionRequest& request, IncomingRequest& incoming) {
    CO_ASSIGN_OR_RETURN(const StoredChunk chunk,
                        co_await replicator.read_chunk(*ChunkAddress::from_bytes(request.address()),
                                                       incoming.peer_key, incoming.priority));
    wire::ProvePossessionResponse response;
    response.set_digest(
        compute_possession_digest(request.nonce(), get_record()->id, chunk.payload.get_bytes())
            .to_bytes());
    co_return response;
  }

  Task<Result<Message>> misbehave(IncomingRequest& request) {
    using enum Misbehavior;
    const bool is_fetch = request.method == Rpc<wire::FetchChunkRequest>::kMethod;
    if (misbehavior == kSilence || (is_fetch && misbehavior == kSilentFetch)) {
      co_await sleep_for(process.context.loop, 24h);
    }
    if (is_fetch && (misbehavior == kEndlessBusy || misbehavior == kFalseKeysBusy)) {
      co_return make_error(ErrorCode::kBusy, "busy");
    }
    if (is_fetch && misbehavior == kRefusal) co_return make_error(ErrorCode::kNotFound, "refused");
    if (request.method == Rpc<wire::ProvePossessionRequest>::kMethod &&
        misbehavior == kFalsePossession) {
      co_return Message{};
    }
    CO_ASSIGN_OR_RETURN(Message response, co_await server.handle_request(request));
    if (is_fetch && misbehavior == kWrongBytes) {
      response.payload = Payload::make_size_only("wrong", kMiB);
    }
    if (misbehavior == kFalseKeys || misbehavior == kFalseKeysBusy || misbehavior == kHugeCounts) {
      falsify_index(request, response.body);
    }
    co_return response;
  }

  void falsify_index(const IncomingRequest& request, std::string& body) const {
    if (request.method == Rpc<wire::SummarizePatternsRequest>::kMethod) {
      auto response = *parse_message<wire::SummarizePatternsResponse>(body);
      for (wire::PatternSummary& summary : *response.mutable_summaries()) {
        summary.set_chunk_count(
            misbehavior == Misbehavior::kHugeCounts ? 1'000'000 : summary.chunk_count() + 1);
      }
      body = response.SerializeAsString();
    } else if (request.method == Rpc<wire::ListPatternRequest>::kMethod) {
      const auto pattern = parse_message<wire::ListPatternRequest>(request.body)->pattern();
      auto response = *parse_message<wire::ListPatternResponse>(body);
      response.add_addresses(encode_big_endian(pattern.value() | ~std::byteswap(pattern.mask())) +
                             std::string(24, '\xff'));
      body = response.SerializeAsString();
    }
  }
};

}  // namespace larkspur::replication
