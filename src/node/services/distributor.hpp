#pragma once

#include <map>

#include "node/services/delegate_service.hpp"
#include "node/services/distribution.hpp"

namespace larkspur::node {

// Owns the distributions of the chunks that this node coordinates. They belong to the node, not to
// a request, so they survive the client's disconnect.
class Distributor {
 public:
  // The address, and the nonce of the receipts.
  using Key = std::pair<ChunkAddress, std::string>;

  Distributor(ServiceContext context, RpcServer& server)
      : context_(context),
        forwarder_(context, server),
        delegate_service_(context, forwarder_, server),
        scope_(context.loop) {}

  // `request` is the client's. If `chunk` is still arriving, its blocks are forwarded as they come.
  // Has no effect if too many chunks are being forwarded.
  void start_forwarding(const Key& key, wire::StoreChunkRequest request,
                        std::shared_ptr<block_transfer::PartialChunk> chunk);
  // See Distribution::mark_as_stored. Has no effect unless has_distribution(key).
  void mark_as_stored(const Key& key);
  // Returns whether the chunk is being forwarded, or its receipts have not been collected yet.
  bool has_distribution(const Key& key) const { return distributions_.contains(key); }
  // See Distribution::collect_receipts. Fails with kBusy unless has_distribution(key).
  Task<Result<wire::CollectReceiptsResponse>> collect_receipts(Key key, Duration timeout);

 private:
  Task<> run_distribution(Key key, std::shared_ptr<Distribution> distribution);

  ServiceContext context_;
  Forwarder forwarder_;
  DelegateService delegate_service_;
  std::map<Key, std::shared_ptr<Distribution>> distributions_;
  TaskScope scope_;
};

}  // namespace larkspur::node
