#pragma once

#include "common/core/task_scope.hpp"
#include "common/rpc/chunk_rpc.hpp"
#include "node/replication/chunk_access.hpp"
#include "node/replication/decaying_sum.hpp"
#include "node/replication/need_queue.hpp"
#include "node/replication/section_tracker.hpp"
#include "node/replication/source_tracker.hpp"

namespace larkspur::replication {

// Fetches each need once, in the order of its queue, from the source that is expected to deliver
// it first. So a slow source is left to the chunks that have no faster one.
class Fetcher {
 public:
  struct Listeners {
    std::function<void(const ChunkAddress&, uint64_t source)> on_progress;
    // `source` has listed the chunk, but says that it cannot supply it.
    std::function<void(const Need&, uint64_t source)> on_refusal;
    // A need was removed because none of its sources supplies it. The last one is `source`, which
    // `has_refused` if it said that it lacks the chunk.
    std::function<void(const ChunkAddress&, uint64_t source, bool has_refused)> on_give_up;
  };

  Fetcher(ReplicationContext context, ChunkStore& store, PayloadPool& pool, ChunkAccess& access,
          SourceTracker& sources, SectionTracker& section);

  void set_listeners(Listeners listeners) { listeners_ = std::move(listeners); }
  const NeedQueue& get_queue() const { return queue_; }
  // Returns the queue for a change that takes effect from the loop. Each source is a peer in the
  // view of `section`.
  NeedQueue& change_queue();

  // Sets the part of the backlog that is not in the queue yet.
  void set_unlisted_backlog(Backlog backlog) { unlisted_backlog_ = backlog; }
  Backlog get_backlog() const;
  // Returns the time for the backlog at the recent rate, unless there was no recent transfer.
  std::optional<Duration> estimate_backlog_duration() const;
  // Fails with kBusy while the own transfers are so slow that peers should prefer other sources. A
  // full uplink would drop the requests and acknowledgements of those transfers.
  Result<> check_spare_link() const;
  // Returns whether all transfers have failed for minutes, although most holders of a chunk list
  // it.
  bool is_failing() const;
  // Returns whether all recent transfers have failed. Unlike is_failing, it is only reported.
  bool is_stalled() const;
  // Returns whether a chunk of which this node is a member has waited for longer than a forward.
  // With `excludes_forwards`, one that is still left to its forward does not count.
  bool has_overdue_member_copy(bool excludes_forwards) const;

 private:
  struct Transfer {
    Need need;
    RecordPtr source;
    bool is_urgent = false;
  };

  // A time in which needs keep yielding to other transfers of their chunks.
  struct DeferralPeriod {
    TimePoint start_time;
    TimePoint last_time;
    uint64_t initial_received_bytes = 0;
    size_t max_arrival_count = 0;
  };

  // Earlier failures say nothing, since their chunks can arrive without a transfer.
  bool has_recent_failure() const;
  size_t get_concurrency_limit() const;
  // Records a deferral. Returns whether the arriving chunks are only as late as a slow link that
  // they fill explains, so that a second transfer would delay them further.
  bool record_deferral();
  // Returns the share of its steady value that a recent sum has reached since activity_start_.
  double compute_window_coverage() const;
  // A background transfer also fails if other payloads fill a rate limit. So after failures, this
  // returns true for some, which then run as urgent ones.
  bool start_link_test();
  Task<> dispatch_transfers();
  std::optional<Transfer> select_transfer() const;
  // Returns nothing if waiting for a source is better than any that takes a request now.
  std::optional<uint64_t> select_source(const Need& need, bool avoids_relays) const;
  // Returns whether this node lacks the duty once the peers that are returning are in its view.
  bool is_displaced_by_returning_peers(const Need& need) const;
  Task<> run_transfer(Transfer transfer, PayloadPool::PermitPtr permit);
  Task<Result<>> transfer_chunk(const Transfer& transfer, PayloadPool::PermitPtr permit);
  Task<Result<StoredChunk>> download_chunk(const Transfer& transfer);
  // Fails once `limit` has passed and the chunk has another source, or after kMaxCallDuration.
  Task<Result<Reply<wire::FetchChunkResponse>>> fail_when_overdue(ChunkAddress address,
                                                                  Duration limit) const;
  uint32_t compute_request_rank(const Need& need) const;
  void record_error(const Transfer& transfer, const Error& error);

  ReplicationContext context_;
  ChunkStore& store_;
  PayloadPool& pool_;
  ChunkAccess& access_;
  SourceTracker& sources_;
  SectionTracker& section_;
  Listeners listeners_;
  NeedQueue queue_;
  Backlog unlisted_backlog_;
  std::set<ChunkAddress> running_addresses_;
  std::multiset<uint64_t> running_sources_;
  RttEstimator durations_{2s};  // Of whole chunks, from all sources.
  DecayingSum recent_bytes_;
  DecayingSum recent_count_;
  TimePoint activity_start_;
  TimePoint last_progress_time_;
  // Both count since the last transfer that succeeded, and neither counts a busy source.
  size_t failure_count_ = 0;
  TimePoint first_failure_time_;
  TimePoint last_failure_time_;
  uint64_t received_bytes_at_failure_ = 0;  // Of all payloads, at first_failure_time_.
  size_t urgent_failure_count_ = 0;         // Part of failure_count_.
  TimePoint next_link_test_time_;
  std::optional<DeferralPeriod> deferral_period_;
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
