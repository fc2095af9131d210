#pragma once

#include <functional>

#include "client/chunk_transfer/group_locator.hpp"
#include "client/chunk_transfer/group_view.hpp"
#include "client/chunk_transfer/retry_budget.hpp"
#include "client/chunk_transfer/upload_scheduler.hpp"
#include "common/block_transfer/chunk_push.hpp"

namespace larkspur::chunk_transfer {

// Sends the requests that return attestations, verifies the attestations and records the outcome in
// the view.
class GroupCaller {
 public:
  GroupCaller(ClientContext context, GroupLocator& locator, UploadScheduler& scheduler)
      : context_(context), locator_(locator), scheduler_(scheduler) {}

  // Replaces the view's candidates by the result of a lookup. The nodes that it passes over are
  // unconfirmed, until `retry` has run for a minute.
  Task<Result<>> look_up_group(GroupView& view, const RetryBudget& retry);
  Task<Result<>> collect_attestations(GroupView& view, RecordPtr coordinator, Duration timeout);
  // Asks `members` concurrently, until all have answered or failed, or `is_enough` returns true.
  Task<> request_attestations(GroupView& view, std::vector<RecordPtr> members, Duration timeout,
                              std::function<bool()> is_enough);
  // Completes `options.request` from the view, which must have a payment.
  Task<Result<>> store_chunk(GroupView& view, block_transfer::PartialChunk& chunk,
                             block_transfer::PushOptions options);
  // Returns whether `coordinator` is still forwarding after `wait_duration`.
  Task<Result<bool>> collect_receipts(GroupView& view, RecordPtr coordinator,
                                      Duration wait_duration);
  // Has `holder` forward the chunk from its disk, and does not wait for that.
  void start_forwarding(const GroupView& view, RecordPtr holder);

 private:
  template <typename Request>
  Task<Result<ResponseOf<Request>>> call_node(GroupView& view, RecordPtr node, Request request,
                                              Duration timeout);
  std::unexpected<Error> record_error(GroupView& view, const NodeRecord& node, Error error);
  Task<> request_attestation(GroupView& view, RecordPtr member, Duration timeout,
                             size_t& pending_count, Condition& changed);
  Task<> request_forwarding(RecordPtr holder, wire::CollectReceiptsRequest request);
  Task<> add_attestations(GroupView& view, std::vector<wire::Attestation> attestations);

  ClientContext context_;
  GroupLocator& locator_;
  UploadScheduler& scheduler_;
  block_transfer::FlowTable flows_{context_.transport};
  TaskScope forwarding_requests_{context_.loop};
};

}  // namespace larkspur::chunk_transfer
