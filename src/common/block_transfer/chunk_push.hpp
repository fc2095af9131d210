#pragma once

#include "common/block_transfer/flow_table.hpp"
#include "common/block_transfer/partial_chunk.hpp"
#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/network_context.hpp"

namespace larkspur::block_transfer {

struct PushOptions {
  RecordPtr receiver;
  wire::StoreChunkRequest request;  // Without a range.
  Duration idle_timeout = 20s;
  // Ranges cost the receiver more CPU. They let it forward while it receives, resume after a lost
  // connection, and combine the blocks of several flows and senders.
  bool uses_ranges = false;
  // Whether the link has room for the burst of a slow start. See prefers_new_connection.
  bool may_use_new_connection = false;
  // Sends the last block first, to complement another sender.
  bool is_reversed = false;
  // The flows that share the ranges from the start.
  size_t initial_flow_count = 1;
  // Optional. Gets the transfer's expected remaining time, and returns a permit for one more flow,
  // or null.
  std::function<std::shared_ptr<const void>(Duration)> try_acquire_flow{};
  // Optional. Returns whether one flow fills the link, which then requests all blocks.
  std::function<bool()> is_one_flow_enough{};
  // Optional. While it returns true, only two ranges are pending, which bounds the burst of TCP's
  // slow start.
  std::function<bool()> is_paced{};
  // Optional. Returns whether the link has room to send an overdue block twice.
  std::function<bool()> may_duplicate{};
  // Optional. Gets the size of each block that is sent again.
  std::function<void(size_t)> on_repeated_block{};
  // Optional. Is called when a range has arrived.
  std::function<void()> on_progress{};
  // Optional. See Message::progress_count.
  std::shared_ptr<std::atomic<uint64_t>> progress_count{};
};

// Sends `chunk` to one node, and returns the response that says that the node has all of it. With
// ranges, each block is sent as soon as `chunk` has it.
Task<Result<wire::StoreChunkResponse>> push_chunk(NetworkContext context, FlowTable& flows,
                                                  PartialChunk& chunk, PushOptions options);

}  // namespace larkspur::block_transfer
