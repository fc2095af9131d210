#pragma once

#include <map>
#include <memory>

#include "core/task_scope.hpp"
#include "node/service_context.hpp"
#include "rpc/chunk_rpc.hpp"

namespace larkspur::node {

// Forwards chunks from a coordinator to the other members and the standbys. The work belongs to
// the node, not to a request, so it survives the client's disconnect. A receiver that it gives up
// on gets the chunk by repair.
class Distributor {
 public:
  using EncodedIds = google::protobuf::RepeatedPtrField<std::string>;

  explicit Distributor(ServiceContext context);

  // Has no effect if the chunk is being forwarded, or too many chunks are.
  void start_forwarding(const ChunkAddress& address, const wire::Signed& beacon,
                        const wire::Signed& proof, Payload payload,
                        const EncodedIds& slow_member_ids = {});
  // Returns whether the chunk is being forwarded, or its receipts have not been collected yet.
  bool has_distribution(const ChunkAddress& address) const;
  // Returns the other members' attestations once they complete a majority, forwarding has ended, or
  // `timeout` has passed. Fails with kBusy unless has_distribution(address).
  Task<Result<std::vector<wire::Attestation>>> collect_receipts(ChunkAddress address,
                                                                Duration timeout);

 private:
  struct Distribution;
  using DistributionPtr = std::shared_ptr<Distribution>;

  Task<> run_distribution(ChunkAddress address, DistributionPtr distribution, Payload payload);
  Task<> forward_to_group(ChunkAddress address, Distribution& distribution, Payload payload);
  Task<> run_forward(Distribution& distribution, RecordPtr receiver, Payload payload);
  Task<> send_copy(Distribution& distribution, ForwardLinks::Forward& forward, RecordPtr receiver,
                   Payload payload);
  // Omits this node, and puts stalled receivers and those that the client found slow last.
  std::vector<RecordPtr> order_receivers(std::vector<RecordPtr> nodes,
                                         const Distribution& distribution) const;

  ServiceContext context_;
  std::map<ChunkAddress, DistributionPtr> distributions_;
  TaskScope scope_;
};

}  // namespace larkspur::node
