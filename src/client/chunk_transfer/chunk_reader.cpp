#include "client/chunk_transfer/chunk_reader.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "client/chunk_transfer/holder_search.hpp"
#include "client/chunk_transfer/read_timers.hpp"
#include "common/block_transfer/partial_chunk.hpp"
#include "common/block_transfer/range_transfer.hpp"
#include "common/core/async.hpp"
#include "common/core/scope_exit.hpp"
#include "common/rpc/chunk_rpc.hpp"

namespace larkspur::chunk_transfer {
namespace {

using block_transfer::kBlockSize;

constexpr size_t kMaxTransferCountPerHolder = 16;
// With the caches and the buffers of the transport, this stays below 512 MiB.
constexpr uint64_t kGigabitReadAheadBytes = 224 * kMiB;
// Below this round trip, and until it is known, fewer chunks fill the link. Further ones would
// only wait for the cipher and the disk.
constexpr Duration kMaxNearRtt = 2ms;
constexpr uint64_t kNearReadAheadBytes = 64 * kMiB;
// The end of a download has at least this many chunks.
constexpr size_t kMinEndCount = 40;
constexpr size_t kMaxUrgentCount = 4;
constexpr double kMinUrgentDialBudget = 0.5;
// Ranges are relayed only in a retry, so they use the reserve of the dial budget down to this
// share.
constexpr double kMinRangedDialBudget = 0.1;
constexpr size_t kMaxSourceCount = 4;
constexpr size_t kMaxUrgentSourceCount = 6;
constexpr size_t kMaxRelayedSourceCount = 3;
constexpr size_t kSectionRequestCount = 16;
// The running block requests to a node behind NAT start at this number, and become fewer if they
// take longer than this. A long queue at its uplink would cost the node its relays.
constexpr uint64_t kInitialBlockCount = 2;
constexpr Duration kMaxRelayedBlockDuration = 3s;
// Hedges may add this fraction to the transfers, which bounds the bytes that they waste.
constexpr size_t kTransferCountPerHedge = 8;

}  // namespace

// One attempt of fetch_chunk.
class ChunkReader::Fetch {
 public:
  Fetch(ChunkReader& reader, const ChunkAddress& address)
      : reader_(reader),
        context_(reader.context_),
        window_(reader.window_),
        address_(address),
        changed_(context_.loop),
        search_(context_, reader.locator_, address, changed_, reader.is_urgent()),
        start_time_(context_.loop.get_time()) {}

  Task<Result<Payload>> run(Semaphore::Permit lead, bool is_retry) {
    may_relay_ranges_ = is_retry;
    StageTimes& stages = window_.get_stages();
    StageTimes::Scope stage = stages.start_stage(Stage::kLookup);
    while (list_candidates().empty()) {
      if (!search_.widen_search()) co_return std::unexpected(search_.describe_failure());
      co_await changed_.wait_for(kSilentLinkHedgeDelay);
    }
    stage = stages.start_stage(Stage::kQueue);
    const Semaphore::Permit slot = co_await window_.acquire_slot(
        is_retry, [this] { return reader_.get_fetch_rank(address_); });
    lead = {};
    // Wrong bytes from several sources blame none, so the next transfer takes whole payloads.
    for (bool uses_ranges = should_use_ranges();; uses_ranges = false) {
      stage = stages.start_stage(Stage::kTransfer);
      CO_RETURN_IF_ERROR(co_await transfer_blocks(uses_ranges));
      stage = stages.start_stage(Stage::kDecryption);
      auto [payload, hash] =
          co_await run_offloaded(context_.loop, WorkKind::kCompute, [blocks = std::move(blocks_)] {
            const Payload joined = block_transfer::join_payloads(blocks);
            return std::pair(joined, compute_chunk_address(joined.get_bytes()));
          });
      const SourcePtr sole_supplier = suppliers_.size() == 1 ? suppliers_.front() : nullptr;
      if (hash == address_) {
        spdlog::debug("fetched {:016x} from {} nodes in {:.3f} s", address_.get_prefix(),
                      suppliers_.size(), to_seconds(context_.loop.get_time() - start_time_));
        // The duration of a small chunk says nothing about that of a full one.
        if (sole_supplier && payload.get_size() > kBlockSize) sole_supplier->lease.record_success();
        co_return std::move(payload);
      }
      if (sole_supplier) report_wrong_bytes(*sole_supplier);
      search_.forget_requests();
    }
  }

