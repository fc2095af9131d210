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
  ChunkSender(ClientContext context, GroupCaller& caller);

  // Returns a guard that counts one chunk as due for send_chunk once it is paid.
  [[nodiscard]] auto announce_unpaid_chunk() {
    ++hedge_context_.unpaid_count;
    return ScopeExit([this] { --hedge_context_.unpaid_count; });
  }
  // Succeeds once view.is_saved(). Returns whether it had to send `payload`.
  Task<Result<bool>> send_chunk(GroupView& view, Payload payload);
  Duration estimate_queue_delay() const { return window_.estimate_queue_delay(); }

 private:
  struct Transfer {
    GroupView& view;
    Payload payload;
    RetryBudget retry;
    UploadHedge hedge;
    std::set<NodeId> tried_ids;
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
};

}  // namespace larkspur::client
