#pragma once

#include <list>
#include <memory>

#include "common/core/condition.hpp"
#include "common/core/event_loop.hpp"
#include "common/core/task_scope.hpp"
#include "common/protocol/chunk_store.hpp"
#include "node/storage/bounded_offloader.hpp"
#include "node/storage/store_options.hpp"

namespace larkspur {
namespace storage {
class BlockingStore;
}

// The ChunkStore of a real node: append-only segment files and an index, as
// docs/reference/storage.md describes them. Concurrent puts share one sync. It must outlive its
// callers' Tasks.
class SegmentStore final : public ChunkStore {
 public:
  // The store occupies this many threads for blocking I/O, and one more for its writer.
  static constexpr uint64_t kMaxOffloadedReadCount = 4;

  // Recovers from a crash, and blocks while it does so.
  static Result<std::unique_ptr<SegmentStore>> open(EventLoop& loop, SegmentStoreOptions options);
  SegmentStore(EventLoop& loop, std::unique_ptr<storage::BlockingStore> store);

  Task<Result<>> put_chunk(ChunkAddress address, StoredChunk chunk) override;
  Task<Result<StoredChunk>> get_chunk(ChunkAddress address) override;
  Task<Result<StoredChunk>> get_unverified_chunk(ChunkAddress address) override;
  Task<Result<std::string>> get_proof(ChunkAddress address) override;
  Task<Result<>> remove_chunk(ChunkAddress address) override;
  Task<Result<std::vector<ChunkEntry>>> list_chunks(AddressRange range,
                                                    std::optional<ChunkAddress> after,
                                                    size_t limit) override;
  Task<Result<std::vector<ChunkEntry>>> list_paid_since(int64_t min_unix_time_s, AddressRange range,
                                                        std::optional<ChunkAddress> after,
                                                        size_t limit) override;
  Task<Result<std::vector<RangeSummary>>> summarize_ranges(
      std::vector<AddressRange> ranges) override;
  Task<Result<>> probe_disk() override;
  Task<Result<>> refresh_index() override;
  Task<Result<std::vector<ChunkAddress>>> list_corrupt_chunks() override;
  StoreUsage get_usage() const override;
  // Returns when the periodic maintenance next fails, which no operation may report on an idle
  // node.
  Task<> wait_for_maintenance_error() { co_await maintenance_failed_.wait(); }

 private:
  struct PendingPut;

  // `read` is a storage::ReadMethod<T>.
  template <typename T, typename Method>
  Task<Result<T>> read_record(ChunkAddress address, Method read);
  Task<> commit_batches();
  Task<> commit_next_batch();
  Task<> refresh_capacity_periodically();

  EventLoop& loop_;
  // Shared with offloaded work, which may outlive this object.
  std::shared_ptr<storage::BlockingStore> store_;
  storage::BoundedOffloader readers_;
  // One slot: writers exclude each other, so a second one would only occupy a thread.
  storage::BoundedOffloader writer_;
  std::list<std::shared_ptr<PendingPut>> pending_puts_;
  Condition put_queued_;
  Condition maintenance_failed_{loop_};
  TaskScope tasks_;
};

}  // namespace larkspur
