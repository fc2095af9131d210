#include "client/chunk_transfer/chunk_reader.hpp"

#include <algorithm>

#include "client/chunk_transfer/chunk_download.hpp"

namespace larkspur::chunk_transfer {
namespace {

// With the caches and the buffers of the transport, this suits a process of 512 MiB.
constexpr uint64_t kReadAheadBytes = 224 * kMiB;
// Below this round trip, and until it is known, fewer chunks fill the link. Further ones would
// only wait for the cipher and the disk.
constexpr Duration kMaxNearRtt = 2ms;
constexpr uint64_t kNearReadAheadBytes = 64 * kMiB;

}  // namespace

ChunkReader::ChunkReader(const ClientContext& context, GroupLocator& locator,
                         TransferWindow& window, const QueueProbe& probe)
    : context_(std::make_unique<DownloadContext>(context, locator, window, probe)) {}

ChunkReader::~ChunkReader() = default;

Task<Result<Payload>> ChunkReader::fetch_chunk(ChunkAddress address, RetryFilter may_retry) {
  DownloadContext& context = *context_;
  const FetchQueue::Entry entry(context.queue, address);
  // The first chunk is a manifest, and the chunks that it names can be in any section.
  if (!std::exchange(has_prefetched_routes_, true)) context.locator.prefetch_routes(address);
  RetryBudget retry = context.make_retry_budget(context.options.read_retry_budget);
  const TimePoint start_time = context.loop.get_time();
  Semaphore::Permit lead = co_await entry.acquire_lead();
  // Otherwise the queued fetches would wait through an outage in turn.
  if (outage_ && outage_time_ > start_time &&
      outage_time_ - std::max(start_time, fetch_time_) >= context.options.read_retry_budget)
    co_return std::unexpected(*outage_);
  while (true) {
    Result<Payload> payload = co_await ChunkDownload(context, entry, retry.get_retry_count() > 0)
                                  .run(std::exchange(lead, {}));
    if (payload) {
      ++context.statistics.fetched_chunk_count;
      context.statistics.fetched_bytes += payload->get_size();
      context.delays.record_progress();
      fetch_time_ = context.loop.get_time();
      co_return payload;
    }
    Error error = to_client_error(payload.error());
    error.is_answer = payload.error().is_answer;
    if (error.code == ErrorCode::kNetworkUnreachable) {
      outage_ = error;
      outage_time_ = context.loop.get_time();
    }
    if (may_retry && !may_retry(error)) co_return std::unexpected(error);
    CO_RETURN_IF_ERROR(co_await wait_before_retry(context, retry, std::move(payload).error()));
  }
}

std::shared_ptr<size_t> ChunkReader::add_fetch_rank(const ChunkAddress& address, size_t rank) {
  return context_->queue.add_rank(address, rank);
}

uint64_t ChunkReader::get_read_ahead_bytes() {
  const TransferWindow& window = context_->window;
  const bool is_near = window.estimate_path_rtt() < kMaxNearRtt;
  read_ahead_bytes_ =
      std::max(read_ahead_bytes_,
               window.compute_memory_limit(is_near ? kNearReadAheadBytes : kReadAheadBytes));
  return read_ahead_bytes_;
}

}  // namespace larkspur::chunk_transfer
