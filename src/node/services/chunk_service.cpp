#include "node/services/chunk_service.hpp"

#include "common/core/async.hpp"
#include "common/rpc/possession.hpp"
#include "node/replication/chunk_access.hpp"

namespace larkspur::node {
namespace {

// With four reads, each reader still gets the transport's minimum rate from an uplink of 5 Mbit/s.
constexpr size_t kMaxReaderCount = 64;

}  // namespace

struct ChunkService::SharedRead {
  Condition finished;
  std::optional<Result<StoredChunk>> chunk{};
  Task<> task{};
  size_t reader_count = 0;  // Includes those that have finished.
};

ChunkService::ChunkService(ServiceContext context, Attester& attester, RpcServer& server)
    : context_(context), uploads_(context, attester, server) {
  server.add_method(this, &ChunkService::fetch_chunk);
  server.add_method(this, &ChunkService::prove_possession);
  server.add_method(this, &ChunkService::prove_chunks);
  server.add_method(this, &ChunkService::answer_echo);
}

Task<Result<wire::EchoResponse>> ChunkService::answer_echo(const wire::EchoRequest& /*request*/,
                                                           IncomingRequest& /*incoming*/) {
  co_return wire::EchoResponse();
}

std::shared_ptr<ChunkService::SharedRead> ChunkService::find_shared_read(
    const ChunkAddress& address, const PublicKey& reader) const {
  std::shared_ptr<SharedRead> joinable;
  for (auto entry = shared_reads_.lower_bound({address, PublicKey()});
       entry != shared_reads_.end() && entry->first.first == address; ++entry) {
    std::shared_ptr<SharedRead> read = entry->second.lock();
    if (read && entry->first.second == reader) return read;
    if (read && read->reader_count < kMaxReaderCount) joinable = std::move(read);
  }
  return joinable;
}

Task<Result<StoredChunk>> ChunkService::read_shared_chunk(ChunkAddress address,
                                                          const IncomingRequest& incoming) {
  std::erase_if(shared_reads_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<SharedRead> read = find_shared_read(address, incoming.peer_key);
  if (!read) {
    read = std::make_shared<SharedRead>(Condition(context_.loop));
    read->task =
        store_result(context_.replicator.read_chunk(address, incoming.peer_key, incoming.priority),
                     read->chunk, read->finished);
    read->task.start();
  }
  if (shared_reads_.try_emplace({address, incoming.peer_key}, read).second) ++read->reader_count;
  while (!read->chunk) co_await read->finished.wait();
  CO_ASSIGN_OR_RETURN(StoredChunk chunk, *read->chunk);
  chunk.payload = chunk.payload.attach_resource(read);
  co_return chunk;
}

Task<Result<Payload>> ChunkService::read_range(ChunkAddress address,
                                               const wire::FetchChunkRequest& request,
                                               const IncomingRequest& incoming) {
  Replicator& replicator = context_.replicator;
  const size_t offset = request.offset();
  const size_t length = request.length();
  const bool may_copy = request.is_busy_retry() && length <= block_transfer::kBlockSize;
  if (!may_copy || find_shared_read(address, incoming.peer_key) ||
      !replicator.has_waiting_reader()) {
    const Result<StoredChunk> chunk = co_await read_shared_chunk(address, incoming);
    if (chunk) co_return block_transfer::slice_payload(chunk->payload, offset, length);
    if (!may_copy || chunk.error().code != ErrorCode::kBusy)
      co_return std::unexpected(chunk.error());
  }
  // A reader keeps waiting for a busy group, so a node must not be busy for a chunk that it lacks.
  if (co_await replication::contains_chunk(replicator.get_store(), address) == false)
    co_return make_error(ErrorCode::kUnavailable, "the chunk is not stored");
  CO_ASSIGN_OR_RETURN(auto permit, co_await replicator.reserve_block(incoming.peer_key, length));
  CO_ASSIGN_OR_RETURN(const StoredChunk chunk,
                      co_await replicator.read_for_proof(address, incoming.peer_key));
  // Joining two parts copies them, so the result does not keep the chunk's buffer.
  const Payload copy = block_transfer::join_payloads(
      {block_transfer::slice_payload(chunk.payload, offset, length), Payload()});
  co_return copy.attach_resource(std::move(permit));
}

Task<Result<Reply<wire::FetchChunkResponse>>> ChunkService::fetch_chunk(
    const wire::FetchChunkRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  if (request.length() > 0) {
    CO_ASSIGN_OR_RETURN(Payload payload, co_await read_range(address, request, incoming));
    if (request.offset() == 0) ++context_.statistics.served_chunk_count;
    co_return Reply<wire::FetchChunkResponse>{{}, std::move(payload)};
  }
  if (incoming.priority > Priority::kClient && !request.is_busy_retry()) {
    CO_RETURN_IF_ERROR(context_.replicator.check_spare_link());
  }
  // The ledger's reads and those of repair have pools of their own.
  const bool is_client =
      incoming.priority == Priority::kClient && incoming.peer_key != context_.network.ledger_key;
  Task<Result<StoredChunk>> read =
      is_client ? read_shared_chunk(address, incoming)
                : context_.replicator.read_chunk(address, incoming.peer_key, incoming.priority,
                                                 request.repair_rank());
  CO_ASSIGN_OR_RETURN(StoredChunk chunk, co_await read);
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
  CO_ASSIGN_OR_RETURN(StoredChunk chunk,
                      co_await context_.replicator.read_for_proof(address, incoming.peer_key,
                                                                  request.skips_verification()));
  const Digest digest = co_await offload_possession_digest(
      context_.loop, request.nonce(), context_.identity.id, std::move(chunk.payload));
  ++context_.statistics.possession_proof_count;
  wire::ProvePossessionResponse response;
  response.set_digest(digest.to_bytes());
  co_return response;
}

Task<Result<wire::ProveChunksResponse>> ChunkService::prove_chunks(
    const wire::ProveChunksRequest& request, IncomingRequest& incoming) {
  if (std::cmp_greater(request.challenges_size(), kMaxChallengeCount)) {
    co_return make_error(ErrorCode::kProtocolError,
                         "the request has {} challenges, the limit is {}",
                         request.challenges_size(), kMaxChallengeCount);
  }
  wire::ProveChunksResponse response;
  for (const wire::ProvePossessionRequest& challenge : request.challenges()) {
    const auto proof = co_await prove_possession(challenge, incoming);
    if (!proof && proof.error().code != ErrorCode::kUnavailable)
      co_return std::unexpected(proof.error());
    response.add_digests(proof ? proof->digest() : "");
  }
  co_return response;
}

}  // namespace larkspur::node
