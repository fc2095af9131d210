#pragma once

#include <set>

#include "common/core/task_scope.hpp"
#include "node/services/forwarder.hpp"

namespace larkspur::node {

// The copies of one chunk, from its coordinator to the other holders. A copy that waits for the
// coordinator's uplink is delegated to a holder that has the chunk and a spare uplink.
class Distribution {
 public:
  // `request` is sent to each holder.
  Distribution(ServiceContext context, Forwarder& forwarder, const ChunkAddress& address,
               wire::StoreChunkRequest request,
               std::shared_ptr<block_transfer::PartialChunk> chunk);

  // Returns once all forwards have ended, and leaves the failed ones to repair. Returns whether the
  // chunk has arrived here.
  Task<bool> forward_chunk();
  // Returns the other members' attestations once they complete a majority, forwarding has ended, or
  // `timeout` has passed.
  Task<wire::CollectReceiptsResponse> collect_receipts(Duration timeout);
  Task<> wait_until_collected(Duration timeout);

 private:
  // A holder that has confirmed its copy.
  struct Receiver {
    RecordPtr record;
    size_t spare_forward_count;
    bool needs_confirmation;
  };

  bool has_majority() const { return attestations_.size() >= required_attestation_count_; }
  std::vector<RecordPtr> list_receivers(const Placement& placement) const;
  Task<> forward_to_holders();
  Task<> run_forward(RecordPtr receiver, bool is_member);
  // Returns the copy's share of the uplink, or null once another holder has sent the copy.
  Task<ForwardWindow::Permit> acquire_uplink_or_delegate(RecordPtr receiver, bool is_member);
  RecordPtr take_delegate(const NodeRecord& receiver);
  Task<bool> delegate_copy(RecordPtr delegate, RecordPtr receiver);
  // Shows the receivers that every member has the chunk, which saves each one a dial.
  Task<> confirm_chunk();

  ServiceContext context_;
  Forwarder& forwarder_;
  ChunkAddress address_;
  wire::StoreChunkRequest request_;
  std::shared_ptr<block_transfer::PartialChunk> chunk_;  // Null once all forwards have ended.
  Condition changed_;
  std::set<NodeId> started_ids_;
  size_t finished_count_ = 0;
  size_t dialable_forward_count_ = 0;  // The running ones to dialable receivers.
  std::vector<Receiver> receivers_;
  std::vector<wire::Attestation> attestations_;
  size_t required_attestation_count_ = 1;
  bool is_collected_ = false;
};

}  // namespace larkspur::node
