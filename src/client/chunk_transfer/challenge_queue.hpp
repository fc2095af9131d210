#pragma once

#include <list>
#include <map>

#include "client/chunk_transfer/group_locator.hpp"
#include "common/core/semaphore.hpp"
#include "common/core/shared_result.hpp"
#include "common/rpc/chunk_rpc.hpp"

namespace larkspur::chunk_transfer {

// Sends possession challenges in batches by node. The challenges for a node accumulate while its
// call waits for a slot, so batches grow as far as the client's dials and link require.
class ChallengeQueue {
 public:
  ChallengeQueue(ClientContext context, GroupLocator& locator);

  // The result is the node's digest, which is empty if it has no copy, or why it could not be
  // asked.
  SharedResult<std::string> add_challenge(const RecordPtr& node, const ChunkAddress& address,
                                          const Digest& nonce, bool skips_verification);

 private:
  struct Challenge {
    ChunkAddress address;
    Digest nonce;
    bool skips_verification = false;
    SharedResult<std::string> digest;
  };
  struct NodeQueue {
    std::list<Challenge> challenges;
    size_t sender_count = 0;
  };

  Task<> send_batches(RecordPtr node, NodeQueue& queue);
  Task<Result<wire::ProveChunksResponse>> send_batch(RecordPtr node,
                                                     const std::list<Challenge>& batch);

  ClientContext context_;
  GroupLocator& locator_;
  std::map<NodeId, NodeQueue> queues_;
  Semaphore call_slots_;
  TaskScope senders_;
};

}  // namespace larkspur::chunk_transfer
