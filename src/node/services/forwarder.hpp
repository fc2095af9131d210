#pragma once

#include "common/block_transfer/chunk_push.hpp"
#include "common/core/semaphore.hpp"
#include "node/services/pulling_transport.hpp"
#include "node/services/receiver_table.hpp"

namespace larkspur::node {

// Sends single copies of new chunks, as their coordinator or on its behalf.
class Forwarder {
 public:
  using ChunkPtr = std::shared_ptr<block_transfer::PartialChunk>;

  struct Copy {
    RecordPtr receiver;
    const wire::StoreChunkRequest& request;
    ChunkPtr chunk;
    // Returns whether the client lacks receipts that it needs.
    std::function<bool()> is_awaited;
    // Is called repeatedly once the copy is unusually slow. Returns whether to abandon it.
    std::function<bool()> on_overdue;
  };

  explicit Forwarder(ServiceContext context, RpcServer& server);

  // `share` is the copy's part of Uplink::get_window, which it keeps until it is overdue.
  Task<Result<wire::StoreChunkResponse>> send_copy(Copy copy, ForwardWindow::Permit share);
  // Returns the stored chunk. Its concurrent users share one read and one share of the pool.
  Task<Result<ChunkPtr>> load_chunk(ChunkAddress address);
  // Fails unless the node with `id` is a holder of `encoded_address`, and not this node.
  Result<RecordPtr> find_other_holder(std::string_view encoded_address, const NodeId& id) const;

  ReceiverTable& get_receivers() { return receivers_; }

 private:
  struct Load;

  // `progress_count` counts the signs of the receiver's life.
  Task<Result<wire::StoreChunkResponse>> push_copy(
      const Copy& copy, std::shared_ptr<std::atomic<uint64_t>> progress_count);

  ServiceContext context_;
  PullingTransport transport_;
  block_transfer::FlowTable flows_{context_.transport};
  ReceiverTable receivers_{context_.loop};
  Semaphore extra_flow_slots_;
  std::map<ChunkAddress, std::weak_ptr<Load>> loads_;
};

}  // namespace larkspur::node
