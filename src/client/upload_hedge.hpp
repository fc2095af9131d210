#pragma once

#include <set>

#include "client/group_caller.hpp"
#include "client/transfer_window.hpp"
#include "core/task_scope.hpp"

namespace larkspur::client {

// Sends the copies that one chunk's majority lacks directly to the members, if its coordinator is
// slow while the client's link is idle, as at the end of an upload.
class UploadHedge {
 public:
  // What the hedges of all chunks share.
  struct Context {
    ClientContext client;
    GroupCaller& caller;
    const TransferWindow& window;
    // The chunks that await their payment. While many do, an idle link is not the upload's end,
    // for which the credit is kept.
    size_t unpaid_count = 0;
    double credit = 0;  // The number of extra copies that may still be sent.
  };

  UploadHedge(Context& context, GroupView& view, Payload payload);

  // Makes the next copies due after `delay`.
  void schedule_after(Duration delay);
  // Returns once a copy has completed the majority. The caller cancels it otherwise.
  Task<Result<>> send_copies();
  bool has_sent_copy() const { return !receiver_ids_.empty(); }

 private:
  // Returns no members if the link is in use or the credit does not cover the missing copies.
  std::vector<RecordPtr> select_receivers() const;
  Task<> send_copy(RecordPtr member);

  Context& context_;
  GroupView& view_;
  Payload payload_;
  std::optional<TimePoint> due_time_;
  std::set<NodeId> receiver_ids_;
  bool has_completed_majority_ = false;
  Condition changed_;
};

}  // namespace larkspur::client
