#include "client/chunk_transfer/chunk_download.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "client/chunk_transfer/read_timers.hpp"
#include "common/block_transfer/partial_chunk.hpp"
#include "common/block_transfer/range_transfer.hpp"
#include "common/core/async.hpp"
#include "common/rpc/chunk_rpc.hpp"

namespace larkspur::chunk_transfer {
namespace {

using block_transfer::kBlockSize;

constexpr size_t kBlockCount = kMaxChunkSize / kBlockSize;
constexpr size_t kMaxTransferCountPerHolder = 16;
constexpr size_t kMaxShortReadCount = 4;
constexpr size_t kShortReadSourceCount = 6;
// Below these shares of the dial budget, only an urgent chunk gets a further source for its
// deadline; none does; and none is requested in blocks, which are relayed only in a retry.
constexpr double kAmpleDialBudget = 0.6;
constexpr double kMinLateDialBudget = 0.3;
constexpr double kMinBlockDialBudget = 0.1;
constexpr Duration kMaxUrgentSlack = 2s;
// A whole chunk shows no progress, so its slack must suffice for a timeout and a second transfer.
constexpr int kMinSlackFactor = 4;
// A chunk that needs this much longer does not wait to see what its latest flow gains.
constexpr Duration kLongRemainingDuration = 1500ms;
// A new flow's first bytes take about this long.
constexpr Duration kMinDialDuration = 300ms;
constexpr int kDialRoundTripCount = 4;
constexpr size_t kMaxRelayedSourceCount = 3;
constexpr size_t kSectionRequestCount = 16;
// The running block requests to a node behind NAT start at this number, and become fewer if they
// take longer than this. A long queue at its uplink would cost the node its relays.
constexpr uint64_t kInitialBlockCount = 2;
constexpr Duration kMaxRelayedBlockDuration = 3s;
// Hedges may add this fraction to the transfers, which bounds the bytes that they waste.
constexpr size_t kTransferCountPerHedge = 8;

}  // namespace

DownloadContext::DownloadContext(const ClientContext& context, GroupLocator& group_locator,
                                 TransferWindow& transfer_window, const QueueProbe& probe)
    : ClientContext(context),
      locator(group_locator),
      window(transfer_window),
      queue(loop, window, probe),
      flows(transport),
      holders(context, kMaxTransferCountPerHolder),
      hedge_slots(loop, 1) {}

bool DownloadContext::is_short_read() const {
  return queue.get_pending_count() <= kMaxShortReadCount && loop.get_time() >= busy_end_time &&
         transport.get_dial_budget() >= kAmpleDialBudget;
}

std::shared_ptr<Semaphore> DownloadContext::get_block_slots(const NodeRecord& node) {
  if (!node.is_relayed()) return nullptr;
  std::erase_if(block_slots, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Semaphore> slots = block_slots[node.id].lock();
  if (!slots) block_slots[node.id] = slots = std::make_shared<Semaphore>(loop, kInitialBlockCount);
  return slots;
}

ChunkDownload::ChunkDownload(DownloadContext& context, const FetchQueue::Entry& entry,
                             bool is_retry)
    : context_(context),
      window_(context.window),
      entry_(entry),
      address_(entry.get_address()),
      is_retry_(is_retry),
      changed_(context.loop),
      search_(context, context.locator, address_, changed_, context.is_short_read()),
      start_time_(context.loop.get_time()) {}

Task<Result<Payload>> ChunkDownload::run(Semaphore::Permit lead) {
  StageTimes& stages = window_.get_stages();
  StageTimes::Scope stage = stages.start_stage(Stage::kLookup);
  while (list_candidates().empty()) {
    if (!search_.widen_search()) co_return std::unexpected(search_.describe_failure());
    co_await changed_.wait_for(kSilentLinkHedgeDelay);
  }
  stage = stages.start_stage(Stage::kQueue);
  // Retries pass the queue, so that an outage ends within one retry budget.
  Task<Semaphore::Permit> acquisition = is_retry_ ? window_.acquire_slot() : entry_.acquire_slot();
  const Semaphore::Permit slot = co_await acquisition;
  lead = {};
  // Wrong bytes from several sources blame none, so the next transfer takes whole payloads.
  for (bool may_split = true;; may_split = false) {
    stage = stages.start_stage(Stage::kTransfer);
    CO_RETURN_IF_ERROR(co_await transfer_blocks(may_split));
    cancel_slot_request();
    stage = stages.start_stage(Stage::kDecryption);
    auto [payload, hash] =
        co_await run_offloaded(context_.loop, WorkKind::kCompute, [blocks = std::move(blocks_)] {
          const Payload joined = block_transfer::join_payloads(blocks);
          return std::pair(joined, compute_chunk_address(joined.get_bytes()));
        });
    if (hash == address_) {
      spdlog::debug("fetched {:016x} from {} nodes in {:.3f} s", address_.get_prefix(),
                    suppliers_.size(), to_seconds(context_.loop.get_time() - start_time_));
      // The duration of a small chunk says nothing about that of a full one.
      if (payload.get_size() > kBlockSize) record_speeds();
      co_return std::move(payload);
    }
    if (const SourcePtr supplier = suppliers_.size() == 1 ? suppliers_.front() : nullptr) {
      record_error(*supplier, {ErrorCode::kHashMismatch,
                               fmt::format("node {} sent wrong bytes for chunk {}",
                                           supplier->lease.get_record()->endpoint.to_text(),
                                           address_.to_hex())});
    }
    search_.forget_requests();
  }
}

std::vector<RecordPtr> ChunkDownload::list_candidates() const {
  std::vector<RecordPtr> candidates =
      search_.list_candidates(context_.is_short_read() || window_.has_spare_capacity() ||
                              context_.loop.get_time() - start_time_ >= kSilentLinkHedgeDelay);
  // Otherwise all new readers of a chunk would start at its nearest holder.
  if (!search_.is_lookup_running() && !search_.is_searching_section()) {
    std::ranges::shuffle(candidates | std::views::take(context_.get_parameters().group_size),
                         context_.random);
  }
  // Each block through a relay costs that relay a call and the memory of a whole chunk.
  if (blocks_.size() > 1 && !search_.is_searching_section() && !entry_.has_rank() &&
      !std::ranges::all_of(candidates, &NodeRecord::is_relayed))
    std::erase_if(candidates, std::mem_fn(&NodeRecord::is_relayed));
  return candidates;
}

bool ChunkDownload::should_use_blocks() const {
  if (context_.transport.get_dial_budget() < kMinBlockDialBudget) return false;
  // Holders that are too busy for whole chunks still serve blocks.
  if (context_.loop.get_time() < context_.busy_end_time) return true;
  const std::optional<Duration> duration = window_.estimate_transfer_duration();
  if (window_.has_steady_rate() && duration > kMaxWholeChunkDuration) return true;
  if (context_.holders.get_typical_duration() < kMinRangedDuration) return false;
  return !window_.has_steady_rate() || !duration ||
         entry_.compute_slack() < kMinSlackFactor * *duration;
}

Task<Result<>> ChunkDownload::transfer_blocks(bool may_split) {
  bool uses_blocks = may_split && should_use_blocks();
  suppliers_.clear();
  RangeTransfer whole_transfer(context_.loop, changed_);
  RangeTransfer range_transfer(context_.loop, changed_);
  expect_blocks(uses_blocks ? range_transfer : whole_transfer, uses_blocks ? kBlockCount : 1);
  const TimePoint transfer_start_time = context_.loop.get_time();
  for (size_t previous_block_count = 0;;) {
    schedule_blocks(whole_transfer, transfer_start_time);
    schedule_blocks(range_transfer, transfer_start_time);
    if (has_all_blocks()) co_return {};
    release_failed_suppliers();
    const size_t flow_count = whole_transfer.get_flow_count() + range_transfer.get_flow_count();
    if (!uses_blocks && may_split && flow_count > 0 && is_whole_chunk_late(transfer_start_time)) {
      uses_blocks = true;
      expect_blocks(range_transfer, kBlockCount);
    }
    RangeTransfer& transfer = uses_blocks ? range_transfer : whole_transfer;
    if (flow_count == 0) cancel_slot_request();
    if (flow_count > 0) {
      if (try_add_source(transfer)) continue;
    } else if (std::vector<RecordPtr> candidates = list_candidates(); !candidates.empty()) {
      add_source(transfer, co_await context_.holders.acquire_peer(std::move(candidates)), nullptr);
      continue;
    } else {
      CO_RETURN_IF_ERROR(find_further_candidates(
          std::exchange(previous_block_count, transfer.get_finished_count()) <
          transfer.get_finished_count()));
    }
    co_await changed_.wait_for(uses_blocks ? block_transfer::kCheckInterval : kMinReadHedgeDelay);
  }
}

// Downloads that kept the lease of a failed flow while they wait for another would deadlock.
void ChunkDownload::release_failed_suppliers() {
  for (SourcePtr& supplier : suppliers_) {
    if (supplier && supplier->has_failed) supplier = nullptr;
  }
}

Result<> ChunkDownload::find_further_candidates(bool has_new_blocks) {
  if (has_busy_holder_ && has_new_blocks) {
    // A new attempt would discard the blocks that have arrived.
    search_.forget_requests();
    return {};
  }
  if (search_.widen_search()) return {};
  if (has_busy_holder_) context_.busy_end_time = context_.loop.get_time() + 2 * kConditionLifetime;
  return std::unexpected(search_.describe_failure());
}

void ChunkDownload::expect_blocks(RangeTransfer& transfer, size_t block_count) {
  blocks_.assign(block_count, {});
  received_indices_.clear();
  for (size_t index = 0; index < block_count; ++index) transfer.add_block(index);
}

bool ChunkDownload::is_whole_chunk_late(TimePoint request_time) const {
  const Duration elapsed = context_.loop.get_time() - request_time;
  if (elapsed < kSilentLinkHedgeDelay ||
      context_.transport.get_dial_budget() < kMinLateDialBudget ||
      context_.holders.get_typical_duration() < kMinRangedDuration ||
      entry_.compute_slack() > kMaxUrgentSlack)
    return false;
  // The blocks repeat the bytes that have arrived, which costs nothing while the link has room.
  return window_.has_spare_capacity() ||
         elapsed > 2 * window_.estimate_transfer_duration().value_or(0s);
}

// A near source answers a request before its cancellation arrives, so blocks change their flow only
// in a transfer that is slow. On a full link, a duplicate would only delay other chunks.
void ChunkDownload::schedule_blocks(RangeTransfer& transfer, TimePoint transfer_start_time) const {
  const bool is_slow = context_.loop.get_time() - transfer_start_time >= kMinRangedDuration;
  transfer.allow_duplicates(is_slow && (!window_.is_link_full() || is_stalled(transfer)));
  transfer.set_max_queue_length(is_slow ? SIZE_MAX : block_transfer::kInFlightRequestCount);
  transfer.schedule_blocks(context_.is_short_read());
}

// The first short block ends the chunk.
bool ChunkDownload::has_all_blocks() const {
  for (size_t index = 0; received_indices_.contains(index); ++index) {
    if (index + 1 == blocks_.size() || blocks_[index].get_size() < kBlockSize) return true;
  }
  return false;
}

bool ChunkDownload::is_stalled(const RangeTransfer& transfer) const {
  Duration timeout = kSilentLinkHedgeDelay;
  if (const std::optional<Duration> duration = window_.estimate_transfer_duration()) {
    // While the link has room, a hedge delays no other chunk, and the rate says little.
    timeout = window_.has_spare_capacity() ? context_.holders.get_typical_duration() * 3 / 2
                                           : 3 * *duration;
  }
  return context_.loop.get_time() - transfer.get_progress_time() >=
         std::max(timeout, kMinReadHedgeDelay);
}

bool ChunkDownload::is_late(const RangeTransfer& transfer) const {
  if (blocks_.size() == 1) return false;
  const Duration slack = entry_.compute_slack();
  if (context_.transport.get_dial_budget() <
      (slack > kMaxUrgentSlack ? kAmpleDialBudget : kMinLateDialBudget))
    return false;
  if (transfer.get_flow_count() == 0) return true;
  if (transfer.get_finished_count() == 0 && context_.is_short_read())
    return search_.count_requests() < kShortReadSourceCount;
  Duration remaining = transfer.estimate_remaining_duration();
  if (transfer.get_finished_count() == 0 && entry_.has_rank()) {
    // Each block may take as long as the first has so far, apart from the dial.
    const Duration dial_duration =
        kMinDialDuration + kDialRoundTripCount * window_.estimate_path_rtt();
    remaining = std::max(2 * remaining, (remaining - dial_duration) * std::ssize(blocks_) /
                                            static_cast<int64_t>(transfer.get_flow_count()));
  }
  return remaining > slack && (remaining > kLongRemainingDuration || transfer.needs_another_flow());
}

bool ChunkDownload::try_add_source(RangeTransfer& transfer) {
  const bool is_hedge = is_stalled(transfer);
  const bool is_scanning = search_.is_searching_section() &&
                           transfer.get_flow_count() < kSectionRequestCount &&
                           transfer.get_finished_count() == 0;
  if (is_hedge) search_.widen_search();
  std::vector<RecordPtr> candidates;
  if (is_hedge || is_scanning || is_late(transfer)) candidates = list_candidates();
  // The path through a relay takes twice the round trips, and costs a volunteer another copy.
  if (!is_hedge && !is_scanning && !candidates.empty() &&
      (search_.is_lookup_running() ||
       (search_.count_requests() >= kMaxRelayedSourceCount && !entry_.has_rank())))
    std::erase_if(candidates, std::mem_fn(&NodeRecord::is_relayed));
  if (candidates.empty()) {
    cancel_slot_request();
    return false;
  }
  PermitPtr permit = is_scanning ? nullptr : request_flow_permit(is_hedge);
  if (!permit && !is_scanning) return false;
  cancel_slot_request();
  auto lease = context_.holders.try_acquire_peer(candidates);
  if (!lease) return false;
  ++context_.statistics.hedge_count;
  add_source(transfer, *std::move(lease), std::move(permit));
  // A client's first chunk is a manifest, which mostly has one block, and then the faster source
  // wins.
  if (context_.queue.get_pending_count() == 1 && context_.statistics.fetched_chunk_count == 0)
    transfer.duplicate_block(0);
  return true;
}

ChunkDownload::PermitPtr ChunkDownload::request_flow_permit(bool is_hedge) {
  if (granted_slot_) return std::make_shared<Semaphore::Permit>(*std::move(granted_slot_));
  if (PermitPtr permit = window_.try_acquire_extra_flow()) return permit;
  if (is_hedge) {
    // Stalled transfers may hold all slots.
    context_.hedge_slots.set_capacity(1 + window_.get_limit() / kTransferCountPerHedge);
    auto slot = context_.hedge_slots.try_acquire();
    if (slot) return std::make_shared<Semaphore::Permit>(*std::move(slot));
  }
  // A second request for a whole chunk repeats all of its bytes, so it takes no slot of another.
  if (!slot_request_ && blocks_.size() > 1)
    slot_request_.emplace(store_result(entry_.acquire_slot(), granted_slot_, changed_)).start();
  return granted_slot_ ? request_flow_permit(is_hedge) : nullptr;
}

void ChunkDownload::cancel_slot_request() {
  slot_request_.reset();
  granted_slot_.reset();
}

void ChunkDownload::add_source(RangeTransfer& transfer, PeerSelector::Lease lease,
                               PermitPtr permit) {
  const RecordPtr node = lease.get_record();
  search_.record_request(node->id);
  spdlog::debug("asking {} for {:016x} after {:.3f} s", node->endpoint.to_text(),
                address_.get_prefix(), to_seconds(context_.loop.get_time() - start_time_));
  transfer.add_flow(std::bind_front(
      &ChunkDownload::request_block, this,
      std::make_shared<Source>(std::move(lease), context_.flows.acquire_flow(node->key),
                               std::move(permit), context_.get_block_slots(*node),
                               blocks_.size() > 1)));
}

Task<Result<>> ChunkDownload::request_block(SourcePtr source, size_t index) {
  const RecordPtr node = source->lease.get_record();
  const bool is_range = source->is_range;
  wire::FetchChunkRequest request;
  request.set_address(address_.to_bytes());
  if (is_range) {
    request.set_offset(static_cast<uint32_t>(index * kBlockSize));
    request.set_length(kBlockSize);
    request.set_is_busy_retry(context_.loop.get_time() < context_.busy_end_time);
  }
  Semaphore* const slots = is_range ? source->block_slots.get() : nullptr;
  Semaphore::Permit slot;
  if (slots != nullptr) slot = co_await slots->acquire();
  const TimePoint request_time = context_.loop.get_time();
  // A retry may be due to the client's lack of a path to the only holder.
  auto reply = co_await call_rpc(
      context_.transport,
      is_range && !is_retry_ ? get_destination(*node) : get_relayable_destination(node), request,
      {.priority = Priority::kClient,
       .max_response_payload_size = is_range ? kBlockSize : kMaxChunkSize,
       .flow_index = *source->flow,
       .is_idle_timeout = true});
  if (slots != nullptr && reply) {
    const bool is_fast = context_.loop.get_time() - request_time < kMaxRelayedBlockDuration;
    const uint64_t capacity = slots->get_capacity();
    slots->set_capacity(is_fast ? capacity + 1 : std::max<uint64_t>(capacity - 1, 1));
  }
  if (slots != nullptr && !reply && reply.error().code == ErrorCode::kBusy &&
      slots->get_used_count() > 1) {
    // The path may be busy with this reader's own blocks, which an error would cancel.
    slots->set_capacity(slots->get_used_count() - 1);
    slot = {};
    co_return co_await request_block(source, index);
  }
  if (!reply) {
    context_.locator.report_call_error(node->id, reply.error());
    record_error(*source, reply.error());
    co_return std::unexpected(std::move(reply).error());
  }
  if (!is_range) {
    blocks_.resize(1);
    suppliers_.clear();
  } else if (blocks_.size() == 1) {
    co_return {};  // The whole chunk has just arrived.
  }
  source->received_bytes += reply->payload.get_size();
  blocks_[index] = std::move(reply->payload);
  received_indices_.insert(index);
  if (std::ranges::count(suppliers_, source) == 0) suppliers_.push_back(source);
  co_return {};
}

void ChunkDownload::record_speeds() {
  for (const SourcePtr& supplier : suppliers_) {
    if (!supplier || supplier->has_failed) continue;
    const double share =
        suppliers_.size() == 1 ? 1 : static_cast<double>(supplier->received_bytes) / kMaxChunkSize;
    // A late source has spent most of its time on its dial.
    if (share >= 0.5 || supplier->lease.get_elapsed_time() >= kSilentLinkHedgeDelay)
      supplier->lease.record_success(std::max(share, 1.0 / 16));
  }
}

void ChunkDownload::record_error(Source& source, const Error& error) {
  spdlog::debug("fetch of {:016x} failed after {:.3f} s: {}", address_.get_prefix(),
                to_seconds(source.lease.get_elapsed_time()), error.message);
  has_busy_holder_ |= classify_error(error) == ErrorClass::kBusy;
  source.has_failed = true;
  source.lease.record_error(error);
  search_.record_error(source.lease.get_record()->id, error);
}

}  // namespace larkspur::chunk_transfer