 private:
  struct Source {
    PeerSelector::Lease lease;
    block_transfer::FlowTable::Lease flow;
    std::shared_ptr<const void> permit;
    std::shared_ptr<Semaphore> block_slots;
    bool has_failed = false;
  };
  using SourcePtr = std::shared_ptr<Source>;

  std::vector<RecordPtr> list_candidates() const {
    return search_.list_candidates(reader_.is_urgent() || window_.has_spare_capacity() ||
                                   context_.loop.get_time() - start_time_ >= kSilentLinkHedgeDelay);
  }

  bool should_use_ranges() const {
    if (context_.transport.get_dial_budget() < kMinRangedDialBudget) return false;
    // Holders that are too busy for whole chunks still serve blocks.
    if (context_.loop.get_time() < reader_.busy_end_time_) return true;
    return (window_.has_steady_rate() &&
            window_.estimate_transfer_duration() > kTailReadDuration) ||
           (reader_.is_latency_bound() &&
            reader_.holders_.get_typical_duration() >= kMinRangedDuration);
  }

  Task<Result<>> transfer_blocks(bool uses_ranges) {
    blocks_.assign(uses_ranges ? block_transfer::count_blocks(kMaxChunkSize) : 1, {});
    suppliers_.clear();
    received_indices_.clear();
    block_transfer::RangeTransfer transfer(context_.loop, changed_);
    for (size_t index = 0; index < blocks_.size(); ++index) transfer.add_block(index);
    const TimePoint transfer_start_time = context_.loop.get_time();
    for (size_t previous_block_count = 0;;) {
      schedule_blocks(transfer, transfer_start_time);
      if (has_all_blocks()) co_return {};
      // Fetches that kept the lease of a failed flow while they wait for another would deadlock.
      for (SourcePtr& supplier : suppliers_) {
        if (supplier && supplier->has_failed) supplier = nullptr;
      }
      if (transfer.get_flow_count() > 0) {
        if (try_add_source(transfer)) continue;
      } else if (std::vector<RecordPtr> candidates = list_candidates(); !candidates.empty()) {
        add_source(transfer, co_await reader_.holders_.acquire_peer(std::move(candidates)),
                   nullptr);
        continue;
      } else if (has_busy_holder_ && transfer.get_finished_count() > previous_block_count) {
        // A new attempt would discard the blocks that have arrived.
        previous_block_count = transfer.get_finished_count();
        search_.forget_requests();
      } else if (!search_.widen_search()) {
        if (has_busy_holder_)
          reader_.busy_end_time_ = context_.loop.get_time() + 2 * kConditionLifetime;
        co_return std::unexpected(search_.describe_failure());
      }
      co_await changed_.wait_for(uses_ranges ? block_transfer::kCheckInterval : kMinReadHedgeDelay);
    }
  }

  // A near source answers a request before its cancellation arrives, so blocks change their flow
  // only in a transfer that is slow.
  void schedule_blocks(block_transfer::RangeTransfer& transfer,
                       TimePoint transfer_start_time) const {
    const bool is_slow = context_.loop.get_time() - transfer_start_time >= kMinRangedDuration;
    transfer.allow_duplicates(is_slow);
    transfer.set_max_queue_length(is_slow ? SIZE_MAX : block_transfer::kInFlightRequestCount);
    transfer.schedule_blocks(reader_.is_urgent());
  }

  // The first short block ends the chunk.
  bool has_all_blocks() const {
    for (size_t index = 0; received_indices_.contains(index); ++index) {
      if (index + 1 == blocks_.size() || blocks_[index].get_size() < kBlockSize) return true;
    }
    return false;
  }

  bool needs_another_source(const block_transfer::RangeTransfer& transfer) const {
    const size_t source_count = search_.count_requests();
    if (blocks_.size() == 1 ||
        source_count >= (reader_.is_urgent() ? kMaxUrgentSourceCount : kMaxSourceCount))
      return false;
    const bool is_starting =
        transfer.get_finished_count() == 0 &&
        (reader_.is_urgent() || (source_count < 2 && window_.has_spare_capacity()));
    return is_starting || transfer.needs_another_flow();
  }

