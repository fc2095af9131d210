#pragma once

#include "client/chunk_transfer/group_caller.hpp"
#include "client/chunk_transfer/transfer_window.hpp"

namespace larkspur::chunk_transfer {

// Brings a paid chunk to a majority of its group, over the client's link as few times as possible.
class ChunkSender {
 public:
  // A chunk's position in the queue for the client's link, from before its quotes.
  class QueueEntry {
   public:
    QueueEntry(ChunkSender& sender, const ChunkAddress& base_address, size_t job_rank);
    QueueEntry(const QueueEntry&) = delete;
    ~QueueEntry();

    size_t get_job_rank() const { return job_rank_; }

    // Returns once the chunk is near its payment. An earlier quote could be that of a group that
    // has lost its majority since, and a paid chunk cannot move to another one.
    Task<> wait_for_quote_turn();
    // Returns once the link will take the chunk within seconds, so that an interrupted upload has
    // paid for little that is not saved. A chunk whose quotes have expired keeps its turn.
    Task<> wait_for_payment_turn();
    void release_payment_turn();
    void leave_queue();
    // From now on the chunk counts toward the lead until it or one further chunk is saved, so
    // that payments stop if most deliveries fail.
    void record_failed_delivery();
    void record_saved_chunk();
    // Passes that share of the lead to the next entry of the chunk, if one comes within seconds.
    void keep_lead_for_retry();
    void record_handover() { was_handed_over_ = true; }
    bool was_handed_over() const { return was_handed_over_; }
    // Counts how often each coordinator has failed this chunk, other than by being busy.
    int& get_failure_count(const NodeId& id) { return failure_counts_[id]; }

   private:
    // Such a chunk, as a manifest, does not wait for the turns that newer jobs hold.
    bool is_last_of_oldest_job() const;

    ChunkSender& sender_;
    Semaphore::Permit count_;
    Semaphore::Permit quote_turn_;
    std::optional<Semaphore::Permit> lead_;
    ChunkAddress base_address_;
    size_t job_rank_;
    std::optional<Semaphore::Permit> failed_lead_;
    bool has_failed_ = false;
    bool was_handed_over_ = false;
    std::map<NodeId, int> failure_counts_;
  };

  struct Job {
    GroupView& view;
    Payload payload;
    const RetryBudget& retry;
    QueueEntry& queue_entry;
    bool is_view_stale = false;
  };

  ChunkSender(ClientContext context, GroupCaller& caller, UploadScheduler& scheduler,
              TransferWindow& window);

  // Looks up the group and its receipts again if job.is_view_stale.
  Task<Result<>> refresh_view(const Job& job);
  // Succeeds once the group has saved a late chunk of the tail by itself, as when a standby
  // replaces a dead member. It runs beside the steps that may be waiting for that member.
  Task<Result<>> watch_group(const Job& job);
  // Makes one attempt, and succeeds once view.is_saved(). Returns whether it sent the payload.
  Task<Result<bool>> run_delivery(const Job& job);
  StageTimes& get_stages() { return window_.get_stages(); }
  Task<> wait_for_memory_stall() const { return window_.wait_for_memory_stall(); }
  // Returns how long a payment can wait for a larger batch, while paid chunks keep the link busy.
  Duration compute_payment_slack(size_t job_rank) const;

 private:
  class Delivery;

  static constexpr size_t kMaxSmallChunkSize = 8 * kKiB;

  // Returns whether the nodes' links are the bottleneck, so that a further route only adds load.
  bool is_network_overloaded() const;
  Duration compute_forward_timeout() const;
  // Returns whether the link will have taken the last chunk within seconds, and further flows can
  // help.
  bool is_in_tail() const;
  // The same, while the nodes hold so few of the chunks that they have memory for cut-through and
  // copies.
  bool has_urgent_tail() const;
  // Returns whether sending all running chunks to all their members would cost almost nothing.
  bool are_copies_cheap() const;
  uint64_t count_unsent_chunks() const {
    return window_.count_announced_chunks() + queued_chunks_.get_used_count();
  }
  // Returns how long the link needs for all bytes that it has yet to take.
  Duration estimate_drain_duration() const;
  // A quarter of the chunks' bytes, which further routes may add.
  uint64_t compute_surplus_limit() const;
  // Returns whether the bytes sent are within that limit.
  bool has_copy_budget() const;
  // Returns whether a transfer that has begun may get a further coordinator, flow or duplicate.
  // The bytes sent lag behind the transfers, so a second coordinator counts in full at its start.
  bool has_hedge_budget() const;
  // A circuit breaker: while no chunk gets saved, it admits only an occasional transfer of a chunk
  // whose group has failed, or beyond that budget.
  bool try_admit_transfer(const Job& job);
  // Asks the members without a receipt whether they have the chunk by now.
  Task<> poll_members(GroupView& view, const RetryBudget& retry);

  ClientContext context_;
  GroupCaller& caller_;
  UploadScheduler& scheduler_;
  TransferWindow& window_;
  RttEstimator transfer_durations_;
  RttEstimator forward_durations_{3s};
  double busy_share_ = 0;          // Of the recent offers to coordinators.
  uint64_t offered_bytes_ = 0;     // One payload for each chunk.
  uint64_t hedged_bytes_ = 0;      // See has_hedge_budget.
  TimePoint handover_time_;        // When a coordinator last took a chunk.
  TimePoint trial_time_;           // When the circuit breaker admits the next transfer.
  TimePoint receiver_trial_time_;  // When a slow transfer may next try a second receiver.
  // Only counts the chunks that wait for the link.
  Semaphore queued_chunks_{context_.loop, std::numeric_limits<int64_t>::max()};
  size_t entry_count_ = 0;
  std::map<size_t, size_t> entry_counts_;  // By job rank, without zeros.
  std::list<QueueEntry*> failed_entries_;  // Those with a `failed_lead_`, oldest first.
  std::map<ChunkAddress, Semaphore::Permit> kept_leads_;
  Timer kept_lead_timer_{context_.loop};
};

}  // namespace larkspur::chunk_transfer
