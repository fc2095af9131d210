#pragma once

#include <map>
#include <set>
#include <string>

#include "common/core/random.hpp"
#include "common/core/task_scope.hpp"
#include "common/protocol/chunk_store.hpp"
#include "common/protocol/state_store.hpp"
#include "testing/world/memory_log.hpp"

namespace larkspur::sim {

// What survives a power loss. Copy it to take a backup, and assign it while no store is open to
// restore or wipe the disk.
struct DiskContent {
  struct Replica {
    StoredChunk chunk;
    bool is_corrupt = false;
    bool is_unreadable = false;  // Reads of the payload fail with kIoError until it is rewritten.
    TimePoint write_time{};
  };
  std::map<ChunkAddress, Replica> replicas;
  std::map<std::string, std::string> values;
  MemoryLog ledger_log{};
};

struct Disk {
  DiskContent content;
  uint64_t capacity_bytes = 1024 * kGiB;
  uint64_t ballast_bytes = 0;  // Counted as stored from the next start, without being chunks.
  Duration sync_latency = 5ms;
  Duration read_duration{};            // Of one chunk. The disk reads one at a time.
  bool is_failing = false;             // Writes fail with kIoError.
  bool is_over_quota = false;          // New chunks fail with kDiskFull, whatever the capacity.
  bool has_unreadable_writes = false;  // Chunks are written with is_unreadable.
  bool has_unreadable_index = false;   // list_chunks fails with kIoError.
  bool is_stalled = false;             // Reads and writes wait.
  std::set<ChunkAddress> unremovable_addresses;  // Their removal fails with kDiskFull.

  uint64_t recovery_count = 0;  // Raise it to have the store notice a change of `content`.

  uint64_t put_count = 0;  // Completed writes, duplicates included.
  uint64_t put_bytes = 0;
  uint64_t proof_read_count = 0;
  uint64_t listed_chunk_count = 0;
  uint64_t chunk_read_count = 0;
  uint64_t verified_read_count = 0;  // Those of them that hash the payload.
};

// The stores of one process. A write becomes durable when its sync completes; destroying this
// object is a power loss, which keeps a random half of the writes in progress.
class SimulatedStore final : public ChunkStore, public StateStore, public ledger_log::LogStore {
 public:
  SimulatedStore(EventLoop& loop, Random& random, Disk& disk);
  ~SimulatedStore() override;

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
  Task<Result<std::vector<ChunkAddress>>> list_corrupt_chunks() override;
  StoreUsage get_usage() const override;

  Task<Result<std::string>> load_value(std::string name) override;
  Task<Result<>> save_value(std::string name, std::string value) override;

  Task<Result<>> run_transaction(ledger_log::LogAccess access, Body body) override;

 private:
  using Write = absl::AnyInvocable<Result<>()>;

  // Applies `write` after the sync latency, even if the returned Task is cancelled.
  Task<Result<>> sync_write(Write write);
  Task<> run_writer();
  Task<Result<StoredChunk>> read_chunk(ChunkAddress address, bool is_verified);
  Task<> wait_while_stalled();
  Result<> add_replica(const ChunkAddress& address, StoredChunk chunk);
  void erase_replica(const ChunkAddress& address);
  std::vector<ChunkEntry> list_entries(AddressRange range, std::optional<ChunkAddress> after,
                                       size_t limit) const;

  struct PendingWrite {
    Write write;
    std::optional<Result<>> result;
  };

  EventLoop& loop_;
  Random& random_;
  Disk& disk_;
  std::set<ChunkAddress> corrupt_addresses_;
  uint64_t expected_chunk_count_ = 0;  // Without losses.
  uint64_t stored_bytes_;
  TimePoint read_end_time_;  // Of the last queued read.
  std::map<AddressRange, RangeSummary> summary_cache_;
  uint64_t cached_length_mask_ = 0;  // Bit n is set if a cached range has prefix length n.
  std::vector<std::shared_ptr<PendingWrite>> pending_writes_;
  Condition changed_;
  TaskScope scope_;
};

}  // namespace larkspur::sim
