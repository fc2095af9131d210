#pragma once

#include "node/services/attester.hpp"
#include "node/services/upload_service.hpp"

namespace larkspur::node {

// Serves the requests that read a chunk's bytes, and owns the service for those that write them.
class ChunkService {
 public:
  ChunkService(ServiceContext context, Attester& attester, RpcServer& server);

 private:
  struct SharedRead;

  Task<Result<Reply<wire::FetchChunkResponse>>> fetch_chunk(const wire::FetchChunkRequest& request,
                                                            IncomingRequest& incoming);
  // The concurrent requests for one chunk share one disk read and one share of the pool. So the
  // viewers of a popular clip do not queue for memory while the uplink has room.
  Task<Result<StoredChunk>> read_shared_chunk(ChunkAddress address,
                                              const IncomingRequest& incoming);
  // Returns null unless a read is running that `reader` has joined, or may join.
  std::shared_ptr<SharedRead> find_shared_read(const ChunkAddress& address,
                                               const PublicKey& reader) const;
  // Slow readers can hold all shares for whole chunks for minutes. A block is then copied out of
  // the chunk, which costs a disk read per block, but holds only that block's memory.
  Task<Result<Payload>> read_range(ChunkAddress address, const wire::FetchChunkRequest& request,
                                   const IncomingRequest& incoming);
  Task<Result<wire::ProvePossessionResponse>> prove_possession(
      const wire::ProvePossessionRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ProveChunksResponse>> prove_chunks(const wire::ProveChunksRequest& request,
                                                       IncomingRequest& incoming);
  Task<Result<wire::EchoResponse>> answer_echo(const wire::EchoRequest& request,
                                               IncomingRequest& incoming);

  ServiceContext context_;
  UploadService uploads_;
  std::map<std::pair<ChunkAddress, PublicKey>, std::weak_ptr<SharedRead>> shared_reads_;
};

}  // namespace larkspur::node
