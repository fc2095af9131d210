#pragma once

#include <functional>
#include <optional>

#include "common/core/task_scope.hpp"
#include "common/protocol/chunk_store.hpp"

namespace larkspur::replication {

// Adds a timeout to every operation of a ChunkStore, and decides whether its disk has failed.
class MonitoredStore final : public ChunkStore {
 public:
  // Long enough that a slow disk passes.
  static constexpr Duration kTimeout = 30s;

  struct Listeners {
    std::function<void(const ChunkAddress&)> on_corruption;
    std::function<void(const ChunkAddress&)> on_read_error;  // Not while the disk has failed.
    std::function<void()> on_write;                          // Also after a failed one.
    std::function<void()> on_health_change;
    std::function<void(const ChunkEntry&)> on_stored;  // May be empty.
  };

  MonitoredStore(EventLoop& loop, ChunkStore& store, Listeners listeners)
      : loop_(loop),
        store_(store),
        listeners_(std::move(listeners)),
        idle_timer_(loop),
        tasks_(loop) {
    schedule_idle_probe();
  }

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
  // Fails with kTimeout after kTimeout in which the process had CPU time and no write finished.
  Task<Result<>> probe_disk() override;
  Task<Result<>> refresh_index() override;
  Task<Result<std::vector<ChunkAddress>>> list_corrupt_chunks() override;
  StoreUsage get_usage() const override { return store_.get_usage(); }

  // Returns whether chunks have left the store since the last call without a call of on_corruption,
  // as in a read that was cancelled.
  bool take_unreported_loss();

  // Returns the cause of the failure, until the disk has worked again for a while.
  const std::optional<std::string>& get_failure() const { return failure_; }

 private:
  template <typename T>
  Task<Result<T>> run_operation(Task<Result<T>> operation);
  template <typename T>
  Task<Result<T>> run_read(ChunkAddress address, Task<Result<T>> read);
  template <typename T>
  bool is_disk_fault(const Result<T>& result) const;
  // Returns the error of a probe that is still running.
  Task<Result<>> wait_for_stall();
  // Writes the chunk, and fails with kIoError unless it can then be read.
  Task<Result<>> put_and_verify(ChunkAddress address, StoredChunk chunk);
  void schedule_idle_probe();
  void start_diagnosis();
  Task<> diagnose_disk();

  EventLoop& loop_;
  ChunkStore& store_;
  Listeners listeners_;
  std::optional<std::string> failure_;
  int failed_write_count_ = 0;  // Since the last successful write.
  int required_probe_count_ = 3;
  uint64_t reported_loss_count_ = 0;  // Of StoreUsage::unlisted_chunk_count.
  uint64_t taken_loss_count_ = 0;     // The calls of take_unreported_loss that returned true.
  // After a failed read, writes are read back until one is intact.
  bool verifies_writes_ = false;
  // The last chunk that was not. A probe would not show that fault.
  std::optional<std::pair<ChunkAddress, StoredChunk>> unreadable_write_;
  Timer idle_timer_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
