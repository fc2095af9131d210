#include "client/chunk_sender.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/async.hpp"

namespace larkspur::client {
namespace {

constexpr size_t kMaxTransferCountPerCoordinator = 16;
constexpr size_t kMinPrepaidCount = 16;
constexpr Duration kAttestationTimeout = 3s;
constexpr Duration kMinHedgeDelay = 800ms;
constexpr Duration kReceiptPollInterval = 12s;
// Hedges may add this fraction to the bytes sent.
constexpr double kHedgeCreditPerChunk = 0.03;

// A step that takes four times as long as usual is abandoned. The lower bound lets a coordinator
// with 5 Mbit/s finish, because trying another one costs the client's link a second copy.
Duration compute_timeout(Duration typical_duration) {
  return std::clamp<Duration>(4 * typical_duration, 6s, 60s);
}

}  // namespace

ChunkSender::ChunkSender(ClientContext context, GroupCaller& caller)
    : context_(context),
      caller_(caller),
      window_(context.loop),
      coordinators_(context, kMaxTransferCountPerCoordinator),
      forward_duration_(1s, 32),
      hedge_context_{context, caller, window_},
      payment_turns_(context.loop, kMinPrepaidCount),
      inputs_(context.loop, std::numeric_limits<uint32_t>::max()) {}

Task<> ChunkSender::QueueEntry::wait_for_payment_turn() {
  payment_turn_ = {};
  payment_turn_ = co_await sender_.payment_turns_.acquire();
}

void ChunkSender::QueueEntry::leave_queue() {
  if (std::exchange(is_queued_, false)) --sender_.hedge_context_.unpaid_count;
  payment_turn_ = {};
  sender_.payment_turns_.set_capacity(std::max(kMinPrepaidCount, sender_.window_.get_limit()));
}

Task<Result<bool>> ChunkSender::send_chunk(Job job, bool is_view_stale) {
  GroupView& view = job.view;
  Transfer transfer{job, {hedge_context_, view, job.payload}};
  if (is_view_stale) {
    job.queue_entry.leave_queue();
    CO_RETURN_IF_ERROR(co_await refresh_view(transfer));
  }
  // The cancelled side of the race can have changed the group before this resumes.
  while (!view.is_saved()) {
    CO_RETURN_IF_ERROR(co_await race(context_.loop, send_through_coordinators(transfer),
                                     transfer.hedge.send_copies()));
  }
  if (transfer.is_sent || !transfer.hedge.has_sent_copy()) co_return transfer.is_sent;
  co_await request_forwarding(view);
  co_return true;
}

// Has a holder make the remaining copies of a chunk that only hedges have saved. If that fails,
// repair makes them. `view` is a copy, so that no answer can change the caller's receipts.
Task<> ChunkSender::request_forwarding(GroupView view) {
  std::ignore = co_await caller_.collect_receipts(view, view.list_receipts().front().signer, 0s);
}

Task<Result<>> ChunkSender::send_through_coordinators(Transfer& transfer) {
  while (!transfer.view.is_saved()) {
    CO_RETURN_IF_ERROR(co_await try_next_member(transfer));
  }
  co_return {};
}

Task<Result<>> ChunkSender::try_next_member(Transfer& transfer) {
  std::vector<RecordPtr> holders;
  std::vector<RecordPtr> others;
  const std::vector<RecordPtr> members = transfer.view.list_members();
  for (const RecordPtr& member : members) {
    if (transfer.tried_ids.contains(member->id)) continue;
    (transfer.view.has_receipt(member->id) ? holders : others).push_back(member);
  }
  if (holders.empty() && others.empty()) {
    transfer.tried_ids.clear();
    co_return make_error(ErrorCode::kUnavailable, "chunk {} has {} members",
                         transfer.view.get_address().to_hex(), members.size());
  }
  const bool is_last = holders.size() + others.size() == 1;
  const Result<> result = holders.empty()
                              ? co_await send_to_coordinator(transfer, std::move(others))
                              : co_await forward_from_holder(transfer, std::move(holders));
  if (is_last) transfer.tried_ids.clear();
  co_return result;
}

Task<Result<>> ChunkSender::send_to_coordinator(Transfer& transfer,
                                                std::vector<RecordPtr> candidates) {
  const bool is_retry = transfer.retry.get_retry_count() > 0;
  Semaphore::Permit slot = co_await window_.acquire_slot(is_retry);
  transfer.queue_entry.leave_queue();
  if (!is_retry) transfer.hedge.schedule_after(window_.get_typical_duration());
  // On a large network the selector has measured few nodes, but an attestation shows that one is
  // responsive.
  const auto is_silent = [&](const RecordPtr& node) {
    return !transfer.view.has_attestation(node->id);
  };
  if (!std::ranges::all_of(candidates, is_silent)) std::erase_if(candidates, is_silent);
  for (const RecordPtr& candidate : candidates) {
    if (const auto duration = transfer.view.find_forward_duration(candidate->id)) {
      coordinators_.set_claimed_duration(candidate->id, *duration);
    }
  }
  PeerSelector::Lease lease = co_await coordinators_.acquire_peer(std::move(candidates));
  transfer.tried_ids.insert(lease.get_record()->id);
  const Result<> stored = co_await race(
      context_.loop, poll_receipts(transfer.view),
      caller_.store_chunk(
          transfer.view, lease.get_record(), transfer.payload,
          transfer.retry.scale_timeout(compute_timeout(window_.get_typical_duration())),
          StoreKind::kToCoordinator));
  spdlog::debug("transfer to {} took {:.3f} s at a window of {}: {}",
                lease.get_record()->endpoint.to_text(), to_seconds(lease.get_elapsed_time()),
                window_.get_limit(), stored ? "stored" : stored.error().message);
  if (!stored) {
    if (stored.error().code == ErrorCode::kTimeout) window_.record_timeout();
    lease.record_error(stored.error());
    co_return stored;
  }
  transfer.is_sent = true;
  hedge_context_.credit += kHedgeCreditPerChunk;
  window_.record_success(lease.get_elapsed_time(), 0s);
  slot = {};
  if (transfer.view.is_saved()) co_return {};
  // The transfer mostly measured the client's own link, and says little about the coordinator.
  lease.restart_timer();
  co_return co_await wait_for_majority(transfer, lease);
}

Task<Result<>> ChunkSender::forward_from_holder(Transfer& transfer,
                                                std::vector<RecordPtr> holders) {
  PeerSelector::Lease lease = co_await coordinators_.acquire_peer(std::move(holders));
  transfer.tried_ids.insert(lease.get_record()->id);
  co_return co_await wait_for_majority(transfer, lease);
}

Task<Result<>> ChunkSender::wait_for_majority(Transfer& transfer, PeerSelector::Lease& lease) {
  transfer.hedge.schedule_after(std::max(kMinHedgeDelay, forward_duration_.get_value()));
  Result<> result = co_await race(
      context_.loop,
      caller_.collect_receipts(
          transfer.view, lease.get_record(),
          transfer.retry.scale_timeout(compute_timeout(forward_duration_.get_value()))),
      poll_receipts(transfer.view));
  spdlog::debug("forwarding by {} took {:.3f} s: {} receipts",
                lease.get_record()->endpoint.to_text(), to_seconds(lease.get_elapsed_time()),
                transfer.view.list_receipts().size());
  if (transfer.view.is_saved()) {
    forward_duration_.add_sample(lease.get_elapsed_time());
    lease.record_success();
    co_return {};
  }
  if (result) {
    result = make_error(ErrorCode::kTimeout, "chunk {} has {} of the {} receipts that it needs",
                        transfer.view.get_address().to_hex(), transfer.view.list_receipts().size(),
                        context_.get_parameters().get_majority());
  }
  lease.record_error(result.error());
  co_return result;
}

// After heavy loss, TCP's backoff can hold the coordinator's answer for minutes although the group
// has the chunk. Returns once the members' own receipts make a majority.
Task<Result<>> ChunkSender::poll_receipts(GroupView& view) {
  while (!view.is_saved()) {
    co_await sleep_for(context_.loop, context_.random.add_jitter(kReceiptPollInterval));
    std::vector<RecordPtr> members = view.list_members();
    std::erase_if(members, [&](const RecordPtr& member) { return view.has_receipt(member->id); });
    co_await caller_.request_attestations(view, std::move(members), kAttestationTimeout,
                                          [&] { return view.is_saved(); });
  }
  co_return {};
}

Task<Result<>> ChunkSender::refresh_view(Transfer& transfer) {
  GroupView& view = transfer.view;
  CO_RETURN_IF_ERROR(co_await caller_.look_up_group(view, transfer.retry));
  std::vector<RecordPtr> members = view.list_members();
  const auto is_tried = [&](const RecordPtr& node) {
    return transfer.tried_ids.contains(node->id);
  };
  if (std::ranges::all_of(members, is_tried)) transfer.tried_ids.clear();
  // A node that has just failed would only make this wait for another timeout.
  std::erase_if(members, [&](const RecordPtr& member) {
    return view.has_receipt(member->id) || is_tried(member);
  });
  std::ranges::copy(view.list_unconfirmed_nodes(), std::back_inserter(members));
  co_await caller_.request_attestations(view, std::move(members), kAttestationTimeout,
                                        [&] { return view.is_saved(); });
  co_return {};
}

}  // namespace larkspur::client
