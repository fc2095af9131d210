#pragma once

#include "common/block_transfer/chunk_push.hpp"
#include "common/core/semaphore.hpp"
#include "node/services/pulling_transport.hpp"

namespace larkspur::node {

// Sends single copies of new chunks, as their coordinator or on its behalf.
class Forwarder {
 public:
  struct Copy {
    RecordPtr receiver;
    const wire::StoreChunkRequest& request;
    block_transfer::PartialChunk& chunk;
    // Returns whether the client has the receipts that it needs.
    std::function<bool()> has_majority;
    bool is_delivered = false;  // Another holder claims that the receiver has the chunk.
    bool is_delegated = false;  // This node sends it for the coordinator.
  };

  Forwarder(ServiceContext context, RpcServer& server);

  // `share` is the copy's part of ForwardLinks::get_window, which it keeps until it is overdue.
  Task<Result<wire::StoreChunkResponse>> send_copy(Copy copy, ForwardWindow::Permit& share);

 private:
  Task<Result<wire::ForwardChunkResponse>> forward_chunk(const wire::ForwardChunkRequest& request,
                                                         IncomingRequest& incoming);
  Result<RecordPtr> find_other_holder(std::string_view encoded_address, const NodeId& id) const;
  // `progress_count` counts the signs of the receiver's life.
  Task<Result<wire::StoreChunkResponse>> push_with_retries(
      const Copy& copy, std::shared_ptr<std::atomic<uint64_t>> progress_count);

  ServiceContext context_;
  PullingTransport transport_;
  block_transfer::FlowTable flows_{context_.transport};
  Semaphore extra_flow_slots_;
  Semaphore overdue_delegation_slots_;
};

}  // namespace larkspur::node
