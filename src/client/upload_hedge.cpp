#include "client/upload_hedge.hpp"

#include <algorithm>

namespace larkspur::client {
namespace {

constexpr Duration kCheckInterval = 100ms;
// After this time, the remaining members get copies too.
constexpr Duration kRepeatDelay = 800ms;
// It rarely applies, because the end of the chunk's transfer cancels its copies.
constexpr Duration kCopyTimeout = 30s;

}  // namespace

UploadHedge::UploadHedge(Context& context, GroupView& view, Payload payload)
    : context_(context), view_(view), payload_(std::move(payload)), changed_(context.client.loop) {}

void UploadHedge::schedule_after(Duration delay) {
  due_time_ = context_.client.loop.get_time() + delay;
  changed_.notify_all();
}

Task<Result<>> UploadHedge::send_copies() {
  EventLoop& loop = context_.client.loop;
  TaskScope copies(loop);
  while (!due_time_) co_await changed_.wait();
  bool is_first_check = true;
  has_completed_majority_ = false;
  while (!has_completed_majority_) {
    if (loop.get_time() < *due_time_) {
      co_await changed_.wait_for(*due_time_ - loop.get_time());
      continue;
    }
    const std::vector<RecordPtr> receivers = select_receivers();
    due_time_ = loop.get_time() + (receivers.empty() ? kCheckInterval : kRepeatDelay);
    if (receivers.empty()) continue;
    // A chunk that no member has may only be queued behind the last others on the client's link.
    if (view_.list_receipts().empty() && std::exchange(is_first_check, false)) continue;
    ++context_.client.statistics.hedge_count;
    for (const RecordPtr& member : receivers) copies.spawn(send_copy(member));
  }
  co_return {};
}

std::vector<RecordPtr> UploadHedge::select_receivers() const {
  if (!context_.window.is_draining(context_.unpaid_count) || view_.is_saved()) return {};
  std::vector<RecordPtr> members = view_.list_members();
  std::erase_if(members, [&](const RecordPtr& member) {
    return view_.has_receipt(member->id) || receiver_ids_.contains(member->id);
  });
  // A slow coordinator serves the nearest members first.
  std::ranges::reverse(members);
  const size_t missing_count =
      context_.client.get_parameters().get_majority() - view_.list_receipts().size();
  members.resize(std::min(members.size(), missing_count));
  if (context_.credit < static_cast<double>(members.size())) return {};
  return members;
}

Task<> UploadHedge::send_copy(RecordPtr member) {
  --context_.credit;
  receiver_ids_.insert(member->id);
  std::ignore = co_await context_.caller.store_chunk(view_, std::move(member), payload_,
                                                     kCopyTimeout, StoreKind::kHedge);
  has_completed_majority_ = view_.is_saved();
  changed_.notify_all();
}

}  // namespace larkspur::client
