#include "node/services/distribution.hpp"

#include <algorithm>
#include <ranges>

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"

namespace larkspur::node {
namespace {

constexpr Duration kGroupCheckInterval = 500ms;
// Covers the delegate's queue and its transfer on an uplink of 5 Mbit/s.
constexpr Duration kDelegationTimeout = 25s;
// How long a relayed coordinator waits for a dialable holder, before it uses a receiver's relay.
constexpr Duration kDialableHolderTimeout = 8s;

}  // namespace

Distribution::Distribution(ServiceContext context, Forwarder& forwarder,
                           const ChunkAddress& address, wire::StoreChunkRequest request,
                           std::shared_ptr<block_transfer::PartialChunk> chunk)
    : context_(context),
      forwarder_(forwarder),
      address_(address),
      request_(std::move(request)),
      chunk_(std::move(chunk)),
      changed_(context.loop) {}

Task<bool> Distribution::forward_chunk() {
  co_await forward_to_holders();
  const bool is_verified = std::exchange(chunk_, nullptr)->get_verified_payload().has_value();
  changed_.notify_all();
  if (!is_verified) co_return false;
  if (context_.replicator.should_hold(address_)) {
    std::vector<NodeId> receiver_ids;
    receiver_ids.reserve(receivers_.size());
    for (const Receiver& receiver : receivers_) receiver_ids.push_back(receiver.record->id);
    co_await context_.replicator.complete_forwarding(address_, std::move(receiver_ids));
  }
  if (receivers_.size() == started_ids_.size()) co_await confirm_chunk();
  co_return true;
}

Task<wire::CollectReceiptsResponse> Distribution::collect_receipts(Duration timeout) {
  is_collected_ = co_await wait_until(context_.loop, changed_, timeout,
                                      [&] { return has_majority() || !chunk_; });
  changed_.notify_all();
  wire::CollectReceiptsResponse response;
  response.mutable_attestations()->Add(attestations_.begin(), attestations_.end());
  response.set_is_pending(!is_collected_);
  context_.advertise_credit(response);
  co_return response;
}

Task<> Distribution::wait_until_collected(Duration timeout) {
  co_await wait_until(context_.loop, changed_, timeout, [&] { return is_collected_; });
}

std::vector<RecordPtr> Distribution::list_receivers(const Placement& placement) const {
  std::vector<RecordPtr> receivers = placement.members;
  std::erase_if(receivers, [&](const RecordPtr& node) { return node->id == context_.identity.id; });
  // Relayed holders coordinate little, so they are the best delegates, and they can send only to
  // dialable ones. They go first, except that the first receivers are the members of a majority.
  std::ranges::partition(receivers, &NodeRecord::is_relayed);
  // The members of an urgent chunk get the whole uplink.
  if (!request_.is_urgent()) std::ranges::copy(placement.standbys, std::back_inserter(receivers));
  std::ranges::partition(receivers | std::views::drop(required_attestation_count_),
                         &NodeRecord::is_relayed);
  return receivers;
}

Task<> Distribution::forward_to_holders() {
  TaskScope forwards(context_.loop);
  Placement placement;
  const auto start_forwards = [&](const std::vector<RecordPtr>& receivers) {
    for (const RecordPtr& receiver : receivers) {
      if (receiver->id == context_.identity.id || !started_ids_.insert(receiver->id).second)
        continue;
      if (!receiver->is_relayed()) ++dialable_forward_count_;
      forwards.spawn(run_forward(receiver, std::ranges::count(placement.members, receiver) > 0));
    }
  };
  // The group can change until a majority has the chunk.
  do {
    placement = context_.replicator.get_placement(address_);
    required_attestation_count_ =
        context_.get_parameters().get_majority() -
        std::ranges::count(placement.members, context_.identity.id, &NodeRecord::id);
    start_forwards(list_receivers(placement));
    co_await changed_.wait_for(kGroupCheckInterval);
  } while (!has_majority() && finished_count_ < started_ids_.size());
  start_forwards(placement.standbys);
  co_await forwards.wait_for_all();
}

Task<> Distribution::run_forward(RecordPtr receiver, bool is_member) {
  // An urgent copy is outside the window, because its client may set its pace.
  const bool is_urgent = is_member && request_.is_urgent();
  ForwardWindow::Permit share;
  if (!is_urgent) share = co_await acquire_uplink_or_delegate(receiver, is_member);
  // A receiver that has the chunk reads no payload, so this call also checks a delegate's work.
  const Forwarder::Copy copy{receiver, request_, *chunk_, [this] { return has_majority(); },
                             !is_urgent && !share};
  const auto response = co_await forwarder_.send_copy(copy, share);
  ++finished_count_;
  if (!receiver->is_relayed()) --dialable_forward_count_;
  changed_.notify_all();
  if (!response) {
    ++context_.statistics.failed_forward_count;
    co_return;
  }
  ++context_.statistics.forwarded_chunk_count;
  receivers_.emplace_back(receiver, response->spare_forward_count(),
                          response->needs_confirmation());
  const wire::Attestation& attestation = response->attestation();
  if (attestation.has_receipt() && attestation.ByteSizeLong() <= kMaxAttestationSize)
    attestations_.push_back(attestation);
}

Task<ForwardWindow::Permit> Distribution::acquire_uplink_or_delegate(RecordPtr receiver,
                                                                     bool is_member) {
  const auto acquire_share = [&] {
    return context_.forward_links.get_window().acquire_bytes(
        chunk_->get_size(), [this, is_member] { return is_member && !has_majority(); });
  };
  RecordPtr delegate;
  if (context_.needs_relay(*receiver)) {
    co_await wait_until(context_.loop, changed_, kDialableHolderTimeout, [&] {
      delegate = take_delegate(*receiver);
      return delegate || dialable_forward_count_ == 0;
    });
  }
  if (!delegate) {
    std::optional<ForwardWindow::Permit> share;
    Task<> waiter = store_result(acquire_share(), share, changed_);
    waiter.start();
    while (!share) {
      delegate = take_delegate(*receiver);
      if (delegate) break;
      co_await changed_.wait();
    }
    if (share) co_return *std::move(share);
  }
  if (co_await delegate_copy(delegate, receiver)) co_return nullptr;
  co_return co_await acquire_share();
}

RecordPtr Distribution::take_delegate(const NodeRecord& receiver) {
  Receiver* best = nullptr;
  for (Receiver& candidate : receivers_) {
    if ((candidate.record->is_relayed() && receiver.is_relayed()) ||
        context_.forward_links.is_failing(candidate.record->id)) {
      continue;
    }
    if (best == nullptr || candidate.spare_forward_count > best->spare_forward_count)
      best = &candidate;
  }
  // Through a relay, the copy would take a dialable node's uplink too.
  if (best == nullptr || (best->spare_forward_count == 0 && !context_.needs_relay(receiver)))
    return nullptr;
  if (best->spare_forward_count > 0) --best->spare_forward_count;
  return best->record;
}

Task<bool> Distribution::delegate_copy(RecordPtr delegate, RecordPtr receiver) {
  record_coverage<"forward.delegated">();
  wire::ForwardChunkRequest request;
  request.set_address(request_.address());
  *request.mutable_beacon() = request_.beacon();
  request.set_receiver_id(receiver->id.to_bytes());
  const auto reply = co_await call_rpc(context_.transport, get_destination(*delegate), request,
                                       {.timeout = kDelegationTimeout});
  if (!reply && !reply.error().is_answer) context_.forward_links.record_abandonment(delegate->id);
  co_return reply.has_value();
}

Task<> Distribution::confirm_chunk() {
  wire::ConfirmChunkRequest request;
  request.set_address(request_.address());
  for (const wire::Attestation& attestation : attestations_)
    *request.add_receipts() = attestation.receipt();
  std::vector<Task<Result<Reply<wire::ConfirmChunkResponse>>>> calls;
  for (const Receiver& receiver : receivers_) {
    if (receiver.needs_confirmation)
      calls.push_back(call_rpc(context_.transport, get_destination(*receiver.record), request));
  }
  co_await gather(context_.loop, std::move(calls));
}

}  // namespace larkspur::node
