#pragma once

#include <list>
#include <memory>
#include <vector>

#include "core/task_scope.hpp"
#include "replication/chunk_access.hpp"
#include "replication/decaying_sum.hpp"
#include "replication/source_tracker.hpp"

namespace larkspur::replication {

// The order of repair: a lesser value goes first.
struct RepairRank {
  size_t copy_count = 0;
  bool is_standby = false;
  auto operator<=>(const RepairRank&) const = default;
};

struct FetchProgress {
  uint64_t chunk_count = 0;
  uint64_t byte_count = 0;
};

// Missing chunks that the same peers have listed.
struct FetchBatch {
  std::vector<ChunkAddress> addresses;
  std::vector<RecordPtr> sources;
  bool is_standby = false;
  Priority priority = Priority::kBackground;
  std::shared_ptr<FetchProgress> progress;  // Updated after each chunk.
  bool replaces_stored_copies = false;

  RepairRank get_rank() const { return {sources.size(), is_standby}; }
};

// Fetches each missing chunk once, in rank order, from the source that is expected to deliver it
// first. Slow sources thus receive fewer requests, which balances the load by link rate.
class Fetcher {
 public:
  Fetcher(ReplicationContext context, ChunkStore& store, PayloadPool& pool, ChunkAccess& access,
          SourceTracker& sources, std::function<uint64_t()> get_backlog_bytes);

  // Returns whether all chunks are stored. Cancelling it lets the running transfers finish.
  Task<bool> fetch_batch(FetchBatch batch);
  // Returns the time for the backlog at the recent rate, unless there was no recent transfer.
  std::optional<Duration> estimate_backlog_duration() const;

 private:
  struct ActiveBatch;
  using BatchPtr = std::shared_ptr<ActiveBatch>;
  struct Assignment {
    BatchPtr batch;
    RecordPtr source;
  };

  Task<> dispatch_transfers();
  std::optional<Assignment> select_assignment();
  size_t count_usable_sources(const FetchBatch& batch) const;
  Task<> run_transfer(Assignment assignment, ChunkAddress address, PayloadPool::PermitPtr permit);
  // Returns whether the address needs another attempt with a source of the batch.
  Task<bool> transfer_chunk(Assignment assignment, ChunkAddress address,
                            PayloadPool::PermitPtr permit);
  Task<Result<StoredChunk>> download_chunk(Assignment assignment, ChunkAddress address);
  uint32_t compute_request_rank(const FetchBatch& batch) const;
  void record_error(const Assignment& assignment, const Error& error);
  void record_progress(FetchBatch& batch, uint64_t byte_count);

  ReplicationContext context_;
  ChunkStore& store_;
  PayloadPool& pool_;
  ChunkAccess& access_;
  SourceTracker& sources_;
  std::function<uint64_t()> get_backlog_bytes_;
  std::list<BatchPtr> batches_;  // In rank order.
  Duration mean_duration_ = 2s;  // Of a transfer.
  DecayingSum recent_bytes_;
  TimePoint activity_start_;
  TimePoint last_progress_time_;
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
