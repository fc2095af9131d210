#pragma once

#include <set>

#include "client/group_caller.hpp"
#include "client/peer_selector.hpp"
#include "client/retry_budget.hpp"
#include "client/transfer_window.hpp"
#include "client/upload_hedge.hpp"
#include "core/scope_exit.hpp"

namespace larkspur::client {

// Brings a paid chunk to a majority of its group, over the client's link as few times as possible.
class ChunkSender {
 public:
  // A chunk's position in the queue for the client's link.
  class QueueEntry {
   public:
    explicit QueueEntry(ChunkSender& sender) : sender_(sender) {
      ++sender.hedge_context_.unpaid_count;
    }
    QueueEntry(const QueueEntry&) = delete;
    ~QueueEntry() { leave_queue(); }

    // Returns once the link will take the chunk within seconds, so that an interrupted upload has
    // paid for little that is not saved.
    Task<> wait_for_payment_turn();
    void leave_queue();

    std::set<NodeId> tried_ids;

   private:
    ChunkSender& sender_;
    bool is_queued_ = true;
    Semaphore::Permit payment_turn_;
  };

  struct Job {
    GroupView& view;
    Payload payload;
    const RetryBudget& retry;
    QueueEntry& queue_entry;
  };

  ChunkSender(ClientContext context, GroupCaller& caller);

  Semaphore::Permit announce_input() { return *inputs_.try_acquire(); }
  // Makes one attempt, and succeeds once view.is_saved(). Returns whether it sent the payload.
  Task<Result<bool>> send_chunk(Job job, bool is_view_stale);
  Duration estimate_queue_delay() const { return window_.estimate_queue_delay(); }

 private:
  struct Transfer : Job {
    UploadHedge hedge;
    std::set<NodeId>& tried_ids = queue_entry.tried_ids;
    bool is_sent = false;
  };

  Task<> request_forwarding(GroupView view);
  Task<Result<>> send_through_coordinators(Transfer& transfer);
  Task<Result<>> try_next_member(Transfer& transfer);
  Task<Result<>> send_to_coordinator(Transfer& transfer, std::vector<RecordPtr> candidates);
  Task<Result<>> forward_from_holder(Transfer& transfer, std::vector<RecordPtr> holders);
  Task<Result<>> wait_for_majority(Transfer& transfer, PeerSelector::Lease& lease);
  Task<Result<>> poll_receipts(GroupView& view);
  Task<Result<>> refresh_view(Transfer& transfer);

  ClientContext context_;
  GroupCaller& caller_;
  TransferWindow window_;
  PeerSelector coordinators_;
  MovingAverage forward_duration_;
  UploadHedge::Context hedge_context_;
  Semaphore payment_turns_;
  Semaphore inputs_;
};

}  // namespace larkspur::client
