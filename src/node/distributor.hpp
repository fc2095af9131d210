#pragma once

#include <map>
#include <memory>

#include "core/semaphore.hpp"
#include "core/task_scope.hpp"
#include "node/service_context.hpp"
#include "transfer/chunk_push.hpp"

namespace larkspur::node {

// Forwards chunks from a coordinator to the members, and then to the standbys. The work belongs to
// the node, not to a request, so it survives the client's disconnect. A receiver that it gives up
// on gets the chunk by repair.
class Distributor {
 public:
  // The address, and the nonce of the receipts.
  using Key = std::pair<ChunkAddress, std::string>;

  explicit Distributor(ServiceContext context);

  // `request` is the client's. If `chunk` is still arriving, its blocks are forwarded as they come.
  // Has no effect if too many chunks are being forwarded.
  void start_forwarding(const Key& key, wire::StoreChunkRequest request,
                        std::shared_ptr<transfer::PartialChunk> chunk);
  // Returns whether the chunk is being forwarded, or its receipts have not been collected yet.
  bool has_distribution(const Key& key) const { return distributions_.contains(key); }
  // Returns the other members' attestations once they complete a majority, forwarding has ended, or
  // `timeout` has passed. Fails with kBusy unless has_distribution(key).
  Task<Result<wire::CollectReceiptsResponse>> collect_receipts(Key key, Duration timeout);

 private:
  struct Distribution;
  using DistributionPtr = std::shared_ptr<Distribution>;

  Task<> run_distribution(Key key, DistributionPtr distribution);
  Task<> forward_to_holders(ChunkAddress address, Distribution& distribution);
  Task<> run_forward(Distribution& distribution, RecordPtr receiver);
  Task<Result<wire::StoreChunkResponse>> send_copy(Distribution& distribution, RecordPtr receiver);
  // Shows the receivers that every member has the chunk, which saves each one a dial.
  Task<> confirm_chunk(const Distribution& distribution);

  ServiceContext context_;
  transfer::FlowTable flows_{context_.transport};
  Semaphore extra_flow_slots_;
  std::map<Key, DistributionPtr> distributions_;
  TaskScope scope_;
};

}  // namespace larkspur::node