  bool try_add_source(block_transfer::RangeTransfer& transfer) {
    const bool is_late =
        context_.loop.get_time() - transfer.get_progress_time() >= compute_hedge_delay();
    const bool is_scanning = search_.is_searching_section() &&
                             transfer.get_flow_count() < kSectionRequestCount &&
                             transfer.get_finished_count() == 0;
    std::shared_ptr<const void> permit;
    if (is_late || needs_another_source(transfer)) permit = window_.try_acquire_extra_flow();
    if (is_late && !permit) {
      reader_.hedge_slots_.set_capacity(1 + window_.get_limit() / kTransferCountPerHedge);
      if (auto slot = reader_.hedge_slots_.try_acquire())
        permit = std::make_shared<Semaphore::Permit>(*std::move(slot));
    }
    if (!permit && !is_scanning) return false;
    if (is_late) search_.widen_search();
    std::vector<RecordPtr> candidates = list_candidates();
    // The path through a relay takes twice the round trips, and costs a volunteer another copy.
    const bool has_few_sources =
        !search_.is_lookup_running() && search_.count_requests() < kMaxRelayedSourceCount;
    if (!is_late && !is_scanning && !has_few_sources)
      std::erase_if(candidates, std::mem_fn(&NodeRecord::is_relayed));
    auto lease = reader_.holders_.try_acquire_peer(candidates);
    if (!lease) return false;
    ++context_.statistics.hedge_count;
    add_source(transfer, *std::move(lease), std::move(permit));
    // A client's first chunk is a manifest, which mostly has one block, and then the faster source
    // wins.
    if (reader_.pending_count_ == 1 && context_.statistics.fetched_chunk_count == 0)
      transfer.duplicate_block(0);
    return true;
  }

  Duration compute_hedge_delay() const {
    const std::optional<Duration> duration = window_.estimate_transfer_duration();
    if (!duration) return kSilentLinkHedgeDelay;
    // While the link has room, a hedge delays no other chunk, and the rate says little.
    const Duration typical_duration = reader_.holders_.get_typical_duration();
    return std::max(kMinReadHedgeDelay,
                    window_.has_spare_capacity() ? typical_duration * 3 / 2 : 3 * *duration);
  }

  void add_source(block_transfer::RangeTransfer& transfer, PeerSelector::Lease lease,
                  std::shared_ptr<const void> permit) {
    const RecordPtr node = lease.get_record();
    search_.record_request(node->id);
    spdlog::debug("asking {} for {:016x} after {:.3f} s", node->endpoint.to_text(),
                  address_.get_prefix(), to_seconds(context_.loop.get_time() - start_time_));
    transfer.add_flow(std::bind_front(
        &Fetch::request_block, this,
        std::make_shared<Source>(std::move(lease), reader_.flows_.acquire_flow(node->key),
                                 std::move(permit), reader_.get_block_slots(*node))));
  }

  Task<Result<>> request_block(SourcePtr source, size_t index) {
    const RecordPtr node = source->lease.get_record();
    const bool is_range = blocks_.size() > 1;
    wire::FetchChunkRequest request;
    request.set_address(address_.to_bytes());
    if (is_range) {
      request.set_offset(static_cast<uint32_t>(index * kBlockSize));
      request.set_length(kBlockSize);
      request.set_is_busy_retry(context_.loop.get_time() < reader_.busy_end_time_);
    }
    Semaphore* const slots = is_range ? source->block_slots.get() : nullptr;
    Semaphore::Permit slot;
    if (slots != nullptr) slot = co_await slots->acquire();
    const TimePoint request_time = context_.loop.get_time();
    auto reply = co_await call_rpc(
        context_.transport,
        is_range && !may_relay_ranges_ ? get_destination(*node) : get_relayable_destination(node),
        request,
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
      reader_.locator_.report_call_error(node->id, reply.error());
      record_error(*source, reply.error());
      co_return std::unexpected(std::move(reply).error());
    }
    blocks_[index] = std::move(reply->payload);
    received_indices_.insert(index);
    if (std::ranges::count(suppliers_, source) == 0) suppliers_.push_back(source);
    co_return {};
  }

  void record_error(Source& source, const Error& error) {
    spdlog::debug("fetch of {:016x} failed after {:.3f} s: {}", address_.get_prefix(),
                  to_seconds(source.lease.get_elapsed_time()), error.message);
    has_busy_holder_ |= classify_error(error) == ErrorClass::kBusy;
    source.has_failed = true;
    source.lease.record_error(error);
    search_.record_error(source.lease.get_record()->id, error);
  }

  void report_wrong_bytes(Source& source) {
    const NodeRecord& node = *source.lease.get_record();
    record_error(source, {ErrorCode::kHashMismatch,
                          fmt::format("node {} sent wrong bytes for chunk {}",
                                      node.endpoint.to_text(), address_.to_hex())});
  }

