#include "node/chunk_service.hpp"

#include "rpc/possession.hpp"

namespace larkspur::node {

ChunkService::ChunkService(ServiceContext context, Attester& attester, RpcServer& server)
    : context_(context), attester_(attester), distributor_(context) {
  server.add_method(this, &ChunkService::store_chunk);
  server.add_method(this, &ChunkService::collect_receipts);
  server.add_method(this, &ChunkService::fetch_chunk);
  server.add_method(this, &ChunkService::prove_possession);
}

Task<Result<wire::StoreChunkResponse>> ChunkService::store_chunk(
    const wire::StoreChunkRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  CO_RETURN_IF_ERROR(attester_.verify_beacon(request.beacon()));
  Replicator::PayloadListener listener;
  if (request.should_forward()) {
    listener = [&](Payload payload) {
      distributor_.start_forwarding(address, request.beacon(), request.proof(), std::move(payload),
                                    request.slow_member_ids());
    };
  }
  CO_ASSIGN_OR_RETURN(const Amount price,
                      co_await context_.replicator.write_chunk(address, request.proof(), incoming,
                                                               listener, request.is_hedge()));
  // A standby or a syncing node keeps the chunk, but may not sign for it.
  wire::StoreChunkResponse response;
  if (auto attestation = attester_.sign_receipt(address, request.beacon(), price)) {
    *response.mutable_attestation() = *std::move(attestation);
  }
  co_return response;
}

Task<Result<wire::CollectReceiptsResponse>> ChunkService::collect_receipts(
    const wire::CollectReceiptsRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  CO_RETURN_IF_ERROR(attester_.verify_beacon(request.beacon()));
  if (!distributor_.has_distribution(address)) {
    CO_ASSIGN_OR_RETURN(StoredChunk chunk, co_await context_.replicator.read_chunk(
                                               address, incoming.peer_key, Priority::kClient));
    CO_ASSIGN_OR_RETURN(const auto proof, parse_message<wire::Signed>(chunk.proof));
    distributor_.start_forwarding(address, request.beacon(), proof, std::move(chunk.payload));
  }
  CO_ASSIGN_OR_RETURN(const auto attestations,
                      co_await distributor_.collect_receipts(address, request.wait_ms() * 1ms));
  wire::CollectReceiptsResponse response;
  response.mutable_attestations()->Add(attestations.begin(), attestations.end());
  co_return response;
}

Task<Result<Reply<wire::FetchChunkResponse>>> ChunkService::fetch_chunk(
    const wire::FetchChunkRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  CO_ASSIGN_OR_RETURN(StoredChunk chunk,
                      co_await context_.replicator.read_chunk(
                          address, incoming.peer_key, incoming.priority, request.repair_rank()));
  Reply<wire::FetchChunkResponse> reply{.payload = std::move(chunk.payload)};
  CO_ASSIGN_OR_RETURN(*reply.body.mutable_proof(), parse_message<wire::Signed>(chunk.proof));
  ++context_.statistics.served_chunk_count;
  co_return reply;
}

Task<Result<wire::ProvePossessionResponse>> ChunkService::prove_possession(
    const wire::ProvePossessionRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  if (request.nonce().size() != kPossessionNonceSize) {
    co_return make_error(ErrorCode::kProtocolError, "nonce has {} bytes, expected {}",
                         request.nonce().size(), kPossessionNonceSize);
  }
  CO_ASSIGN_OR_RETURN(StoredChunk chunk, co_await context_.replicator.read_chunk(
                                             address, incoming.peer_key, incoming.priority));
  const Digest digest = co_await offload_possession_digest(
      context_.loop, request.nonce(), context_.identity.id, std::move(chunk.payload));
  ++context_.statistics.possession_proof_count;
  wire::ProvePossessionResponse response;
  response.set_digest(digest.to_bytes());
  co_return response;
}

}  // namespace larkspur::node
