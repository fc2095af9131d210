#pragma once

#include <set>

#include "client/group_caller.hpp"
#include "client/peer_selector.hpp"
#include "client/retry_budget.hpp"
#include "client/transfer_window.hpp"

namespace larkspur::client {

// Brings a paid chunk to a majority of its group, over the client's link as few times as possible.
class ChunkSender {
 public:
  ChunkSender(ClientContext context, GroupCaller& caller);

  // Succeeds once view.is_saved(). Returns whether it had to send `payload`.
  Task<Result<bool>> send_chunk(GroupView& view, Payload payload);
  Duration estimate_queue_delay() const { return window_.estimate_queue_delay(); }

 private:
  struct Transfer {
    GroupView& view;
    Payload payload;
    RetryBudget retry;
    std::set<NodeId> tried_ids;
    bool is_sent = false;
  };

  Task<Result<>> try_next_member(Transfer& transfer);
  Task<Result<>> send_to_coordinator(Transfer& transfer, std::vector<RecordPtr> candidates);
  Task<Result<>> forward_from_holder(Transfer& transfer, std::vector<RecordPtr> holders);
  Task<Result<>> wait_for_majority(Transfer& transfer, PeerSelector::Lease& lease);
  // Sends the missing copies itself if the coordinator is slow while the client's link is idle, as
  // at the end of an upload. Returns only if that has saved the chunk.
  Task<Result<>> hedge_forwarding(Transfer& transfer);
  Task<Result<>> poll_receipts(GroupView& view);
  Task<Result<>> refresh_view(Transfer& transfer);

  ClientContext context_;
  GroupCaller& caller_;
  TransferWindow window_;
  PeerSelector coordinators_;
  MovingAverage forward_duration_;
  double hedge_credit_ = 0;  // The number of extra copies that may still be sent.
};

}  // namespace larkspur::client
