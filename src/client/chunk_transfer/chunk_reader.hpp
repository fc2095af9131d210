#pragma once

#include <memory>

#include "client/chunk_transfer/group_locator.hpp"
#include "client/chunk_transfer/transfer_window.hpp"

namespace larkspur::chunk_transfer {

struct DownloadContext;

// Fetches verified chunks. It queues each one, and repeats its ChunkDownload within a retry budget.
class ChunkReader {
 public:
  ChunkReader(const ClientContext& context, GroupLocator& locator, TransferWindow& window,
              const QueueProbe& probe);
  ~ChunkReader();

  // These are the methods of Client.
  Task<Result<Payload>> fetch_chunk(ChunkAddress address, RetryFilter may_retry = {});
  std::shared_ptr<size_t> add_fetch_rank(const ChunkAddress& address, size_t rank);
  uint64_t get_read_ahead_bytes();

 private:
  std::unique_ptr<DownloadContext> context_;
  TimePoint fetch_time_;         // Of the last success.
  std::optional<Error> outage_;  // Of the last attempt that has reached no node.
  TimePoint outage_time_;
  // It never shrinks, because an ordered reader would discard chunks that have arrived.
  uint64_t read_ahead_bytes_ = 0;
  bool has_prefetched_routes_ = false;
};

}  // namespace larkspur::chunk_transfer
