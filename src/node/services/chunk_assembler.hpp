#pragma once

#include <map>

#include "common/block_transfer/partial_chunk.hpp"
#include "common/core/task_scope.hpp"
#include "common/rpc/chunk_rpc.hpp"

namespace larkspur::node {

// Combines the ranges of StoreChunk requests with equal address, nonce, size and proof, whoever
// sends them. An assembly outlives its requests for some seconds, so that a sender can resume.
class ChunkAssembler {
 public:
  struct Callbacks {
    // Admits, reads, verifies and stores the whole chunk, and returns its price.
    std::function<Task<Result<Amount>>(IncomingRequest& whole_chunk,
                                       std::shared_ptr<block_transfer::PartialChunk>)>
        write_chunk;
    // Is called once the chunk has its share of the pool, before any block has arrived.
    std::function<void(std::shared_ptr<block_transfer::PartialChunk>)> on_admitted;
    // Reserves memory for a request that repeats a block which another one is still sending.
    std::function<Task<Result<std::shared_ptr<const void>>>(PublicKey sender_key, size_t size)>
        reserve_duplicate;
  };

  explicit ChunkAssembler(EventLoop& loop) : loop_(loop), scope_(loop) {}

  // Returns the result of write_chunk, or nothing while other blocks are missing. It does not wait
  // for a payload whose block arrives in another request. Only the `callbacks` of an assembly's
  // first request are used, also after this has returned.
  Task<Result<std::optional<Amount>>> receive_range(const wire::StoreChunkRequest& request,
                                                    IncomingRequest& incoming, Callbacks callbacks);
  // Returns whether an admitted assembly of `address` has no request. Its sender may be gone.
  bool has_idle_assembly(const ChunkAddress& address) const;

 private:
  class Assembly;

  Task<> run_assembly(Digest key, std::shared_ptr<Assembly> assembly);

  EventLoop& loop_;
  std::map<Digest, std::shared_ptr<Assembly>> assemblies_;
  TaskScope scope_;
};

}  // namespace larkspur::node