  ChunkReader& reader_;
  const ClientContext& context_;
  TransferWindow& window_;
  ChunkAddress address_;
  Condition changed_;
  HolderSearch search_;
  TimePoint start_time_;
  std::vector<Payload> blocks_;  // One, unless the transfer uses ranges.
  std::set<size_t> received_indices_;
  std::vector<SourcePtr> suppliers_;  // An entry is null once its flow has failed.
  bool has_busy_holder_ = false;
  bool may_relay_ranges_ = false;  // The client may lack a path to the only holder.
};

ChunkReader::ChunkReader(ClientContext context, GroupLocator& locator, TransferWindow& window)
    : context_(context),
      locator_(locator),
      window_(window),
      hedge_slots_(context.loop, 1),
      holders_(context, kMaxTransferCountPerHolder) {}

Task<Result<Payload>> ChunkReader::fetch_chunk(ChunkAddress address, RetryFilter may_retry) {
  ++pending_count_;
  const ScopeExit finish([this] { --pending_count_; });
  // The first chunk is a manifest, and the chunks that it names can be in any section.
  if (!std::exchange(has_prefetched_routes_, true)) locator_.prefetch_routes(address);
  RetryBudget retry = context_.make_retry_budget(context_.options.read_retry_budget);
  const TimePoint start_time = context_.loop.get_time();
  Semaphore::Permit lead =
      co_await window_.acquire_lead(false, [&] { return get_fetch_rank(address); });
  // Otherwise the queued fetches would wait through an outage in turn.
  if (outage_ && outage_time_ > start_time &&
      outage_time_ - std::max(start_time, fetch_time_) >= context_.options.read_retry_budget)
    co_return std::unexpected(*outage_);
  while (true) {
    Result<Payload> payload =
        co_await Fetch(*this, address).run(std::exchange(lead, {}), retry.get_retry_count() > 0);
    if (payload) {
      ++context_.statistics.fetched_chunk_count;
      context_.statistics.fetched_bytes += payload->get_size();
      context_.delays.record_progress();
      fetch_time_ = context_.loop.get_time();
      co_return payload;
    }
    Error error = to_client_error(payload.error());
    error.is_answer = payload.error().is_answer;
    if (error.code == ErrorCode::kNetworkUnreachable) {
      outage_ = error;
      outage_time_ = context_.loop.get_time();
    }
    if (may_retry && !may_retry(error)) co_return std::unexpected(error);
    CO_RETURN_IF_ERROR(co_await wait_before_retry(context_, retry, std::move(payload).error()));
  }
}

std::shared_ptr<size_t> ChunkReader::add_fetch_rank(const ChunkAddress& address, size_t rank) {
  const auto entry = fetch_ranks_.emplace(address, rank);
  return {&entry->second, [this, entry](const size_t* /*rank*/) { fetch_ranks_.erase(entry); }};
}

size_t ChunkReader::get_fetch_rank(const ChunkAddress& address) const {
  const auto [first, last] = fetch_ranks_.equal_range(address);
  if (first == last) return 0;
  return std::ranges::min(std::ranges::subrange(first, last) | std::views::values);
}

std::shared_ptr<Semaphore> ChunkReader::get_block_slots(const NodeRecord& node) {
  if (!node.is_relayed()) return nullptr;
  std::erase_if(block_slots_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Semaphore> slots = block_slots_[node.id].lock();
  if (!slots)
    block_slots_[node.id] = slots = std::make_shared<Semaphore>(context_.loop, kInitialBlockCount);
  return slots;
}

uint64_t ChunkReader::get_read_ahead_bytes() const {
  return window_.compute_memory_limit(
      window_.estimate_path_rtt() < kMaxNearRtt ? kNearReadAheadBytes : kGigabitReadAheadBytes);
}

bool ChunkReader::is_urgent() const {
  return pending_count_ <= kMaxUrgentCount && context_.loop.get_time() >= busy_end_time_ &&
         context_.transport.get_dial_budget() >= kMinUrgentDialBudget;
}

bool ChunkReader::is_latency_bound() const {
  return pending_count_ <= std::clamp<size_t>(window_.count_chunks(kTailReadDuration), kMinEndCount,
                                              get_read_ahead_bytes() / kMaxChunkSize * 2 / 3);
}

}  // namespace larkspur::chunk_transfer
