#include "node/storage/segment_store.hpp"

#include <spdlog/spdlog.h>

#include "common/core/housekeeping.hpp"
#include "common/core/scope_exit.hpp"
#include "node/storage/blocking_store.hpp"

namespace larkspur {
namespace {

using storage::BlockingStore;
using storage::map_to_disk_error;
using storage::SegmentDirectory;

// Below the timeouts of peers, which would otherwise take this node for a stalled source.
constexpr Duration kDiscardTimeout = 5s;
// Other programs change the free space of the file system.
constexpr Duration kCapacityRefreshInterval = 10s;

}  // namespace

struct SegmentStore::PendingPut {
  storage::NewChunk chunk;
  Condition done;
  bool is_queued = true;
  std::optional<Result<>> result;
};

Result<std::unique_ptr<SegmentStore>> SegmentStore::open(EventLoop& loop,
                                                         SegmentStoreOptions options) {
  ASSIGN_OR_RETURN(auto store, BlockingStore::open(std::move(options)));
  return std::make_unique<SegmentStore>(loop, std::move(store));
}

SegmentStore::SegmentStore(EventLoop& loop, std::unique_ptr<BlockingStore> store)
    : loop_(loop),
      store_(std::move(store)),
      readers_(loop, kMaxOffloadedReadCount),
      writer_(loop, 1),
      put_queued_(loop),
      tasks_(loop) {
  tasks_.spawn(commit_batches());
  tasks_.spawn(refresh_capacity_periodically());
}

Task<Result<>> SegmentStore::put_chunk(ChunkAddress address, StoredChunk chunk) {
  if (chunk.proof.size() > storage::kMaxProofSize || chunk.payload.get_size() > kMaxChunkSize) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "a proof of {} bytes or a payload of {} bytes exceeds the limit of {} or {}",
        chunk.proof.size(), chunk.payload.get_size(), storage::kMaxProofSize, kMaxChunkSize);
  }
  const std::shared_ptr<PendingPut> put(
      new PendingPut{.chunk = {address, std::move(chunk)}, .done = Condition(loop_)});
  const auto queue_entry = pending_puts_.insert(pending_puts_.end(), put);
  const ScopeExit dequeue([&] {
    if (put->is_queued) pending_puts_.erase(queue_entry);
  });
  put_queued_.notify_all();
  while (!put->result) co_await put->done.wait();
  co_return map_to_disk_error(std::move(*put->result));
}

// Only the writer's thread discards, so a disk that stalls on writes keeps no reader.
template <typename T, typename Method>
Task<Result<T>> SegmentStore::read_record(ChunkAddress address, Method read) {
  Result<T> result = co_await readers_.run(
      [store = store_, address, read] { return store->read_record(address, read); });
  if (result || result.error().code != ErrorCode::kCorruptData) co_return result;
  // A timeout for each corrupt chunk would delay the repair of the intact ones from this node.
  if (!writer_.is_stalled(kDiscardTimeout)) {
    result = co_await run_with_timeout(loop_, kDiscardTimeout,
                                       writer_.run([store = store_, address, read] {
                                         return store->read_or_discard(address, read);
                                       }));
    if (result || result.error().code != ErrorCode::kTimeout) co_return result;
  }
  co_return make_error(ErrorCode::kIoError, "chunk {} is unreadable, and the disk does not write",
                       address.to_hex());
}

Task<Result<StoredChunk>> SegmentStore::get_chunk(ChunkAddress address) {
  return read_record<StoredChunk>(address, &SegmentDirectory::read_chunk);
}

Task<Result<StoredChunk>> SegmentStore::get_unverified_chunk(ChunkAddress address) {
  return read_record<StoredChunk>(address, &SegmentDirectory::read_unverified_chunk);
}

Task<Result<std::string>> SegmentStore::get_proof(ChunkAddress address) {
  if (!store_->may_contain(address)) {
    co_return storage::make_not_stored_error(address);
  }
  co_return co_await read_record<std::string>(address, &SegmentDirectory::read_proof);
}

Task<Result<>> SegmentStore::remove_chunk(ChunkAddress address) {
  return writer_.run(
      [store = store_, address] { return map_to_disk_error(store->remove_chunk(address)); });
}

Task<Result<std::vector<ChunkEntry>>> SegmentStore::list_chunks(AddressRange range,
                                                                std::optional<ChunkAddress> after,
                                                                size_t limit) {
  return readers_.run([store = store_, range, after, limit] {
    return store->query_index(
        [&](auto& index) { return index.list_chunks({range, after, limit}); });
  });
}

Task<Result<std::vector<ChunkEntry>>> SegmentStore::list_paid_since(
    int64_t min_unix_time_s, AddressRange range, std::optional<ChunkAddress> after, size_t limit) {
  return readers_.run([store = store_, min_unix_time_s, range, after, limit] {
    return store->query_index(
        [&](auto& index) { return index.list_chunks({range, after, limit, min_unix_time_s}); });
  });
}

Task<Result<std::vector<RangeSummary>>> SegmentStore::summarize_ranges(
    std::vector<AddressRange> ranges) {
  return readers_.run(
      [store = store_, ranges = std::move(ranges)]() -> Result<std::vector<RangeSummary>> {
        std::vector<RangeSummary> summaries;
        for (const AddressRange& range : ranges) {
          ASSIGN_OR_RETURN(const auto summary, store->query_index([&](auto& index) {
            return index.summarize_range(range);
          }));
          summaries.push_back(summary);
        }
        return summaries;
      });
}

Task<Result<>> SegmentStore::probe_disk() {
  return writer_.run([store = store_] { return map_to_disk_error(store->probe_disk()); });
}

Task<Result<>> SegmentStore::refresh_index() {
  return writer_.run([store = store_] { return map_to_disk_error(store->refresh_index()); });
}

Task<Result<std::vector<ChunkAddress>>> SegmentStore::list_corrupt_chunks() {
  return writer_.run([store = store_] { return map_to_disk_error(store->list_corrupt_chunks()); });
}

StoreUsage SegmentStore::get_usage() const { return store_->get_usage(); }

Task<> SegmentStore::commit_batches() {
  while (true) {
    while (pending_puts_.empty()) co_await put_queued_.wait();
    co_await commit_next_batch();
  }
}

Task<> SegmentStore::commit_next_batch() {
  std::vector<std::shared_ptr<PendingPut>> puts;
  std::vector<storage::NewChunk> chunks;
  for (size_t batch_size = 0; !pending_puts_.empty(); pending_puts_.pop_front()) {
    const std::shared_ptr<PendingPut>& put = pending_puts_.front();
    batch_size += put->chunk.get_record_size();
    if (batch_size > storage::kMaxBatchSize) break;
    put->is_queued = false;
    chunks.push_back(std::move(put->chunk));
    puts.push_back(put);
  }
  auto results = co_await writer_.run(
      [store = store_, chunks = std::move(chunks)] { return store->put_chunks(chunks); });
  for (size_t index = 0; index < puts.size(); ++index) {
    puts[index]->result = std::move(results[index]);
    puts[index]->done.notify_all();
  }
}

Task<> SegmentStore::refresh_capacity_periodically() {
  while (true) {
    co_await sleep_for(loop_, get_housekeeping_delay(loop_, kCapacityRefreshInterval));
    const auto result = co_await writer_.run([store = store_] {
      const Result<> maintained = store->maintain_index();
      const Result<> refreshed = store->refresh_capacity();
      return maintained ? refreshed : maintained;
    });
    if (result) continue;
    spdlog::warn("chunk store: {}", result.error().message);
    maintenance_failed_.notify_all();
  }
}

}  // namespace larkspur
