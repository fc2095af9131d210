#pragma once

#include <set>

#include "client/chunk_transfer/fetch_queue.hpp"
#include "client/chunk_transfer/holder_search.hpp"
#include "client/chunk_transfer/peer_selector.hpp"
#include "common/block_transfer/flow_table.hpp"

namespace larkspur::block_transfer {
class RangeTransfer;
}  // namespace larkspur::block_transfer

namespace larkspur::chunk_transfer {

// What the downloads of one client share.
struct DownloadContext : ClientContext {
  DownloadContext(const ClientContext& context, GroupLocator& group_locator,
                  TransferWindow& transfer_window, const QueueProbe& probe);

  // Returns whether so few chunks are pending that redundant dials cost less than round trips.
  bool is_short_read() const;
  // Returns what limits the running block requests to a node behind NAT, or null for another node.
  // A relay reserves a whole chunk for each request, and so takes only a few at once.
  std::shared_ptr<Semaphore> get_block_slots(const NodeRecord& node);

  GroupLocator& locator;
  TransferWindow& window;
  FetchQueue queue;
  block_transfer::FlowTable flows;
  PeerSelector holders;
  Semaphore hedge_slots;
  std::map<NodeId, std::weak_ptr<Semaphore>> block_slots;
  TimePoint busy_end_time;  // Until then, holders are taken to be too busy for whole chunks.
};

// One attempt to get a chunk from its holders. It starts at one of them, and spreads the blocks
// over further ones while the chunk would miss its deadline.
class ChunkDownload {
 public:
  ChunkDownload(DownloadContext& context, const FetchQueue::Entry& entry, bool is_retry);

  // Returns bytes that match the address. It releases `lead` once the transfer starts.
  Task<Result<Payload>> run(Semaphore::Permit lead);

 private:
  using RangeTransfer = block_transfer::RangeTransfer;
  using PermitPtr = std::shared_ptr<const void>;

  struct Source {
    PeerSelector::Lease lease;
    block_transfer::FlowTable::Lease flow;
    PermitPtr permit;  // Null for the source that has the chunk's own slot.
    std::shared_ptr<Semaphore> block_slots;
    bool is_range = false;  // Whether it sends blocks, and not the whole chunk.
    size_t received_bytes = 0;
    bool has_failed = false;
  };
  using SourcePtr = std::shared_ptr<Source>;

  std::vector<RecordPtr> list_candidates() const;
  bool should_use_blocks() const;
  Task<Result<>> transfer_blocks(bool may_split);
  void release_failed_suppliers();
  // Is called while no flow runs and no candidate is left. Fails if none will come.
  Result<> find_further_candidates(bool has_new_blocks);
  void expect_blocks(RangeTransfer& transfer, size_t block_count);
  // Returns whether blocks should race the running request for the whole chunk.
  bool is_whole_chunk_late(TimePoint request_time) const;
  void schedule_blocks(RangeTransfer& transfer, TimePoint transfer_start_time) const;
  bool has_all_blocks() const;
  bool is_stalled(const RangeTransfer& transfer) const;
  bool is_late(const RangeTransfer& transfer) const;
  bool try_add_source(RangeTransfer& transfer);
  // Returns null and joins the queue for a slot, unless a further flow may start now.
  PermitPtr request_flow_permit(bool is_hedge);
  void cancel_slot_request();
  void add_source(RangeTransfer& transfer, PeerSelector::Lease lease, PermitPtr permit);
  Task<Result<>> request_block(SourcePtr source, size_t index);
  void record_speeds();
  void record_error(Source& source, const Error& error);

  DownloadContext& context_;
  TransferWindow& window_;
  const FetchQueue::Entry& entry_;
  const ChunkAddress& address_;
  bool is_retry_;
  Condition changed_;
  HolderSearch search_;
  TimePoint start_time_;
  std::vector<Payload> blocks_;  // One, if the chunk is requested whole.
  std::set<size_t> received_indices_;
  std::vector<SourcePtr> suppliers_;  // An entry is null once its flow has failed.
  bool has_busy_holder_ = false;
  std::optional<Semaphore::Permit> granted_slot_;
  std::optional<Task<>> slot_request_;
};

}  // namespace larkspur::chunk_transfer
