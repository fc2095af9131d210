#pragma once

#include "client/chunk_transfer/group_locator.hpp"
#include "client/chunk_transfer/peer_selector.hpp"
#include "client/chunk_transfer/transfer_window.hpp"
#include "common/block_transfer/flow_table.hpp"

namespace larkspur::chunk_transfer {

// Fetches verified chunks. It asks one holder, and a further one if that is late or the link has
// room. The search widens from the cached group to a lookup, and then to the whole section.
class ChunkReader {
 public:
  ChunkReader(ClientContext context, GroupLocator& locator, TransferWindow& window);

  // These are the methods of Client.
  Task<Result<Payload>> fetch_chunk(ChunkAddress address, RetryFilter may_retry = {});
  std::shared_ptr<size_t> add_fetch_rank(const ChunkAddress& address, size_t rank);
  uint64_t get_read_ahead_bytes() const;

 private:
  class Fetch;

  size_t get_fetch_rank(const ChunkAddress& address) const;
  // Returns whether the caller waits for the pending chunks, instead of keeping the link busy.
  bool is_latency_bound() const;
  // Returns whether they are so few that redundant dials cost less than round trips.
  bool is_urgent() const;
  // Returns what limits the running block requests to a node behind NAT, or null for another node.
  // A relay reserves a whole chunk for each request, and so takes only a few at once.
  std::shared_ptr<Semaphore> get_block_slots(const NodeRecord& node);

  ClientContext context_;
  GroupLocator& locator_;
  TransferWindow& window_;
  block_transfer::FlowTable flows_{context_.transport};
  Semaphore hedge_slots_;
  PeerSelector holders_;
  std::map<NodeId, std::weak_ptr<Semaphore>> block_slots_;
  std::multimap<ChunkAddress, size_t> fetch_ranks_;
  TimePoint busy_end_time_;
  TimePoint fetch_time_;         // Of the last success.
  std::optional<Error> outage_;  // Of the last attempt that has reached no node.
  TimePoint outage_time_;
  size_t pending_count_ = 0;
  bool has_prefetched_routes_ = false;
};

}  // namespace larkspur::chunk_transfer
