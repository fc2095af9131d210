#include "replication/fetcher.hpp"

#include <algorithm>

#include "core/scope_exit.hpp"
#include "placement/pattern_queries.hpp"
#include "rpc/chunk_rpc.hpp"

namespace larkspur::replication {
namespace {

// The timeout of a transfer is kMinTimeout plus kTimeoutFactor times the recent mean duration.
constexpr Duration kMinTimeout = 12s;
constexpr int kTimeoutFactor = 4;
constexpr Duration kMaxMeanDuration = 30s;
// While all sources are occupied, the interval at which their retry delays are checked.
constexpr Duration kPollInterval = 250ms;
constexpr Duration kRateWindow = 20s;
constexpr double kMinBytesPerSecond = 1024;

}  // namespace

struct Fetcher::ActiveBatch : FetchBatch {
  ActiveBatch(EventLoop& loop, FetchBatch batch) : FetchBatch(std::move(batch)), changed(loop) {}

  size_t transfer_count = 0;
  size_t stored_count = 0;
  Condition changed;
};

Fetcher::Fetcher(ReplicationContext context, ChunkStore& store, PayloadPool& pool,
                 ChunkAccess& access, SourceTracker& sources,
                 std::function<uint64_t()> get_backlog_bytes)
    : context_(context),
      store_(store),
      pool_(pool),
      access_(access),
      sources_(sources),
      get_backlog_bytes_(std::move(get_backlog_bytes)),
      recent_bytes_(kRateWindow),
      changed_(context.loop),
      tasks_(context.loop) {
  tasks_.spawn(dispatch_transfers());
}

Task<bool> Fetcher::fetch_batch(FetchBatch batch) {
  const size_t chunk_count = batch.addresses.size();
  // In a random order, a chunk that no source can read does not block the same others each time.
  std::ranges::shuffle(batch.addresses, context_.random);
  const auto active = std::make_shared<ActiveBatch>(context_.loop, std::move(batch));
  if (batches_.empty() && context_.get_time() - last_progress_time_ > kRateWindow) {
    activity_start_ = context_.get_time();
    recent_bytes_ = DecayingSum(kRateWindow);
  }
  const auto entry = batches_.insert(
      std::ranges::upper_bound(batches_, active->get_rank(), {}, &FetchBatch::get_rank), active);
  const ScopeExit dequeue([&] { batches_.erase(entry); });
  changed_.notify_all();
  while (!active->addresses.empty() || active->transfer_count > 0) co_await active->changed.wait();
  co_return active->stored_count == chunk_count;
}

std::optional<Duration> Fetcher::estimate_backlog_duration() const {
  const uint64_t backlog_bytes = get_backlog_bytes_();
  if (backlog_bytes == 0) return 0s;
  const TimePoint now = context_.get_time();
  if (last_progress_time_ <= activity_start_ || now - last_progress_time_ > 3 * kRateWindow) {
    return std::nullopt;
  }
  const double window_s = to_seconds(kRateWindow);
  const double weight = 1 - std::exp(to_seconds(activity_start_ - now) / window_s);
  const double bytes_per_second =
      std::max(recent_bytes_.get_value(now) / (window_s * weight), kMinBytesPerSecond);
  return from_seconds(static_cast<double>(backlog_bytes) / bytes_per_second);
}

Task<> Fetcher::dispatch_transfers() {
  while (true) {
    while (batches_.empty()) co_await changed_.wait();
    if (!select_assignment()) {
      co_await changed_.wait_for(kPollInterval);
      continue;
    }
    // A listed size could be false, so every transfer reserves the largest one.
    auto permit = co_await pool_.acquire(PayloadClass::kRepairWrite,
                                         context_.membership.get_own_record()->key, kMaxChunkSize);
    if (!permit) {
      co_await sleep_for(context_.loop, kPollInterval);
    } else if (const auto assignment = select_assignment()) {
      const ChunkAddress address = assignment->batch->addresses.back();
      assignment->batch->addresses.pop_back();
      ++assignment->batch->transfer_count;
      sources_.start_transfer(assignment->source->id);
      tasks_.spawn(run_transfer(*assignment, address, *std::move(permit)));
    }
  }
}

std::optional<Fetcher::Assignment> Fetcher::select_assignment() {
  for (const BatchPtr& batch : batches_) {
    if (batch->addresses.empty()) continue;
    RecordPtr best_source;
    Duration best_cost = Duration::max();
    for (const RecordPtr& source : batch->sources) {
      if (const auto cost = sources_.get_transfer_cost(source->id); cost && *cost < best_cost) {
        best_source = source;
        best_cost = *cost;
      }
    }
    if (best_source) return Assignment{batch, best_source};
    if (count_usable_sources(*batch) == 0) {
      batch->addresses.clear();
      batch->changed.notify_all();
    }
  }
  return std::nullopt;
}

size_t Fetcher::count_usable_sources(const FetchBatch& batch) const {
  return std::ranges::count_if(batch.sources, [this](const RecordPtr& source) {
    return !sources_.is_suspended(source->id);
  });
}

Task<> Fetcher::run_transfer(Assignment assignment, ChunkAddress address,
                             PayloadPool::PermitPtr permit) {
  ActiveBatch& batch = *assignment.batch;
  if (co_await transfer_chunk(assignment, address, std::move(permit))) {
    batch.addresses.push_back(address);
  }
  --batch.transfer_count;
  sources_.end_transfer(assignment.source->id);
  batch.changed.notify_all();
  changed_.notify_all();
}

Task<bool> Fetcher::transfer_chunk(Assignment assignment, ChunkAddress address,
                                   PayloadPool::PermitPtr permit) {
  ActiveBatch& batch = *assignment.batch;
  if (access_.is_arriving(address) || !access_.check_capacity()) co_return false;
  const ChunkAccess::Arrival arrival(access_, address);
  const Result<bool> is_stored = co_await placement::contains_chunk(store_, address);
  if (!is_stored) co_return false;
  if (!*is_stored || batch.replaces_stored_copies) {
    Result<StoredChunk> chunk = co_await download_chunk(assignment, address);
    if (!chunk) {
      pool_.shrink_permit(*permit, 0);
      record_error(assignment, chunk.error());
      co_return chunk.error().code == ErrorCode::kBusy || batch.sources.size() > 1;
    }
    const uint64_t byte_count = chunk->payload.get_size();
    chunk->payload = chunk->payload.attach_resource(std::move(permit));
    if (!co_await arrival.store_chunk(*std::move(chunk), PayloadClass::kRepairWrite))
      co_return false;
    record_progress(batch, byte_count);
  }
  ++batch.stored_count;
  co_return false;
}

Task<Result<StoredChunk>> Fetcher::download_chunk(Assignment assignment, ChunkAddress address) {
  wire::FetchChunkRequest request;
  request.set_address(address.to_bytes());
  request.set_repair_rank(compute_request_rank(*assignment.batch));
  const TimePoint start = context_.get_time();
  CO_ASSIGN_OR_RETURN(
      auto reply,
      co_await call_rpc(context_.transport, get_destination(*assignment.source), request,
                        {.timeout = kMinTimeout + kTimeoutFactor * mean_duration_,
                         .priority = assignment.batch->priority,
                         .max_response_payload_size = kMaxChunkSize}));
  const Duration duration = context_.get_time() - start;
  context_.counters.fetched_bytes += reply.payload.get_size();
  CO_RETURN_IF_ERROR(co_await access_.verify_chunk(address, reply.body.proof(), reply.payload));
  sources_.record_success(assignment.source->id, duration);
  mean_duration_ = std::min((7 * mean_duration_ + duration) / 8, kMaxMeanDuration);
  co_return StoredChunk{std::move(reply.payload), reply.body.proof().SerializeAsString()};
}

// Orders by the number of copies, and then puts the node that would finish last first. With equal
// shares of the sources, the node that lacks the most would be left to fetch alone at the end.
uint32_t Fetcher::compute_request_rank(const FetchBatch& batch) const {
  constexpr uint32_t kMaxDurationS = (1 << 24) - 1;
  const double duration_s = to_seconds(estimate_backlog_duration().value_or(Duration::max()));
  return static_cast<uint32_t>(batch.sources.size()) * (kMaxDurationS + 1) + kMaxDurationS -
         static_cast<uint32_t>(std::min<double>(duration_s, kMaxDurationS));
}

void Fetcher::record_error(const Assignment& assignment, const Error& error) {
  const NodeId& id = assignment.source->id;
  if (error.code == ErrorCode::kBusy) {
    sources_.record_busy(id, error.retry_delay, count_usable_sources(*assignment.batch) > 1);
  } else if (error.is_answer) {
    sources_.record_refusal(id);
  } else {
    sources_.record_failure(id, error);
  }
  // The own link may be the slow one, and then no success would ever lengthen the timeout.
  if (error.code == ErrorCode::kTimeout) {
    mean_duration_ = std::min(mean_duration_ + 1s, kMaxMeanDuration);
  }
}

void Fetcher::record_progress(FetchBatch& batch, uint64_t byte_count) {
  ++batch.progress->chunk_count;
  batch.progress->byte_count += byte_count;
  ++context_.counters.fetched_chunk_count;
  last_progress_time_ = context_.get_time();
  recent_bytes_.add_value(last_progress_time_, static_cast<double>(byte_count));
}

}  // namespace larkspur::replication
